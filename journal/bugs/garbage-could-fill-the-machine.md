# Garbage could fill a node's machine

**Found by** reading, after [nodes were killed at 17 to 19 GiB of 20](../a-throttled-cluster-did-not-recover.md). Those runs were not repeated, so this is not shown to be their cause.

**Cause.** A large heap was let double, whatever the machine had. Nothing read its memory.

**Fix.** Garbage may take half of the room that Linux says is left, and at least a tenth of the live heap. By arithmetic, 20 GiB now holds a live heap of 18, where it held 10.

**Test.** `TestGarbageNeverFillsTheMachine` holds the rule. No test runs a node out of memory.

**Cost.** More collections, once the live heap passes a third of what it could have.

**Left.** The live heap has no bound in bytes, and a cgroup's limit needs `GOMEMLIMIT`. Memory was not added to pressure: that refuses backlogs first, and journals are freed only as backlogs arrive.
