# A policer in a recording passed for a fault

**Found by** a review of the solver, made by a model that wrote none of it. It put 5 of 53 false claims here, four of them in recordings.

**How it showed.** `lab bench --analyze --class plain-one --runs 1 --family clos --seed 9522` named a link that only limits probes.

**Cause.** A recording cannot change its load, so it has two other tests: the link was once calm, and the load did not grow as the loss began. Both were applied only to heavy loss.
A policer that is just full loses a few percent.

**Fix.** Slight loss needs a calm before it too, though only 2 nats of one. That mends a policer which is full from the start.
Slight loss is also doubted if two in five of its flows are new, against one in five for heavy loss. That share is fitted to few cases:
44% were new at this policer, and 37% at the true fault in the engine's tests.

**Test.** The script "a policer that the recording soon fills", and a replay in `TestMendedClaims`. Both gave false blame before.

**Cost.** `analyze` no longer names loss that is there from the start of a recording. It is `undetermined`, with its candidates.
A true fault that is tried late can lose its name too, as one of the six in `TestTinyRecordings` does. Taking old flows for a calm did not win it back.

**What did not work.** We first applied both tests in full to any loss, which mended four written policers of four. But a true fault that began 30 s into a recording, while flows were still starting, then lost its name.
Six tests of the engine showed that, and we took it back. That brought back the false claim of seed 9522, until the second share was added.

## A policer that fills later

One that bore a recording's first flows was still named. The test of growth looked at the panel, which holds only the flows that were there when it was drawn.
Now the link's own gauge must have carried four fifths of its present load without loss, and the test is made afresh at each look until there is a name.
Three written pairs of policers gave false blame in 8 runs of 9 before, and in none after. The script "a policer that bears the first flows of a recording" is a plain test.
Stricter rules on the panel's flows mended one run of the eight, or made it worse.

The cost is that a fault gets no name if it begins while its link's load is growing fast.

An independent check (model-run) then found a true fault that had lost its name: 20% loss, whose link's load quadrupled just after the onset. The first look took it for a fault, and the next took that back.
A limit's loss starts slight and grows with the load. So a look now stands while loss that was over 8% at its alarm has not risen by half.
`TestARecordedFaultStaysOneWhileItsLossHoldsLevel` tests the rule. We could not write a script that shows the bug. Four pairs of policers got no name in 12 runs.

**Left.** A policer that fills just as the load stops growing looks like a fault that begins then. Loss over 98% skips these tests, so that a dead link is named. With live agents about one full policer in 250 is still named.
