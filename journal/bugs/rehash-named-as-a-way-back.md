# A rehash onto a slower way back stayed named

**Found by** an independent check (model-run).

**How it showed.** A router spread replies anew over ways of unequal length. No trace changed, and the flows that got the long way were named `return_path` for good.

**Cause.** Only traces counted as a sign that routes had changed.

**Not fixed.** `TestKnownEndings` shows it.

**Tried and failed.** No fault makes a flow quicker, so one that gained what another between the same ends had just lost counted as moved,
and the others between those ends could learn a new round trip even under trial. The rehash was then `undetermined` for about 200 s, and went.

But a delay that moves to another way back, or meets a rehash, swaps round trips in just that way. An independent check (model-run) saw it `cleared` while it lasted.
A false all-clear is worse than a name on a way back that is in fact slower, so this was undone. `TestADelayThatMovesToAnotherWayBackLasts` guards it.

**Since then** it [gets no name](ways-back-named-wrongly.md), and stays `undetermined`.
