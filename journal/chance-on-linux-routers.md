# What may fail by chance on Linux routers

The controller's failure has since been [reproduced and mended](bug-ipv6-moved-on-an-ipv4-list.md), as has [one of `asker-limits`](bug-rationed-routers-held-up-a-name.md).

## The controller's test

`TestTheExampleControllerSteersAwayAndBack` failed one whole run of CI in five, at b90a3b4c. After 30 s:

- The IPv4 verdict named the uplink. Its list held all 8 IPv4 prefixes, and 7 of the 8 IPv6 ones. Those 15 had been moved.
- The IPv6 verdict, shown at about 9 s, was `undetermined` (`unlike_a_limit`). Its candidates were the uplink and one link after it.
- That verdict listed all 8 IPv6 prefixes with `crosses_fault` null. `canSteerRound` gives that for a verdict with no place, so it takes no hole in a trace to explain it.

**Not reproduced.** The same network and fault (`dualStack` in test/steering, with links of 0.01 ms) were played in virtual time on seeds 0 to 199, with no traffic moved.
Both versions were named, in one direction, on every seed: half within about 9 s, 199 within 15 s, and seed 22 at 21.8 s. No verdict changed its version of IP.
That sweep read verdicts, not their lists, and each run ended once both were named.

**An untested guess.** The controller moved seven IPv6 prefixes on the IPv4 verdict's list, before the IPv6 trial had a name. That took most of the trial's flows off the link.
Why an IPv4 link's list held IPv6 prefixes is not known. Look first at whether a third verdict was merged into it, with its rows.
To try the guess, move traffic as soon as the first name appears. A `link_cost` event moves every prefix, so leaving one behind needs more.

## The other tests

One run at 70457d24, on 7 cores with `-parallel 10`, passed in 252 s. It left out `TestToolsSeeTheSameDiamonds` and `TestHabitsInVirtualTime`. One run says nothing of the tails.

| wait | took | limit |
| --- | --- | --- |
| All prefixes moved | 12.1 s | 30 s |
| A link named for one kind of packet | 2 to 12 s | 30 s |
| A link named, in the habits and `field.names` | 2.8 to 10.3 s | 30 or 60 s |
| An uplink's direction, by borrowing | 6 and 9 s | 60 s |
| Borrowing switched off | 63 and 64 s | 100 s |
| A dead gateway shown | 14 and 15 s | 100 s |

These come from reading the tests, and were not reproduced:

- `listeners` reads two live counters, and allows a gap of 2 + 0.1%. Its one failure had a gap of 36 in 8,078. A stall that brings two SYNs of a flow together would give that, since Linux answers the second with a bare ACK.
- `TestAnEgressWhoseRuleIsLostIsReported` reads the stray egresses once, at 20 s.
- `showsTheMove` takes the first open verdict, whichever it is, and wants `probed` on every row at one reading.
- `requireBorrowedProof` wants borrowed flows in the proof as soon as the uplink is named.
- `TestLinkLossHasADirectionAndCanBeMended` allows 5.5 standard deviations, and `TestProbesLeaveByBothOnlinkGatewaysOfOneDevice` allows 7. Those bounds are safe.
