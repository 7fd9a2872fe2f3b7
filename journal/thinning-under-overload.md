# Thinning steady probes under overload

## The problem

At twice its capacity a cluster named 0 faults of 8. [Its only control](overload.md) was to refuse batches, and a batch holds everything: steady results, trials' results and traces.
A refused one also fetches no orders. Agents went on making results at the full rate, so about half of every agent's batches were late for good.
The uplink had a flag whose comment said that agents make only the results that matter most. Nothing did that.

## Options

| | for | against |
| --- | --- | --- |
| Each agent slows down when it is refused | No change to the protocol. | Agents under orders send most, so they are refused first and would thin most. No node could say how much is left out. |
| The planner lowers its rates, by a share in the log | Links' planned rates stay true. | It acts through the shards that are overloaded, once in 8 s at 3,000 agents, and changes a stored format. |
| **Each node finds a share, and sends it with every acknowledgement** | It acts within a batch, and is a metric. A node that alone is slow thins only its agents. | Planned rates do not allow for it. |

Only the third was built. The agent runs its steady schedule on a slower clock, so no probe is left out for its fate, and every flow is thinned alike. It also stops hurrying its batches.

**What to react to.** Pressure was my first thought, but one flooding agent holds it at 0.3 by itself, and the whole fleet would be thinned to make room for the flood.
So the signal is the share of agents that were refused in the last second, less one. A cluster that refuses nobody thins nothing.

## Figures

In a model of one queue, with 31 to 406 agents at 1.8 to 4.8 times the capacity, 2% to 5% of batches are refused, and all the capacity is used.

The runs below are `lab headline --size medium --nodes 1 --faults 8 --gap 2 --hold 90 --warm 90`: 240 real agents, with the node held to a share of one core from second 50.
Each is one run, side by side with the others of its seed. The machine's load was over 100, so the rig called every one spoilt.

| seed, share of a core | build | named, of 8 | watermark's age, p50 | batches still in spools at the end |
| --- | --- | --- | --- | --- |
| 97002, 0.60 | e407942f | 0 | | 29,978 |
| | with thinning | 6 | | 16,071 |
| 97002, 0.35 | e407942f | 0 | | 75,306 |
| | with thinning | 0 | | 50,825 |
| 97003, 0.55 | 27c33ede | 0, and 1 false | 14.7 s | 62,291 |
| | with thinning | 0 | 11.9 s | 31,669 |
| | also no more cuts than the solver can rule | 1 | 11.6 s | 6,506 |

**Thinning alone was not enough.** I had taken a node's work to go with its results. At 0.35 of a core the fleet was thinned to a sixth, and the watermark was still 12 to 23 s old:
most of the work goes with flows, trials and cuts. The misses nearly all waited for traces that lay in batches refused earlier, which a busy node never took.
