# A provider's report gave twice the true loss

**Found by** a tester (a model), on the real programs: a steady 5% was reported as 8.4% to 11.5% in 5 incidents of 15, above the range in its own evidence.

**Cause.** The report shows an earlier size if the fault has eased since. A name's first measure rests on a few dozen probes, and passed for that.

**Fix.** History keeps the low end of each version's range. An earlier size under three times the last counts only if its low end is a quarter above the last.

**Test.** `TestAFirstRoughMeasureIsNotTakenForAFaultThatEased`.

**Cost.** A fault that was named on few probes, and then truly halved, can be reported at its later size. Versions that were stored without a low end are read as before.

**Wrong guess.** That history has each version's evidence. It keeps only a day's last.
