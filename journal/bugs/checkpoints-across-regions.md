# Between regions a checkpoint came at 1 MB/s

**Found by** a model's run of five voters, 40 to 150 ms apart. Fixed (way 1).

**Problem.** A checkpoint's shards were fetched through a fixed receive buffer of 64 KiB, so that they could not fill the links that carry the log. A window is a rate only for one round trip:
at 150 ms it is 0.5 MB/s. At Kestrel size no node would have saved a checkpoint, or trimmed its log.

**The rule.** What a bulk transfer must bound is the queue that it adds, not its window.

## Options

One link through a relay, three transfers at once, and a fourth connection that times small requests. Each cell is MB/s, and that connection's median round trip in ms. These are single runs, on a shared machine.

| sender | 150 ms, 50 MB/s | the same, 40 ms of jitter | 100 ms, 3 MB/s | 2 ms, 3 MB/s |
| --- | --- | --- | --- | --- |
| Fixed 64 KiB, as before | 1.6, 150 | 1.3, 174 | 2.1, 104 | 3.0, 75 |
| Plain TCP | 14.1, 150 | 12.2, 180 | 2.9, 273 | 3.0, 106 |
| Window scaled by (base + target) / round trip | 7.9, 151 | 5.7, 179 | 2.7, 128 | 2.9, 30 |
| The same on the window of a round earlier, as FAST TCP does | 10.3, 150 | 1.1, 173 | 1.6, 102 | 3.0, 29 |
| **The first, doubling until it meets a queue** | 10.0, 151 | 8.4, 174 | 2.6, 127 | 3.0, 30 |

The sender does it (`base/scavenger`), since only the sending kernel has a sound round trip. The receiver's buffer is capped by `rmem_max`, and no scavenger congestion control can be counted on to be loaded.

**Wrong turn.** The first version sized the window from the rate of the last round trip. It passed a simulation's throughput check and gained nothing on real sockets: 20 s against 24.
My guess is that acknowledgements come in bursts, so that a round often held none. The FAST variant had the steadiest queue in the simulation, and starved under jitter.

## A link that the log nearly fills

Three voters took 160,000 results a second, and one's link was cut to 1.5 times the log's rate for 130 s. Reads at that node, in each run:

| version | refused | served |
| --- | --- | --- |
| a0bae613 | 6, 11 | 398, 301 |
| The scavenger alone | 28, 69 | 221, 36 |
| It pauses while cuts come late | 0, 0, 4 | 366, 408, 340 |
| **It pauses only if entries also trail the leader's word of them** | 0, 0 | 436, 454 |

So the scavenger alone made this worse, and I had already landed it. I did not find out why; three floors of 32 KiB are more than such a link has to spare, and a connection that is opened into a full queue takes that for its base.
The receiver now reads a trickle while its own log is late, which is the harm itself and not a sign of it.

The first pause went by late cuts alone. Between regions those can be late for everyone, and in one run early checkpoints took 19 to 53 s. The leader's hellos come the same way as its entries, so the gap between the two is this link's alone.

## Result

The median of the nodes' last checkpoints, with 40 MB of shards: 23.7 s before; 4.7, 4.5 and 7.1 s with the last three versions, the last on three cores. One plain connection needs 3.8 s. The machine's load was 100 to 200 throughout.

**Tests.** `TestItTakesWhatIsSpareAndKeepsTheQueueShort` (60 random links), `TestTheBodyArrivesWholeUnlessItsReaderLeaves`, `TestABackgroundFetchTricklesWhileTheLogIsLate`, `TestOnlyEntriesThatLagTheLeadersWordMakeANodeTrail`.
No test in CI puts real delay between nodes.

## The log's size

The same runs wrote 13 to 15 bytes a result with 240 agents. The manual said 4, which is a batch without the reports. It now gives a table.
