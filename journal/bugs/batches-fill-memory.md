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

## A ref that two nodes knew as different flows

Each node remembered refs for itself, so an agent that gave two nodes different flows for one ref was never charged again.
Now a node reads the flows of every batch that it applies, and forgets a ref that was given to another flow. `TestARefThatTwoNodesKnowAsDifferentFlowsIsCharged` shows it on two nodes.
It costs the applier the decoding of each batch's head. Batches that are already on their way when the ref changes still go free.
