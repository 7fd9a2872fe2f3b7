# A first batch was taken for a missing one

**How it was found.** On a tape of a Kestrel run with no lost batch, 116,370 of a shard's 118,557 flows kept a journal, and 72,000 an earlier path. The agents' runs of numbers began at 2.

**The cause.** An agent's first batch only asks for a plan. The tidying at each minute dropped a start that had no flows, so its next batch began a new run, and the first seemed to be missing for an hour.
In virtual time the first cut is a tidying, so it hit every agent. On a cluster it hits those that start in the seconds before a minute ends.

**The fix.** A start that takes orders is kept. With its journals and needless earlier paths taken out, the replayed shard's heap fell from 169 MB to 129.

**It changes verdict histories,** which was not expected. A journal changes when a flow pays its links, and backing off from a policer reads what the flow still owes. So runs in virtual time backed off on other counts than a cluster does.
It was judged together with [reporting first](../reporting-first.md).

**It was taken back,** and the bug is open. With it, a policer on the usual seed of `TestHabitsInVirtualTime` gets an `undetermined` verdict: 5 seeds of 261 do, against 1 without, which may be chance.
The cause to mend first is in `Desk.backOff`, which takes what a flow owes its links for all that it has sent. The fix and its test are in 9f23be88.

**It is now mended for clusters.** A start is kept if it was heard in the last 30 s. One that is heard before a shard's first cut has no such time, so runs in virtual time still have the bug, and 24 small ones kept their histories.
A tape therefore overstates a shard. With the journals and needless paths taken out of one, its heap fell from 229 MB to 162, its objects from 796,000 to 399,000, and its snapshot from 65 MB to 52.
