# A killed audit ran on, and parsed each list for each shard

A tester (model-run) set 400,000 targets five times. An audit then took 47 s, and went on when its command was killed, so the next was refused.

- **Cause.** `Replay.Flush` gave each copy all gathered items in turn, and never looked at the request. The node keeps three parsed versions of a list, so with more, each of 17 copies parsed them all again.
- **Fix.** A replay stops between two items once its context ends, and the audit or rebuild then returns that error, never a partial result. The copies wait for each other at each change of a list.
- **Tests.** `TestAReplayThatIsCalledOffDoesNoMoreWork`, `TestAReplayParsesEachListOnce` (6 lists were parsed 102 times).
- **Measured.** On 3 busy cores the tester's audit takes 8 s. With eight lists, a node is free 0.9 s after the kill, and was still busy after 25 s.
- **Wrong guess.** A kill 3 s into the audit did not show the bug: the old program was free 2 s later. One at 8 s did.
