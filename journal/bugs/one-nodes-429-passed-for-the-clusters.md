# One node's 429 passed for the cluster's

**Found by** an outside tester.

**How it showed.** 600 open pages on one node of three made `steer` withdraw every move. Agents stayed with a node that was short of memory, and a third of their evidence waited.

**Cause.** The client took any 429 as final, and `/v1/egresses` shared the allowance of pages.

**Fix.** A refusal for one node's load says `this_node`, and the client asks the next. Controllers have their own allowance, which refuses nothing. Memory refuses no batch.

**Tests.** `TestOneNodesThrottlingSendsTheClientOn`, `TestAClientWithNoBudgetAsksOneBusyNode` and `TestAControllerNeedsNeitherThePagesAllowanceNorOtherSitesShards`.

**Cost.** If all nodes are busy, a client's first few calls ask each.
