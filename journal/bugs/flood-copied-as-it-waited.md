# A flood added over 1 GiB to a node

**Found by** `TestOutageAndOverload`, in a full CI run: a node grew by 1,033 MiB, where 1,024 are allowed.

**A wrong guess** was a regression among the day's fixes, since it failed three times in three and the old build passed. None of them touches this path. The old build grew by 825 and 943 MiB, so the test had been close to failing by chance.

**Cause.** A heap profile at the peak had 280 MB of results waiting for a cut, in one list, and 533 MB live. Each time that such a list grows, the old and the new copy are both live. The collector sets its next goal from that, and the freed copies are too small to be used again.

**Fix.** The results wait in pieces of 131,072. A snapshot joins them, so no format changes.

**Result.** The node grew by 650 MiB in the next run, at 9M results/s.

**Cost.** A shard that gets more than one piece between two cuts allocates the rest anew each time. At Kestrel load it gets about a quarter of one.

**Tests.** `TestAFloodsResultsAreNotCopiedWhileTheyWait`, `TestACrashInAFloodLosesOnlyTheResultThatCausedIt`.
