# A stream to a peer encoded its whole backlog before it sent a byte

**Found by** CI, which refused a landing: `TestMessagesArriveWholeAndInOrderOverTLS` got nothing under the race detector.

**How it showed.** It had passed in every run by hand. With 16 copies of the package's tests on 8 busy cores, all 16 failed.

**Cause.** A stream took its whole queue, up to 96 MiB, and encoded it into one buffer that doubled as it grew. Meanwhile it sent nothing, not even a keep-alive, and the large copies held up the garbage collector and so the whole process. After 2.5 s of that, each stream in the process took its peer for silent and dropped its queue. Raft sends again, so nothing confirmed was at risk, but a follower that is far behind is just the one whose queue is full.

**Wrong guess.** That the test was wrong to expect no drop, and should move to virtual time. That would have hidden the cause. `GODEBUG=gctrace=1` showed a collection of 1.6 s and 227 MB live, for tests that hold 30 MB.

**Fix.** A stream encodes about 1 MiB at a time, and sends it. The failing test is unchanged. Under the same load all 16 copies pass, and the package's peak memory under the race detector fell from 1.3 GB to 0.2.

**Test.** `TestABacklogLeavesBeforeAllOfItIsEncoded`.

**Cost.** One more write for each MiB of a backlog.
