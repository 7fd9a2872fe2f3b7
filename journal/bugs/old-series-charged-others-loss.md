# A day later, a network's series had loss that lay elsewhere

**Found by** an outside tester, at 7273763c.

**How it showed.** A link lost 10% for 30 s, and the hosts behind it did later in the same 10 minutes. A day later the network's `lost` had gone from 237 to 790.

**Cause.** The charge is worked out at each read, from the finest steps that are left. Its cap went by all of a step's probes, however little of the step the incident took.

**Fix.** In steps of 10 minutes or more, the cap goes by the incident's share of the step. Finer steps keep the whole, since an incident's ends are not known that well.

**Test.** `TestAnOldStepIsChargedOnlyForTheIncidentsPartOfIt`.

**Cost.** Trials crowd probes into an incident, so an old and short one can be charged too little. With three times the usual probes, that is about half.
