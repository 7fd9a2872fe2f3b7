# Older batches hid a gap, and an agent that never restates was doubted only once

**Found by** an independent check (model-run) that read [the fix for gaps](cleared-beyond-a-gap.md).

**How it showed.** After a restore, results counted as sure on paths that may have changed, so a verdict could be `cleared` on them:
once a batch of another start had come, once a backlog from before the first number had come, or at any gap after one whose 90 s had run out.
And while two processes shared a name, one's results were unsure without end.

**Cause.** A shard followed one run of numbers for each agent, with no lower end, and never wrote off a gap that it had stopped waiting for.

**Fix.** Each start has its own run, from its lowest number to its highest, for as long as it has flows. The special case for earlier starts is gone.
A wait that runs out writes its gap off, so the next gap gets a wait of its own.

**Considered.** To start the wait again at every gap would never end a verdict of a program that always skips numbers.
So after a write-off, an agent is doubted again only once it has lost no batch for 90 s.

**Tests.** `TestABatchOfAnotherStartHidesNoGap` and the five after it.

**Cost.** A record for each start in place of each agent. A program that always skips numbers delays each repair by up to 90 s, and not only the first.

**Left.** A program that does not obey `restate` has its old paths believed after 90 s. Nothing else can tell the cluster of its new ones.
