# A restored solver watched an echo that its twin refused

**How it showed.** Restored from one snapshot of four at Kestrel size, the solver ordered 81 more pins at the next cut, and differed from then on. In a cluster that is dissent, and a rebuild.

**Cause.** The extra pins were two new groups of witnesses, on one incident. An incident refuses a lesser harm while other faults are open, since it may be their echo.
It read that from a list which was said to serve only within one reading, and so was not saved. But trials offer witnesses between readings too, and for up to half a second a restored copy had no list.

**Fix.** The group saves whether it had echoes. `TestARestoredBookTakesNoEchoForANewHarm` fails without that. A solver that was never restored gives what it gave before.

**Checked.** From second 112 to 130 of the same run, the solver was saved and restored at every fifth cut. All 72 cuts matched.
The old snapshot of second 110 lacks the new field, so it still differs from the run; two copies that both load it agree.

**Left.** Nothing checks that an unsaved field is set again before it is read. Small tests seldom have two faults open and a third harm within one half second.
