# What may fail by chance on Linux routers

[One failure of `asker-limits`](bugs/rationed-routers-held-up-a-name.md) has been mended.

## The controller's test

`TestTheExampleControllerSteersAwayAndBack` has failed two whole runs of CI. [The first](bugs/ipv6-moved-on-an-ipv4-list.md) was reproduced and mended.
Of the second only the server's log is known, since the programs' logs came last. The failure comes last now.

It was then run 24 to 64 at once, at load averages of 100 to 700 on 32 cores, and each failing server's log was replayed with the solver's reasons.
That found [two bugs in a segment's list](bugs/moved-traffic-left-a-list.md) and [one that held up a name](bugs/other-versions-move-held-up-a-name.md). These remain:

| failure | how often | cause |
| --- | --- | --- |
| The IPv6 uplink had no verdict for 55 s | 1 of about 470 runs, and none of 800 seeds in virtual time | The known issue of heavy loss that is capped as a limit. The IPv4 trial had most of the agent's probes, so the swing hardly moved the load. A clean slot at the onset and one with 18 of 61 lost then spoke for a limit. |
| An egress that was in use had `crosses_fault` null | 1 run, with agents that stalled most of the time | During the move, traces joined the new provider's first hop to the old one's second. They were right again in about 6 s, but that link stayed on the map and led into the segment. It takes a name that is still a segment after 40 s, as about 1 in 8 are. |
| A site was behind in the calm, or the moves took over 30 s | 44 runs and 1, all at load averages of about 300 to 700 | Starvation. In each of the 44, agents logged that they were stalled for most of the time. |

The IPv6 name takes about 9.5 s, and over 20 s in about 1 run of 100 where agents are not starved. One agent's orders serve both trials, and the one that first shows a direction is served first.
Sharing them otherwise, or guessing a limit later, would move every run of the solver, and was not tried.

Checking the move under both verdicts, and not only the first, found one of the bugs in the list. It is not kept, since it meets the second failure above more often.

## `listeners` took the agent's questions for failed SYNs

It allowed a gap of 2 + 0.1% between SYNs and SYN-ACKs in the calm, and failed three runs of CI with gaps of 16 to 36. Pausing the lab's slow links for 150 ms, four times, gave 17.

Our guess was a port that was used again by mistake. A capture showed that every such SYN was meant. The pause is a real delay, so the solver gives orders.
An agent under orders [tests a listener's backlog](asking-listeners.md) with two SYNs together, and then asks it about each overdue reply. Both draw a reset, which is an answer, so nothing is lost. The tests alone can draw 24, where about 13 were allowed.
The agent was left as it is. The test now reads the packets and sets those resets aside, and one in virtual time allows no reset at all without orders.

| planted bug | old test | on Linux now | in virtual time |
| --- | --- | --- | --- |
| No reset goes ahead of an early SYN | Caught | Missed: its pairs look like tests of the backlog | Caught |
| That, with sequence numbers outside the window | Caught | Caught | Caught |
| 1% of SYNs have a second inside the window | Caught | Caught | Caught |
| The same, outside it | Caught | Caught | Caught |
| Some SYNs come from an address that resets nothing | Caught | Caught | Not tried |

With four pauses of 0.1 to 1.4 s, of the links alone or of every process, 10 runs of 10 pass, with up to 345 resets. A second reader (a model) checked the change.
The stalls seem to be the stage's own. Real-time throttling is off on that kernel, and real-time timers on three cores were never 20 ms late in five minutes at a load average near 150.
Then, two minutes into a whole run of the stage, about when its parallel labs are built, they were 20 to 93 ms late 35 times in 7 s, with no time stolen. That points to long work in the kernel, which was not traced. The rig was left as it is.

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

These were suspected from reading the tests, and then tried on overloaded cores:

| suspect | runs | result |
| --- | --- | --- |
| `TestAnEgressWhoseRuleIsLostIsReported` reads the stray egresses once, at 20 s. | 24 | All passed. |
| `requireBorrowedProof` wants borrowed flows in the proof as soon as the uplink is named. | 48 | All passed. The name took 6 to 31 s, of 60. |

`TestHabitsOnLinux/linux-defaults` was not tried again.
`TestLinkLossHasADirectionAndCanBeMended` allows 5.5 standard deviations, and `TestProbesLeaveByBothOnlinkGatewaysOfOneDevice` allows 7. Those bounds are safe.
