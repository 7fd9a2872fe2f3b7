# The product times its own trip

## The problem

Two of the last three releases got slower at full size, and nothing that was run each day showed it. The first table of where the time goes needed a patch that logged
every cut, and two scripts. Its sampler read `/metrics` each second, and that scanned the map: the instrument was among the costs that it measured.

## Options

| | for | against |
| --- | --- | --- |
| Histograms alone | Operators get them for nothing. | "The last shard" is a maximum over shards, of a minimum over copies, for each cut. No histogram gives that. |
| A log line for each cut and copy | It is what the patch did. | At ten cuts a second it is 70 lines a second on each node, so it would be off when it was needed. |
| **Histograms, and the last 8,192 events behind one path** | Always on, for at most 1.3 MB. Reading it looks at no shard. | One more path, for admins. |

Each node also reads its own machine, so one sampler anywhere covers a cluster. Only the agents' machines need their own.

An output counts for its own cut and for any earlier one that had none. So the table still holds when a stage takes several cuts in one step.

Twins do the same work for the same cut, which gives each machine's speed for nothing. That tells "more work" from "a slower machine".

## What it showed first

Five 4-core nodes with 3,000 real agents, in two runs. A cut took a mean of 66 ms to reach a node in one, and 22 ms in the other. It takes 8 on idle nodes.
In the first, hosts took 0.4 to 1.6 cores from each node's machine, and the leader also held the solver. In the second they took at most 0.15, and it did not. The runs do not tell the two causes apart.
So the table now also has the time that threads wait for a core, goroutines' waits for a thread, and the collector's pauses.

A tick of the log that comes 400 ms late now says what the process did meanwhile. The second run had ten, eight of them on the solver's two nodes, which were at their limit of memory.
In nine the process used 3.3 to 3.9 cores throughout, and neither a pause of the collector nor the log's lock held it. I had expected pauses, and only one was.
Waiting for a thread, or being made to help the collector, would both look like that. It is not settled.

## Not done

Nothing gives each class of work its CPU and bytes. That still takes profiles, which the sampler saves.
