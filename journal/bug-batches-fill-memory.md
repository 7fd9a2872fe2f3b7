# Batches within every limit filled a node's memory

**Found by** a model's stress test.

**Causes and fixes.**

| cause | fix |
| --- | --- |
| Each retirement or trace of a way back went into the next report. | A report holds one retirement and 8 traces of each, the newest among them. |
| Results that wait for their flow were bounded in number, but not in replies. | A shard keeps 1,048,576 such replies. |
| A new flow under a used ref was not charged to the allowance. | It is, each time that the ref changes its flow. |

**Tests.** `TestAReportHoldsLittleOfOneWayBack`, `TestRepliesThatWaitForTheirFlowAreBounded`, `TestAFlowUnderAUsedRefIsNew`.
The two kinds of batch now take a node to 58 and 709 MiB, where they passed 2 GiB.

**Cost.** Waiting results past the bound are counted, but on no link, as were those past the old one.
Each node remembers refs for itself, so an agent that gives two nodes different flows for one ref is bounded only by the map's 800,000 flows for an agent
(`TestARefThatTwoNodesKnowAsDifferentFlowsIsCharged`, expected to fail).
