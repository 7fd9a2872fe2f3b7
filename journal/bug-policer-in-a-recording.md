# A policer in a recording passed for a fault

**Found by** a review of the solver, made by a model that wrote none of it. It put 5 of 53 false claims here, four of them in recordings.

**How it showed.** `lab bench --analyze --class plain-one --runs 1 --family clos --seed 9522` named a link that only limits probes.

**Cause.** A recording cannot change its load, so it has two other tests: the link was once calm, and the load did not grow as the loss began. Both were applied only to heavy loss.
A policer that is just full loses a few percent.

**Fix.** Both tests apply to any loss. The calm must rule out half of the loss, where it had to rule out a third, so that slight loss needs no longer a calm than a recording has.

**Test.** The script "a policer that the recording fills as its flows start", which gave false blame on 2 seeds of 2 before.

**Cost.** `analyze` no longer names loss that is there from the start of a recording, or that begins while its flows are still starting. It is `undetermined`, with its candidates.

**What did not work.** Asking for a calm alone mended three written policers of four. The fourth had been calm while its flows were starting.

**Left.** Loss over 98% skips both tests, so that a dead link is named. A policer that is offered 50 times its rate passes for one. With live agents about one full policer in 250 is still named.
