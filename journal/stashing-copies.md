# Each node stashes its own copies

## The problem

After a power loss on every node at 2M results/s, reads were fresh in 33 s against a promise of 15. A checkpoint holds every shard: 840 MB, about once a minute.
So a restart read all of it and then repeated up to a minute of inference, and the solver replays no faster than it solves.

## Options

| option | against | built |
| --- | --- | --- |
| Whole checkpoints more often | Each node fetches and writes all 17 shards, though it runs a third of them or fewer. | As far as a third of the time allows: every 2 to 64 s. |
| A file for each shard in place of checkpoints | [A second store](sharded-tier.md#where-a-lost-shard-comes-from) to copy, trim and repair. | no |
| A file for each copy, on its own node only, that nothing depends on | The bytes are written twice. It does not help when the node is gone. | yes |

A stash is the snapshot that a move sends. It is written after 3 s of the copy's work, and never for more than a third of its time. A bad or missing one costs only the old way back,
so it needs no repair, and a [nearly full disk](bugs/short-disk-dropped-stashes.md) drops it. Stashed copies start to replay before the node has a quorum.

## What came with it

These were made together, and no gain was measured apart.

| change | why |
| --- | --- |
| No checkpoint is begun until the watermark has passed the restart | It took the cores that the replay needs. |
| Lists are parsed beside the snapshot, and views of aliases are kept packed | Both lay on the solver's way back. |
| Cuts come no faster than 1.5 times the solver's usual time | At its own pace a solver never gains on the clock, nor its twin on it. |
| A busy cluster waits up to 5 s longer before it moves copies | Loading takes cores, and can stall the next node or the leader. |
| Only a copy that stays behind is loaded again | After an outage two cuts are far apart, however quickly they come. |
| A starting node refuses after 0.4 s | A call made just before the start has spent 1 s on a lost SYN. |

## Not yet measured

The power loss at 2M results/s has not been timed since, so 33 s stands. At 20,000 results/s, with the classic solver, reads were fresh within 3.7 s in every round of `power-loss-all` and `kill-all`.
