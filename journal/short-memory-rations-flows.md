# Short memory rations flows

**Problem.** From 85% of its limit, a node refused every batch with a new flow. Real agents add flows all the time, so all were soon refused, and a 10% loss went unnamed for 90 s. The node that was called decided, so workers grew to 2.5 times their limit.

**Options.**

- **Cut the new flows out of the batch at the door.** Not built. A repeat is known by its bytes, and the door does not know what is on the map.
- **Refuse the batch, by the memory of the shard's hosts.** Not built. It bounds workers, and is as blind as before.
- **The shard refuses the flows.** Chosen. Both copies must refuse the same ones, so a node says in the log that it is short, and each cut tells the shards that it hosts.

**What the shard does, in the order that it was found to be needed.**

1. The table keeps its rows, and has a reserve. A flood of 360,000 flows then left workers at 1.1 times their limit, and a 10% loss on a full node was named in 10 s.
2. A refused flow's traces and results are given up at once. Waiting for their definitions, they could take about 20 MB a shard.
3. I had guessed that restarted agents would state the flows that the map has. Those without saved state choose new ones. With only step 1, over half of their results were unplaced, one site was behind, and a 30% loss was **not named in 100 s**. Now a crowded map forgets retired flows and those of earlier starts within seconds, and it is named in 10 s.
4. In that same run five sites read `healthy`, since a few placed results keep a site fresh. Now an agent counts only while most of its results are on the map.

A first try at step 3 stopped freeing rows once a sixteenth was free. An agent states its flows only every 30 s, so it would have needed minutes. It now goes on for 30 s.

**Cost.** A result on a refused flow is acknowledged and counted, but unplaced for good. It used to wait in the spool. Retired flows' counts are gone in seconds, not two minutes, unless a trial follows them. With room to spare, nothing changes, and no probe does.

**Not done.** Tables do not shrink: ids are rows, and every index and report holds them. A node can stay short after its flows are gone. It then uses the free rows, but puts off imports.
