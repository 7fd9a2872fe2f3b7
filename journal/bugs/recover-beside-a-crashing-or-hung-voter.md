# `recover` beside a voter that keeps crashing, or whose disk hangs

**Found by** a tester (a model) who read the [first fix](restore-gave-an-empty-cluster.md).

**A crash loop.** The restored voter died as it took the order, came up, and died again. The two empty voters then founded an empty cluster, and `recover` exited 0. An order protected a voter by its run, and the hello of its next run replaced that.
A voter now stays protected for as long as an order that named it is in force. `TestEmptyVotersDoNotRecoverWithoutASurvivorThatKeepsCrashing` shows it.

**A hung disk.** This came with the first fix. `recover` waited without end for a voter that was still opening, even one left out of `--server` beside two with whole logs.
One that is left out now gets 10 s, unless the cluster would be empty without it. A row of `TestRecoverWaitsForTheVotersWithLogs` shows it.

**Cost.** A voter that is left out, and takes over 10 s to read a better log, is recovered without. Its log is then salvaged.
