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

## Three more ways to forget the flag

Found by an independent check (model-run), on real processes.

**How it showed.** A regrown cluster split again after its node had set a log aside, been upgraded from 14f837d, or lost one bit. Of 380 results it served 30.

**Cause.** A missing record of the flag passed for a start without it.

**Fix.** The directory records a start *without* the flag, only the newest segment is asked, and a reopening is no start.

**Test.** The end of `TestAnEmptyNodeJoinsALoneSurvivorThoughOldWorkersGreetIt`, for damage. The other two were rerun by the check's scripts.

**Cost.** A node with peers that is forced in its first start after an upgrade, or whose newest segment has lost its header, needs one start without the flag first.

The same test covers a second find. Damage that ended the log before the forced start put the node back in the old cluster, and it ignored its peers for good. The directory now
records its cluster at each start, and a damaged log that names another takes the peers' word. A node that joined later is covered only from its first restart.

## A survivor's disk could not be forced alone at a new address

Found by an independent check (model-run). A released version's directory has no record of a start without the flag, so the flag was ignored; and at a new address a start without it is refused
before it is recorded. The flag now always holds at a new address, where the node could never rejoin (`TestASurvivorsDiskIsForcedAloneAtANewAddress`).
