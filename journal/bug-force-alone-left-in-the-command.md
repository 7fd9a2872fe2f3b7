# A leftover `--force-alone` split a healthy cluster

Found by a model's independent check of the operator's tools.

**How it showed.** At the node's next restart both halves acknowledged: 30 results, of which each counted 20.

**Cause.** The flag was obeyed at every start.

**Fix.** The directory records it. It is ignored if the last start had it too and the cluster has other voters, and on an empty directory.

**Test.** The end of `TestAnEmptyNodeJoinsALoneSurvivorThoughOldWorkersGreetIt`.

**Cost.** To force a second time, start once without it first.

**Wrong turns and limits.** Refusing to start was tried first. Under a unit that restarts for ever, that takes a voter out for a slip that can be ignored.

## On an empty node that restarted

Found by reading the code. A wiped voter ignored the flag once. Restarted before it had joined, it had no voters in its log, obeyed the flag, and founded an empty cluster. The voters on its
command line now count too (`TestAnEmptyNodeIsNotForcedAloneByARestart`).
