# A sound voter left its leader for one whose disk was full

**Seen.** In a passing run of `TestEveryQuickFault`, a `full-disk` round went 2.8 s without an acknowledgement, of the 3 s allowed. Most take under 0.5 s.
Eight clusters of three voters then played only that fault on 12 crowded cores, with the limit lowered to keep their logs. Of 251 rounds, four took over 1.2 s, and two over 3 s.

**Cause.** Voters [desert a leader](../checking-promises.md) whose hellos come late while nothing commits. A full voter takes no entries, so for it nothing ever commits, and one late hello was enough.
The sound follower counted it toward a majority without the leader, and went with it. That pair could save nothing, and the follower then passed over the only other fit candidate for 2 s.
Our first guess, that agents backed off during the hand-over, was wrong: that takes 0.3 s.

**Fix.** A full voter deserts nobody, and is no part of a majority that would do better without a peer.

**After.** The same 251 rounds took at most 1.1 s. `TestNobodyLeavesALeaderForAFullVoter` pauses the leader for 400 ms now and then. The old code lost its leader on 7 seeds of 10, and the new on none.
