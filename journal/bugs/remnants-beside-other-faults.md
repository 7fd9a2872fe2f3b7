# What is left of a loss was misjudged beside another fault

**Found by** an independent tester of the [mended endings](light-loss-on-some-flows-cleared.md), and by reading `lessEcho`.

| how it showed | cause | fix |
| --- | --- | --- |
| A repaired link cleared a minute late when one agent was sick, beside a named fault. | The agent's flows go to several targets, and passed for the rest of the link's loss. | `ailing` leaves out one agent most of whose flows lose, if the others have two thirds of the panel. |
| Loss that eased to 10% on a quarter of the flows was `cleared` beside a dead link. | Any loss under three times that of any finding was excused as its echo, even of a sick host. | Only a fault inside the network excuses a flow, and only if the flow has not lost far less than replies across it would. |

**Tests.** `TestARepairClearsBesideASickAgent`, `TestLossThatEasesBesideADeadLinkKeepsItsVerdict`.

**Left.** Loss that narrows to all probes of 15% of the flows, beside a dead link, was still `cleared` for 15 s on 2 of 3 start times. That was [mended later](remnant-passed-for-an-echo.md).
