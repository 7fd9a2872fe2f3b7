# `steer` left traffic on a dead way while the other egress paused

**Seen.** `TestSteerLeavesADeadProviderAndSurvivesFlaps` failed once on Linux routers, so it was run 120 times more, 50 at once. All passed, but some only just.

| wait | usual | slow runs | limit | cause |
| --- | --- | --- | --- | --- |
| The session is back | 7 s | 15 to 18 s in 3, and the failure | 20 s | The egress paused while the session was down. Traffic was still on the dead way and could not vouch for it, so the move was withdrawn, and rested for 10 s. |
| The link is back after 2 s | 1 s | 36 to 39 s in 3 | 40 s | The egress's only recent probes met the flap, so it was barred for 30 s, in favour of a way that lost everything. |
| The first move | 8 to 13 s | 15 to 19 s in about 1 of 20 | 20 s | A move wanted an answer from the last 4 s, and the last few prefixes waited out a pause. |

**Why it pauses.** A count inside the egress showed a prefix with no probe for 10 to 15 s in 11 runs of 48. Borrowed probes and traces took all of its 83 packets a second, and flows whose hops were in doubt rested.
A reserve for steady probes [was tried before](../steering-by-bgp.md#the-rest-of-the-pause-and-why-it-stays), and slowed names. So the pause stays.

**Fix.** Each of those rules guards traffic that has something to lose. While the old way is dead, a pause neither ends a move nor holds one up, and a way that has just failed is barred no longer than the rest after a withdrawal. Each rule has a test in `internal/steer`.

**After.** In 50 runs, no wait reached 14 s.
