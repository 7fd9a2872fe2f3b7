# Old workers kept new nodes from a lone survivor

Found by a model's independent check of the operator's tools.

**How it showed.** After `--force-alone`, an empty node took the old cluster's identity from a worker, and `cluster add` hung.

**Cause.** An empty node kept the first identity that it heard.

**Fix.** While it is empty and no voter with a disk backs that identity, it takes the word of a voter on its command line.

**Test.** `TestAnEmptyNodeJoinsALoneSurvivorThoughOldWorkersGreetIt`.

**Cost.** None. The old workers must still be wiped.
