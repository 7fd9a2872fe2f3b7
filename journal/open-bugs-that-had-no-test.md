# Open bugs that had no test, and tests that had become loose

**Found by** a review (model-run). The bugs below are open, and no fix was tried here. Each now has an expected failure that needs no wall clock.

| bug | how often it showed | without its trigger | test |
| --- | --- | --- | --- |
| Loss narrows to a tenth of a link's flows as agents restart, and is `cleared`. | 6 days of 8 | not run on that network | `TestKnownLossThatNarrowsAsAgentsRestartIsCleared` |
| The same beside a link that loses half. | 3 of 30 with 6 agents, 0 of 30 with 12 | not run | `TestKnownLossThatNarrowsBesideAHeavyFaultIsCleared` |
| A repaired link stays open while a way back loses 20%. | 6 of 6 | cleared in 8 s | `TestKnownARepairedLinkStaysOpenBesideHeavyLossOnItsWayBack` |
| The next link dies during a restart, and only the repaired one is suspected. | 3 of 3 | named in 9 s | `TestKnownALinkThatDiesDuringARestartLeavesTheRepairedOneSuspected` |
| A dead link that is drained after a restart is said to be unprobed. | 3 of 3 | said to be drained | `TestKnownADeadLinkThatIsDrainedAfterARestartIsSaidToBeUnprobed` |
| Two branches die together after a move, and one has no name. | 4 of 8 | both named in 8 s | `TestKnownOneOfTwoBranchesThatDieAfterAMoveHasNoName` |
| A host that loses 93% has no verdict. | 8 of 8 | one at 50% or 100% | `TestKnownAHostThatLosesNearlyAllHasNoVerdict` |
| A dead link gets a healthy one named in the model of flows. | two cases | | `TestKnownDeadLinksGetOthersNamedInTheModel` |
| A recording's policer fills as the load stops growing, and is named. | 3 of 21 sizes and seeds | | the script in `policed.txt` |
| One gateway's reply limit holds back another site with that address, to 0.3 probes a second. | the one day tried | no limit | `TestKnownGatewaysWithOneAddressShareAReplyLimit` |
| A backlog that is not marked looks fresh after its sender's clock steps back. | always | stale if marked | `TestKnownAnUnmarkedBacklogLooksFreshAfterItsClockSteppedBack` |

The last has a plain cause. The spool's first batch raises the offset. Those after it are later by number and by time, so they pass for made since.

A test of a frequent bug plays days until one shows it, and fails only if none does. So a change that hides it by luck on one day does not pass for a fix.

**Not shown.** Loss on one agent's flows that passes for a sick agent: the emulator cannot pick a link's flows by agent. Loss that narrowed to 3% of the flows was `cleared` on 5 days of 12, with no other trigger. Whether any probed flow was among them was not checked.

## Tests that had become loose

| test | what was lost | now |
| --- | --- | --- |
| `TestFlowsThatEndInABlackHole` | After a restart, the new flows had to show a dead end. | Most such days now keep the link's name. So a verdict on the link or a dead end must have been measured in the last 10 s before the repair. With revival off, three more days fail. |
| `TestAWaitingChangeEndsWhenItsAuthorIsRevoked` | Nothing: it still fails with the leader's check off. | The drain stays, since a stall can make that node the leader. The members are checked too. |
| Orders to recover, and `slowPut` | They were repeated for 40 s, or without end. | Three tries. One would fail in a [stall](bugs/tests-that-fail-in-a-stall.md). |
| The server's `post` | No first batch lacked `Hopscope-Not-Before`. | It still sends that, for the same reason. Two tests send a first batch without it, with a stall and with none. |

Two more got tests later, and no fix. A loud agent that hides a fault kept it from a name on the sixteenth seed tried. An earlier sweep had nearly as many such runs with true counts, so the cause is the hiding.
An uplink that drops only packets to targets showed on the first seed in virtual time. The flows between agents cross it unharmed and clear it. A fix would have to treat the destination as a kind of packet.
