# IPv6 prefixes were moved on an IPv4 link's list

**Found by** CI. `TestTheExampleControllerSteersAwayAndBack` had moved 15 of 16 prefixes after 30 s. The IPv4 verdict listed seven IPv6 prefixes, and the IPv6 one had no name.

**Cause.** Until its direction showed, the IPv6 harm passed for the replies that cross the named IPv4 link. One look of that kind put the prefixes of its twelve sample flows on that link's list, for good.
The controller moved those, and so took most flows from the IPv6 trial. In virtual time 7 of 700 seeds had such a list, and three of them had just seven prefixes of eight.

**Fix** (`mayBeCounterpart`). Harm in the other version of IP joins a list only once it fits no way out, or its trial has ended. 0 of 500 fresh seeds mix their lists, and none of those seven.

**A wrong guess** was a merged third verdict. An earlier sweep missed the bug because it read names and not lists.

## A named link kept both directions for good

The sweep found another way to fail that test, on 2 of 1,200 seeds. By chance, faults on both branches after the uplink fitted a little better than the uplink did.
That objection then barred every later claim, though the uplink was named already and only its direction was open. No move is advised for a link that is listed both ways.
It no longer applies to the very links of a standing name. Those seeds now take 10 and 14 s.

**Test** of both: `TestEachVersionOfAnUplinkIsNamedOneWayAndListsItsOwnPrefixes`. All five seeds fail without the fixes.

**Cost.** IPv6 replies that do cross a link which only IPv4 traces show are listed some seconds later.

**Left.** On seed 883, 1 of 1,200, the scarce IPv6 probes made 10% loss pass for a limit, and the name took 35 s. That is the known issue of heavy loss that is capped as a limit.
The emulator cannot move single prefixes, so that the move starved the trial is inferred from CI's log, and was not replayed.
