# Each link's count was not proved at 2M results/s

**Found by** [the project's own records](../sharded-tier.md#measured).

**How it showed.** Seven nodes ran `lab chaos --server` for 20 minutes, with 2M results/s offered, through 404 placements, four power losses and three partitions. The total that was counted equalled what was acknowledged.
But the checker never finished reading the nodes' accounts, so the count of each link was not compared. No wrong count was seen. Why it did not finish was not traced.

**Now shown, on one machine.** At 41bf7ec, on 32 idle cores:

```sh
hopscope lab chaos --loopback --voters 3 --workers 3 --move-every 3s --rate 2000000 --duration 60s --faults kill-mid-move
```

| offered | acknowledged | kills during a move, and other moves | links checked | violations | longest stand of the watermark |
| --- | --- | --- | --- | --- | --- |
| 1M results/s | 57,417,603 | 21 and 17 | 1,767 | 0 | 2.2 s |
| 2M results/s | 118,696,029 | 13 and 16 | 2,174 | 0 | 2.2 s |

Each is one run. Late in the second, moves of the solver took 14 and 23 s.

**Left.** It was not repeated over several machines, for 20 minutes, or with power losses and partitions. CI holds the counts only at 5,000 results/s, in `TestShardsOnWorkersMoveThroughEveryFaultOfTheirs`.
