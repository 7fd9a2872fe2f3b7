# Each link's count is not proved at 2M results/s

This gap is open. Nothing was tried after 14f837d.

**Found by** [the project's own records](sharded-tier.md#measured).

**How it showed.** Seven nodes ran `lab chaos --server` for 20 minutes, with 2M results/s offered, through 404 placements, four power losses and three partitions. The total that was counted equalled what was acknowledged.
But the checker never finished reading the nodes' accounts, so the count of each link was not compared. No wrong count was seen.

**Cause.** Why the checker did not finish was not traced.

**What is shown.** Each link's count holds through moves and faults on one machine: at 5,000 results/s in `TestShardsOnWorkersMoveThroughEveryFaultOfTheirs`, and [at up to 200,000](checking-promises.md#with-one-solver) in single runs before 14f837d.

**Test.** None at this load, which takes several machines. The command is `lab chaos --server NODES --rate 2000000`.
