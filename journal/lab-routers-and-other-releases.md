# Emulated routers refused the agents of another release

A router compared a hash of the scenario with its hub's. The hash was of Go's printed structs, so each field that we added changed it.
An upgrade could then not be rehearsed under one running emulator, which is how the bug of a verdict that an upgrade drops was reproduced.

| option | outcome |
| --- | --- |
| Hash the scenario's file form. | Done earlier. It holds for later releases, but not for those that are out. |
| Also compute the old hash. | Not built: it would serve only old programs. |
| Have the hub ask each router to check the hash, and then claim its agents. | Chosen. |

We came to the last by looking for a way to rehearse upgrades. It also mends a fault: a hub with a partly wrong list of routers took agents
from a running hub before it failed (`TestAHubThatFailsToStartTakesNoAgentFromAnother`).
The cost is that a hub of an earlier release does not ask, so nothing tells it that its scenario differs.
