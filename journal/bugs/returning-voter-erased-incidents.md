# A returning voter erased incidents and probes that only it had

**Found by** a tester (a model), on real processes.

**How it showed.** After `recover --accept-loss`, a voter came back with an incident, and lost it because the cluster had had two since. With a short `--retain` it also lost its last hour of series.

**Cause.** [A period was inherited](returning-voter-erased-history.md) only if its total was larger, and never for the last hour, which salvage was trusted to bring.

**Fix.** It is inherited if it has any record, row or probes that the cluster's lacks. The last hour is left out only when the other node is merely behind.
An inherited incident that was open at the loss ends as `unseen`.

**Test.** `TestAReturningVoterKeepsWhatOnlyItHas`. `TestANodeFromAnotherHistoryTakesTheClusters` had asked that the last hour be erased. It now asks that it count once after a salvage.

**Cost.** A node that catches up decodes both copies of the few periods that differ.

**Left.** Of two inherited copies of one period, only the fuller is kept.

A second reader (a model) had that test also check the sum before the salvage. It holds, but not for a voter whose clock was 1,000 hours fast, which is past the time that history is kept. There only the salvage brings the probes back.
