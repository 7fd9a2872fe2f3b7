# Salvage set a list that had been refused

**Found by** an independent check (model-run) of [the fix that salvages past damage](salvage-stopped-at-damage.md).

**How it showed.** Two lists raced, and one got 429. Damage then hit the winner's entry, and salvage put the loser in force.

**Cause.** A log holds refused commands too, and only the state tells them apart. Without the lost entry, the loser looks just like a list that followed a lost batch.

**Fix.** Once a command has taken effect, its node logs a confirmation, and then answers. Past damage, only a confirmed command counts.
Any other list that may have taken effect is left as `LIST-unconfirmed.txt`, and the log says so.

**Considered.** Later commands' counts are the same in both cases. A note of the refusal fails if damage takes that too. To leave every list past damage as a file brings the earlier bug back.

**Tests.** `TestSalvageSetsNoRefusedListThoughTheOneThatOvertookItIsLost`, `TestOnlyAConfirmedCommandCountsPastDamage`.

**Cost.** One more commit for each command, for which it waits up to 2 s. The confirmation is a new field of a change, so no format has a new version.
A salvage reads the log once more if a command lies past damage. A list whose confirmation is lost too, or was never written, is only left as a file.
