# A fast clock at a start deleted entries that were set aside

**Found by** an outside tester, as a lead from reading 7273763c.

**How it showed.** In a test of the store, a start with a clock a day fast deleted the `.aside` files at once.

**Cause.** They were expired by the node's own clock before the voters had agreed on the time. Segments had a guard against that, and these files did not.

**Fix.** They expire only when segments may. A slow clock was suspected too, but a start already dates them no earlier than the last segment.

**Test.** `TestAWrongClockAtAStartDeletesNothingThatWasSetAside`. An older test expired them by an unagreed time, and now gives an agreed one.

**Cost.** They stay until a majority has a checkpoint, or the disk is short.
