# A host that dies as its agents start has no name

This bug is open.

**Found by** an independent check (model-run) of the fix that stopped limited hosts being named as a fleet starts.

**How it showed.** A host was switched off 45 s after the agents began. Before that fix it was named in 13 to 16 s. Now its loss "may be a limit on probes" for good. Both verdicts are `info`.

**Cause.** The first 100 replies may be a limit's burst, so they show no rate that the host can keep up, and silence adds nothing later.

**Tried, and failed.** To count the burst after all if the host now answers nothing. A swamped host also answers nothing for a while, so `mesh` 16021 got its false name back. The fix stays, since a false name is worse.

**Test.** `TestKnownAHostThatDiesAsAFleetStartsHasNoName`. On its day the host gets no verdict at all, so it may show a second cause.
