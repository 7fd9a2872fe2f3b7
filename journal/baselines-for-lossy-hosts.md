# A baseline in place of a trial for each lossy host

**Problem.** A host that is always lossy kept its trial for good, so that it rang no more alarms. With 240 agents there were [118 such trials after 14 minutes](memory-over-an-hour.md), each with its flows, counts and probes.

| option | why, or why not |
| --- | --- |
| Keep the trials, with fewer flows | That was done before. Their number still rose. |
| End them, and let the host ring again | Each takes a minute of a trial's room, over and over. |
| Remember the address for a fixed time | A host that recovered and then died would be excused meanwhile. |
| **Remember its lost steady probes a second** | Shards report those anyway. |

**Choice** (`lossyhosts.go`). The trial measures that rate for a minute, and ends. What is left is one address and five numbers. Two running sums drop it once the host loses three times as many, or a third, and it is then tried like any other.
The trial never noticed a lossy host getting worse.

**Not measured.** A unit test shows that the trial ends and the baseline goes. The hour-long run was not repeated, so memory is not shown to be flat.
Hosts that lose over 90%, or have a known reply limit, still keep a trial, and it is no longer thinned. A plan that triples a host's probes also drops its baseline, which costs one trial.
