# A destination was named for a fault in the network

**Found by** a review of the solver, made by a model that wrote none of it. It put 10 of 53 false claims here.

**How it showed.** `lab sweep --noiseless --family mesh --seed 9006 --only router:r68` makes a last router lossy. Its one target was named.

**Cause.** A target was named once no other rival was left. But a last router that answers from several addresses is no rival until those are joined:
each address explains only a part of the flows. Silent last routers pass for one, so the targets of one cleared another. The manual asked for well neighbours, and nothing checked.

**Fix.** A target is named only if flows to another target behind the same answering router come back, to a site whose flows to it suffer, and if its own flows suffer alike.
The trial calls for those flows. Without them the verdict is `undetermined`, with the target as its candidate. Harm that is no news skips the test, and costs no more probes.

**Tests.** The scripts "a last router that has one target, and several addresses that are not joined" (false blame on 3 seeds of 3 before) and
"the link to one of several silent last routers, which has one target". "A target that is switched off" and "a dead target behind a silent router" show that total loss is still reported.

**Cost.** A target behind a silent router is never named, even if it is dead.

**What did not work.** The review's experiment asked for 2 nats of evidence that all flows suffer, and had no case for total loss. Here it is enough that nothing speaks against that.

## A way back that one target takes

`lab sweep --noiseless --family chain --seed 9008 --only link:l69:r42` still named a target. Routers that hash only addresses send all replies between two hosts one way, and the neighbours' another.

A target is now named only if it hurts two agents or more, and all alike, and if its last router's replies do not lose at a like rate. A trial that sees just one agent skips the first test.
The tests are `TestATargetIsNamedOnlyIfItHurtsSeveralAgentsAlike` and a replay in `TestMendedClaims`. The cost is that a target which only one agent of a fleet probes stays `undetermined`.
