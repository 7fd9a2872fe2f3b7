# An upgrade from c4e8eda cleared a lasting delay, and misdated incidents

- **Found by** a tester (a model), on real processes. A delay of 60 ms on the way back was `cleared` 30 s after the upgrade, in 5 runs of 5. A report charged the time of a drain, or nothing at all.
- **Cause.** That upgrade rebuilds the map. Agents restate their paths as old, so a usual round trip that was learnt with the delay passed for one from before it. And that release did not say when a verdict was last measured.
- **Fix.** Such a verdict's witnesses get estimated baselines, so only a fall clears it. It was last measured when its evidence ends.
- **Test:** `TestADelayFromTheFirstReleaseClearsOnlyWithItsRepair`, on 20 seeds. Without the fix the first clears after 5 s.
- **Cost.** A delay that is repaired while the nodes are stopped for that upgrade shows no fall, and needs a `close`.
- **Left.** A shard that starts afresh also learns its round trips anew. Witnesses keep their own baselines then, but one that is drawn later may not. That was not tried.
