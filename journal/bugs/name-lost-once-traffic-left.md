# Moving traffic off a lossy uplink withdraws its name

**Still open.** A fix was built, and taken back.

**Found by** an outside tester, in the web pages.

**How it shows.** Within a minute of a move in both directions the verdict is `refuted`, or names a longer segment that other sites cross. The page says that the link may be sound, and then advises moving healthy sites. On the tester's network that happened on 11 seeds of 11.

**Cause.** A name has its rivals probed again once their counts have aged out. The flows between sites had removed the next link, and they have left.
The router between the two links now answers by way of the next, so an egress cannot tell them apart. `renew` takes that want of proof for a refutation.

| tried | result |
| --- | --- |
| While only egresses cross a name, do not try its rivals again | The name stood on 10 seeds of 10. But a repaired uplink stayed named when the next link began to lose as much, on 2 of 2. |
| That, unless its flows cross a later name | Mends those, on 5 of 5. A second tester then moved all sites off the next link, so that it got no name. The repaired uplink stayed named for over 7 minutes, on 3 seeds of 3. With a longer way back and no second fault, a repaired delay stayed named on 2 of 10. **Taken back:** a false name is worse than a lost one. |
| Weigh no name while its flows are leaving | A delay lost its name after any reroute, on 4 throws of 4: its trial put no new witnesses forward. |
| Only refute no name while its flows are leaving | **Kept.** On a link inside the provider, flows with stale traces had cleared the name 4 s after the move. |

No probe tells a fault that stays from one that passes to the next link, so no name can safely stand. The next thing to try is a state that keeps the old place and its list, as `drained` does, and neither refutes nor widens it.

**Tests.** In `life.txt`, "a lossy uplink keeps its name once traffic has left it both ways" is an expected failure. The script after it fails with the fix that was taken back.
