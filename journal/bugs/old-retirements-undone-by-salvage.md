# Sites that 14f837d retired came back in a salvage

**Found by** an independent check of the operator's tools.

**How it showed.** Two sites of three were retired, and the cluster was upgraded. Two voters lost their disks, the loss was accepted, and the third returned. Its batches brought both sites back as behind, and reads were `stale` until they were retired again.

**Cause.** Salvage knew a retirement only by the record that this release keeps of commands.

**Fix.** A site is also retired in a stray history if that history has agents of it and no such site. The author is unknown then, so this holds only if nobody whom that history trusted has since been revoked, as for an old release's lists.

**A wrong first version** counted any agent. An independent check found that a stray log with only an empty batch from a site then retired it, though it was merely dark. The agent must have sent that history results.

**Cost.** None measured.

**Test.** `TestASiteThatAnEarlierReleaseRetiredStaysRetiredAfterASalvage`.
