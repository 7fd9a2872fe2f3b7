# Under overload `/metrics` gave no answer, and agents stayed on a slow node

**Found by** a model's runs at Kestrel load, once each. Both are fixed (way 1).

## Metrics

Three series need a look at every shard. The scrape waited for it: up to 1.25 s for a turn and 3 s for the shards, and longer while a list was parsed. So the pressure gauge went just when it mattered.

A scrape now waits 0.25 s, and otherwise uses what an earlier one's look brought, for up to a minute. Merely leaving the series out was rejected: between regions a look takes two or three round trips, so they would never appear.
`TestMetricsDoNotWaitForAStalledShard` stalls inference and scrapes.

## A slow node

An agent moved on only when a node had been silent for 1.3 s. A follower acknowledges a batch once it has applied it, after its own fsync, so one whose fsync takes 400 ms answers in time, and all its agents' evidence is late.

| option | why not |
| --- | --- |
| Less patience | Every election would then cost each agent a handshake with every node. |
| The node says that its disk is slow | It misses starved cores and bad links, and the node cannot tell whether the others are better. |
| **The client compares** | Chosen. After four answers in a row over 200 ms, it goes to a node that may be twice as quick, and remembers each node's speed for 3 minutes. |

The risk is a herd when all are slow. In `TestAClientLeavesASlowNode`, on a virtual clock, a client with three slow nodes moves 9 times in ten minutes. With one slow node it sends that one at most 1% of its requests.
On three real nodes, with 400 ms added to one follower's fsync, a sender leaves it after 9 batches, and without the rule not in a minute (`TestASenderLeavesANodeWhoseFsyncIsSlow`).
