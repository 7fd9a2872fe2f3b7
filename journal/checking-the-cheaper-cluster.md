# Checking the cheaper cluster

Saves, admission, placement and the way that batches are read all changed at once, and so did the way that accuracy is judged.
This is a check of that work against [the guarantees](../docs/guarantees.md), apart from its writing.

## One bug

From 85% of its memory limit a node refused any batch that held something it had not seen, links included. A node forgets that at a restart,
and learns only from batches that it takes. So a full node that restarted refused every batch with a trace, for good, though the manual
promises results on known flows. Now only new flows count. Links keep their allowance for each agent.

**The margin is thin.** On a machine of 8 GiB the default limit puts the two thresholds at 5.1 and 5.8 GiB. Nodes at full size [held](a-limit-on-memory.md) up to 5.0, and 5.8 at a peak.
Agents define new flows all the time, and a refused batch holds up those behind it. So a node that stays above 85% still stops most of its agents.

## Suspected, and sound

| suspicion | why it is not so |
| --- | --- |
| A move now packs a copy beside a stash or a checkpoint. | A freezer keeps any number of frozen tables, and forgets those that nobody writes. |
| A store that reopens could give a new spool an old one's name. | Names start from the log's segment number. |
| A part of a streamed snapshot could pass for the whole. | It has a length, or the connection is aborted. |
| A ref that moves to a refused flow could keep its old one. | It is disowned first. |
| The index of sums now outlives a cut, so a restored copy could differ. | All that reorders or redates them drops it. |
| Rules of entry version 5 could be lost at version 6. | Each tests for 5, and no longer for the newest. |
| A connection in the lane could skip a check of its caller. | Each request goes through the whole handler. |

Not tried: a checkpoint now needs room for its spools and for the node's own shelved snapshots, which peers can refill. On three nodes that is up to two thirds more than the file.

## Runs

A recorder with no code of the product noted what clients sent and got while nodes failed, and checked each promise. The machine was heavily loaded.

| run | outcome |
| --- | --- |
| 3 voters and 2 workers, 18 faults in 240 s, then silence | All 55 lines held, on 5.1M results. So they did on a later build, with 18 other faults. |
| 5 voters and 3 workers, with full, damaged and wiped disks, and a power loss | All 54 held. |
| Links' totals under ten kinds of disorder | No link had too much, and all that links lacked was unplaced. |
| A build whose spools go to files from 1 kB, and whose shards all count as large, with 17 faults | All 53 held. The runs above are too small to reach that code. |
| That build with the race detector, and real agents, while shards moved and nodes died | No race, no copy differed, and the counts agreed. |
| 636a9491 with open verdicts and live agents, killed or stopped, upgraded, and killed again | Ids, counts and the history were kept. The audits found nothing. |

None of this was at full size.

## Tests that changed

No fault test's limits, timing, workload or seed changed. `lab chaos` picks its network by a new rule, which gives the same one at every rate.

| test | now |
| --- | --- |
| `TestAnAgentHearsThatAStalledNodeHadNoRoom` | Stricter in one way: the agent must hear before any refusal. That refusals thin probes afterwards is left to tests with no node. |
| `TestSurveysRestOnlyWhileProbesAreThinned` | Gone with the rule. Surveys keep a tenth of the cores in overload too. The allowance is tested, but not that surveys use it. |
| `TestCutsComeNoFasterThanTheSolverRules` | Stricter: it runs the queue, and bounds waits. It covers steps of 0.1 to 3.4 s, where it had 10 ms to 7 s. |
| `TestAFleetsUsualRateForcesNoCutOnASlowSolver` | Weaker: it has its own figure for the pace, and would not notice a slower one. |
| The stash tests | As exact, of a laxer rule. A stash that costs 1 s waits for 40 s of work, and waited for 3. A power loss at full size has that much more to replay. |
| The example controller's | Replaced by five with a real BGP peer, which cover the same move away and back. |
| `TestClosedLoop` | Weaker: 53 names on most dice, where it wanted 57. |
| `TestTrialsOnRealisticNetworks` | The same floor. Its known bug's pattern is wider. |

## Planted bugs

Each ran on a few cases that it should touch. Plain means throw 0 alone, as before.

| bug | cases | plain | pooled |
| --- | --- | --- | --- |
| False blame: no check of direction | scripts of direction | 13 fail, 8 by false blame | Fails by its totals. |
| False all-clear: a drain counts as a repair | drains | 3 fail | Fails: all three recur. |
| False all-clear: a fifth of the proof of health | scripts of endings | 2 fail, one by an all-clear | **Passes.** No all-clear in 6 further throws. |
| False blame: 300 times the doubt in a claim | scripts of places and calm | 1 fails, by a needless verdict | **Passes.** |
| Slower: a third of a trial's probes | scripts of direction and kinds | 1 fails | **Passes.** No miss in 5 further throws. |
| False blame: rivals may be left | scripts of places and members | Passes | Passes |
| Slower: three times the patience | scripts of direction and next links | Passes | Passes |

Two more failed none of their cases: no check for sick ends, and a shorter hold-down after flaps.

**So pooling is as strict for a gross bug, and less so for a slight one.** A pinned seed caught three slight ones, though harmless changes trip it as well.
`test/accuracy` passes with up to 11 false blames and 13 false all-clears on the usual dice, where it allowed none. More whole throws in its floor would narrow that.
Read the lines that `-v` prints, and judge a change to the solver on fresh faults too.

Two real failures could pass unseen, and no longer do:

- A promise that a case's parent or subtest broke on further dice. Only the case's own output was read.
- A miss that comes of timing, or of another test. It passed on all further dice, and so looked like luck. Each miss is now played alone on throw 0, at the cost of one play.
