# A restored trial took an empty list of rivals for one never made

**Found by** reading, while looking for more causes of [copies that differed](restored-solver-differed.md). No run is known in which it showed.

**Cause.** A trial with no rival left kept an empty list, and one that had not looked yet kept none. A snapshot holds both as none, so a restored trial could look for rivals where its twin did not.

**Fix.** Both are the same now. No other saved list is ever empty and told from none.

**Tests.** `TestATrialWithNoRivalsLeftIsRestoredAsItWas`. Two more search for any difference, on tiny networks with three overlapping troubles:

- `TestARestoredCopyComputesWhatItsTwinDoes` runs two copies of every shard on one log, and compares their outputs and saved states. One is often restored, from snapshots that are packed late, and only it is read.
  Batches are lost and held back, agents restart, lists change, rulings lag and shards hand over.
- `TestASolverCanBeRestoredAtEveryCut` finds what a snapshot lacks even if that matters for one cut only.

`go test -tags long ./test/engine -run Restored -twins.seed 0 -twins.runs 9999 -twins.for 8m` takes fresh seeds.

**A wrong guess.** The fault test's count of spoilt copies does not race with a late alarm. It is read after the spoilt process has ended, and a later answer has been committed.

**Cost.** Such a trial looks for rivals again at each look. None of the solver's scripts has one.
