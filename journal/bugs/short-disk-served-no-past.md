# A node with a short disk served no history, even of times that it had whole

- **Found by** a tester (a model), as what [an earlier fix](history-never-made-room.md) left.
- **Cause.** Any addition that waited for room refused every read, since a late result can change any time.
- **Fix.** While its queue leads from the file to the log's end, the node looks at how far back the queued rows and verdicts go, and answers for the whole hours before that.
- **Test:** `TestAShortNodeServesThePastThatItHasWhole`, which was the expected failure.
- **Left.** After a restart, or once 256 MiB wait, it cannot know what it has missed, and refuses as before.
- **A lead that is dismissed.** A node that is to keep more does not wait for a short voter if any other has the older part. If only short disks have it, it waits until one has room, as it would for a voter that is down: `TestANodeThatKeepsMoreWaitsForAShortVoterOnlyWhileNoOtherHasTheRest`.
