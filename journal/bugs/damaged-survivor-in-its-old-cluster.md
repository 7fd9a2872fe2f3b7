# An old worker kept a damaged survivor in the cluster that it had left

**Found by** `TestAnEmptyNodeJoinsALoneSurvivorThoughOldWorkersGreetIt`, on a starved machine.

**How it showed.** After `--force-alone`, a regrowth and then damage, two voters said for good that the other was "in another cluster".

**Cause.** The damage ended the log before the forced start, so the node took its peers' word for its cluster. An old worker spoke first. Only a node with an empty log could change its mind.

**Fix.** A node with part of a log can too, and only for the cluster that its directory records.

**Test.** `TestADamagedSurvivorIsNotKeptInTheClusterThatItLeft`.

**Cost.** None. An old *voter* that still runs can hold such a node as before, so wipe those, as the manual says.

**Considered.** Ignoring every cluster but the recorded one would shut the node out of one that was founded again since its last start.
