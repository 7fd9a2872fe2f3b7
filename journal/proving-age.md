# Proving the age of evidence

## The problem

[cluster-time.md](cluster-time.md) took an agent's clock offset from its least delayed request. Two aimed runs broke that.
With all nodes paused for 75 s during an agent's first request, evidence 77 to 113 s old was served as fresh. And two agents that had run offline
with clocks 10 minutes fast got a fault named that had ended 570 s before.

Both have one cause. Arrival less sending time is an *upper* bound on the offset, and too high an offset makes old evidence new.

| option | why, or why not |
| --- | --- |
| Trust agents' clocks, and ask for NTP | One fast clock keeps its site fresh after it has died. |
| Notice the node's own pauses | Built, for agents that can do no better. It misses a request that the network held. |
| Wait for several requests to agree | Also built for them, over 2 s. A steady delay still passes for an offset. |
| Refuse a batch that cannot be dated | It would stay in the spool for ever, though it can be counted. |
| **The agent echoes the cluster's time from its last answer, plus the time since** | A *lower* bound, which delay can only lower. It costs one header each way, and no round trip. |

Evidence with no bound, from before a start's first answer, is counted and dated an hour back. That needed no new path through the engine: its
traces still build the map, and its probes lie outside every window. When the offset rises, as after a suspended machine wakes, older batches keep the lower one.

The price is that a site which loses the cluster *and* restarts its agents shows nothing afterwards of that time. `hopscope_results_undated_total` counts such results.
It stayed at 0, as did `hopscope_batches_past_limit_total`, through `lab run` of a small network with today's agents and with c4e8eda's (3.4M results each),
and through 159M results from 3,000 agents of `lab load` at Kestrel size. That node had 4 threads, so it throttled them throughout, and most came as backlog.

## Blindness

Sites used to lapse after a day, and links after 15 minutes, and each lapse turned a refusal into an all clear. Longer timers would only move that.
So nothing that was watched lapses: a site waits for `retire-site`, a read about one link needs a probe across it in the last minute, and a
list of targets that nobody probes is staleness. The price is an operator's command for each closed site.

## Checks

The tests in `test/server/promises_test.go` all fail on c4e8eda's program (`-args -program FILE`). The clones, the three ways of holding a first batch,
the fast backlog, the empty list and the dead witnesses each passed 20 of 20 repeats.
The last first passed 19: with no one-way flows, the solver left the 20% fault that it starts from undetermined for over 75 s in 3 of 60 runs. With them, it named it within 11 s in 30 of 30.

## What cannot be mended

A sender with no bound whose requests all take 75 s sends the same bytes, arriving at the same times, as one whose clock is 75 s slow. Doubting both would leave every slow
agent of c4e8eda without verdicts, and a challenge such as a redirect would break senders that follow the manual. So `TestASteadyDelayIsNoClockOffset` stays an expected failure.

## A retried first batch

`TestPromisesOnLoopback` once found 19 of 20 probes on a link that only a start's first batch traces. Its files were gone, so the cause was found by reading.
Batch 2 can overtake batch 1 with no bound, and be dated an hour back. Batch 1 is then retried with a bound, and dated now, so batch 2 lay an hour before its flow's first trace and was unplaced.
Now dating begins after the highest batch that has come. Of the 6 orders in `TestALinkCountsAnAgentsFirstBatchesInAnyOrder`, 2 counted 30 of 40 probes, and none does now. The overtaken batches convict nothing.

Left, by reading alone: undated batches are dated by their arrival, so one that comes over 30 s before the batch with its trace is still unplaced. One kept offset for all of a start's undated batches should mend that.
