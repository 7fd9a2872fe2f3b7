# Swapping each disk in turn lost raw evidence

Found by a model's reading of the code.

**How it showed.** A wiped voter is ready before it has fetched its old entries. With two in that state, `cluster drain` called the third safe to stop, though it had the only copy.

**Cause.** Only `remove` and `replace` waited for a last copy to be fetched.

**Fix.** `drain` waits in the same way, both before and after the node gives up its work.

**Test.** `TestSwappingEachDiskInTurnLosesNoOldEntries`.

**Cost.** The last drain of a quick rolling restart can wait for a fetch at 16 MiB a second. If the only copy is damaged, it waits until that is older than `--retain`.

**What is left.** Nothing can stop a disk from being wiped without a drain.
