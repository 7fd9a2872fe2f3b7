# Promised times were missed under load

Most of this is open.

**Found by** [fault runs](../checking-promises.md#with-one-solver), and [a power loss at Kestrel load](../kestrel-runs.md#with-shards-and-trials).

| how it showed | cause | outcome |
| --- | --- | --- |
| The watermark stood for 5.15 s, where 5 is promised, at 100,000 results/s. | The leader was cut off just after all nodes had restarted. Neither survivor ran the solver yet, and rebuilding it took 3.2 s. | Not fixed. |
| It stood for 6.22 s. | A copy of the solver was being replaced, on a VM that lost 22% of its time to its host. | Not repeated on a sound VM, in six rounds. |
| With every copy of a shard lost, it stood for up to 15.8 s. | The shard is rebuilt from a checkpoint and the log. | Not fixed. c4e8eda promised 5 s, and 14f837d made that 30 s after its runs had failed. |
| Reads were fresh 33 s after a power loss on every node, where 15 is promised. | A checkpoint of 840 MB came once a minute, and the solver replays no faster than it solves. | Not fixed. It needs a smaller checkpoint, or one for the solver alone. |
| `no_quorum` came over 2 s after a call. | The call was slow to connect, and then waited out an election that could not happen. | [Fixed](refusal-after-a-slow-connect.md) for one lost SYN at a node that hears no majority. |

After a majority restarts, the cluster also waits for every voter. That stays: [it is the price of losing nothing](../whole-logs.md).

**Test.** `TestShardsOnWorkersMoveThroughEveryFaultOfTheirs` holds the old 5 s as an expected failure, which need not show at its 5,000 results/s. The 33 s has no test, as it takes several machines.
