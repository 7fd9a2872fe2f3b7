# `drain` and `remove` let the only copy of history go

**Found by** a model's review of the code. These were four known issues, each with an expected failure.

**How it showed.** A node was let go though only it kept the older history, or had brought back a lost log's, or because two removals counted on each other. The wait for a hung copy had no end.

**Cause.** One voter that was up to date ended the check, and the node to go was never asked what it held. Only a drained node said that it was leaving.

**Fix.** The node is asked first, which also tells it that it is to go. It is then compared with the voters that stay: on the newest history, the oldest, and each inherited period.
A file that has yet to be compared with the log is waited for, since it may hold a lost history. The wait ends after 6 minutes with no progress.
The notice lasts 15 s, and a remover can stall for longer. So the change of members is asked for only while all that were counted on are still voters. Taking a voter's vote had no check at all, and has the same now.

The plan was to record each voter's holdings in the log. That needs a new entry, and is stale as soon as it commits. A request to change members already names the membership that it is for.

**Tests.** The four expected failures are now plain tests in `shortfall_test.go`. `TestARemovalLooksAgainIfAVoterThatItCountedOnHasLeft` has the log's half.

**Cost.** Every voter is now asked, so one that is cut off adds 1 s and one that hangs 10 s. The last node with a longer `--keep-history` cannot be drained, and is restarted without that.
Two removals at the same instant may both be refused, if no third voter has the history.
