# Which tests fail by chance

CI must pass in one run, and several tests draw fresh seeds on the wall clock. A run of the fault tests or of the Linux routers costs over 1,200 CPU-s, so four cores could repeat few.
Playing the same networks in virtual time found more, for far less.

| test | how it was tried | failed |
| --- | --- | --- |
| `TestHabitsOnLinux/linux-defaults` | Virtual time | 3 of 120, and 0 of 60 after [a fix](rationed-routers.md#holes-that-wait-for-a-ration-held-up-the-direction) |
| The fault tests' verdicts, at 20,000 results/s | Their networks and senders in virtual time, for 240 s with short outages | 1 of 30 at 27c33ede. 0 of 24 of those seeds at 83f7e35f, that one included. |
| The same at 5,000 | 110 s | 0 of 50 |
| The demo | Virtual time | 0 of 30 |
| `test/realinput`; two tests of alerts in `test/oncall` | Wall clock | 0 of 4; 0 of 2 |
| The server's, alerts', ledger's, transport's and host's own tests | Wall clock | 0 of 3 |
| `test/linuxrouters`, less the controller | Once, on overloaded cores | `listeners`: 8,078 SYNs got 8,042 SYN-ACKs. Not traced. |
| Twins | Fresh seeds, which CI does not draw | 1 of 7. That seed passes with f57cb1b2. |

The fault tests' one failure was a false all-clear, as loss passed from one parallel link to another. CI plays about three such networks, and these few runs cannot rule out a chance of several percent.

**Load explains other failures, as far as we can tell.** At a load average of 400, refusals took 2.0 to 2.6 s, though a node gives up after 1.25 s.
Another time two separate clusters stalled together and elected leaders within 0.25 s of each other, which points to the disk that they share.

**A wrong guess** was that the Linux labs mostly wait. Five with slow links filled four cores, so running many at once measures only the overload.

## An idle cluster woke up overloaded

`TestAFirstBatchThatWaitedIsNotFresh` pauses all nodes for 65 s. In one whole run the next batch got "the cluster is overloaded".
Pressure grows with the age of the oldest unreported cut, so a cut that is under way as the pause begins gives 13 times the limit on waking.
That is read from the code: the run kept no figures. A node now leaves its own pauses out of those waits, as it did for a shard's silence.

## Two SYNs that were to be apart left together

`TestLinuxAndTheEmulatorShareTheirQuirks/syns_apart` once lacked Linux's second SYN-ACK, at a load average over 100. It sent by a timetable, so a stall of 300 ms before the first SYN put both within one round trip, and Linux rightly gave the second a bare ACK.
An added stall of 350 ms gave that failure. Each gap now runs from the last send, and all the cases pass with that stall.

## Where the realistic network's holes are

Of the 5,085 holes at routers that limit each asker, 1,570 are at one router that a site enters by two parallel links. Each agent has 450 flows there and gets one reply a second, so those cannot be filled in 100 s.
About 1,100 are at another site's gateway, which has one address, and two silent routers after it. A hop is inferred only from a next node that has itself been seen behind it three times, and there are too many such nodes for the replies.

**Tried, and taken out.** Inferring a rationed gateway from its TTL's trunk alone took the holes from 12.9% to 11.7%, and left seed 2 as it was. But it worked for only two of that site's four agents. A guess is that the others' misses, before they learn the ration, count against the trunk as a silent twin's would. Start there.
Seed 2 fails another limit, with or without it: 2.9% of busy links are not shown, against 2%.

## Failures whose cause is not mended

| test | what was seen |
| --- | --- |
| `TestRealisticNetworkIsMapped` | Its holes were 12.1%, 13.5% and 12.9% on three builds, against a limit of 13%. Other seeds move by 3 points either way between those builds, so it passes by luck. |
| `TestAnUnplacedFaultClearsThoughSomeOfItsRepliesCrossALaterOne/15` | One build left a third, undetermined verdict. Later changes moved the seed, and it passes. Not traced. |
| `TestBorrowingNamesALoneUplinksDirection/IPv6` | In one whole run of CI, a true segment of two links had not narrowed to the uplink after 60 s. 28 more runs took 6 to 18 s. Its network in virtual time, with STAMP let through, took over 21 s on 1 seed of 150: 52 s on seed 101. The slowest ten were the same before the latest fixes. [That seed's cause](bugs/router-asked-too-seldom.md) has since been mended. |
| `TestEveryScreenBlamesALossyRouterAndNothingElse` | It waited 45 s on the wall clock for a router that loses 15% to be named, and in 1 run of 4 it was not. It had never landed, and was taken out after 3a7f0130. Bring it back on a recorded verdict. Until then a router's screens have no test in Chromium. |

## One storm said nothing of how orders are served

`TestOrdersAreServed/60` wants a quarter of the ordered probes. A change to the timing of a few pings took its seed from 28.3% to 24.4%.
On ten seeds the build before gave 22.1% to 29.0%, with a mean of 26.2%, and failed on three. The build after gave 23.7% to 28.7%, with a mean of 26.6%, and failed on two.
So the test had passed by luck. It now pools those ten seeds, the failing ones included, against the same quarter.
A second reader (a model) agreed about the share, and had the delays judged seed by seed again.

## One prefix of sixteen was not steered

`TestTheExampleControllerSteersAwayAndBack` failed in one whole run of CI of three, at b90a3b4c. The uplink was named, but its list lacked `2001:db8:9::/64` after 30 s.
That prefix was listed only under a second verdict, whose alternatives had `crosses_fault` null. The cause is not known, and nothing was changed for it.
That verdict was the IPv6 one, and had no name, which explains the null. 200 seeds in virtual time, which read names and not lists, did not show it. [Its cause](bugs/ipv6-moved-on-an-ipv4-list.md) was found later.

## Two failures of one whole run, at 79cdf567

**`TestEveryQuickFault`** had one `no_quorum` after 2.19 s, where 2 s are promised. That node's log says that the process stood still for 0.83 s during the read, and the refusal itself waits 1.25 s. Other work held the machine's load near 200, so nothing was changed.

**`TestOverlappingFaults/13`** had a right name outlast its repair by a minute, beside a later fault on its flows' way back. That is the known issue which seed 106 shows, and it is not fixed.
Two fixes had each dealt the run's dice, and it passed with either alone. The agent's acted twice there, with no firewall about: it dropped a flow whose refusal came from two hops *further* than its host.
That rule was meant for a firewall on a branch, which is nearer, so it now leaves such flows as they were before. The seed then passes, but by luck as before: this narrowing was chosen because it restores that run.
