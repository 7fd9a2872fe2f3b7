# A closed probe port cleared a dead bundle member

**Found by** a tester (model-run), on Linux routers.

**How it showed.** A link dropped 1 flow in 4, and had an `undetermined` verdict. A firewall then began to reset the probe port, and agents moved to port 443. The verdict was `cleared` within about a minute.

**Causes.** The new flows are [survivors](survivors-cleared-dead-flows.md), and the sample that should have shown so failed in three ways.

- It was not taken while a dead witness reported, and one that its agent has ended passes for that for 15 s. The hold-down was 4 s.
- Flows that are picked because they end at a router all suffer. Their share of 1 made 10 new flows enough.
- A new flow that died at that same router was taken to cross it, and was left out.

**Fix** (`incident/survivors.go`). Only a witness that has been answered again makes a sample needless. A dead end with no place takes the whole sample, and a flow that ends there joins its witnesses.

| on the tester's network | runs that cleared |
| --- | --- |
| before | 4 of 7 for the tester, and 1 of 3 here |
| the first two mended | 1 of 8, within 90 s |
| all three | 0 of 8, within 130 s |

**Test.** `TestSurvivorsDoNotClearDeadFlowsThatHaveOnlyJustEnded`. All of its 20 seeds cleared before.

**Cost.** A repaired dead end whose witnesses were all replaced clears only after 96 new flows have got through. That took over a minute with three agents.
