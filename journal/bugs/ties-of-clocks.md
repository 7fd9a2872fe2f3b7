# A fast clock still won some ties

**Found by** an independent check (model-run) of [the first fix](recovery-took-a-fast-clock.md), on real processes.

**How it showed.** Of two voters, one started an hour fast, and cluster time stayed an hour ahead. One that was a year fast was believed at its second start.

**Cause.** The guard held only for clocks over 2 hours apart, and only if the earlier was not before the last cut. After one tie it is, by up to a minute.

**Tried, and undone.** In every tie at a start, the later clock was believed only up to 61 s past the last cut. To pass, the case "one set back in an outage" of
`TestClusterTimeIgnoresOneBadClock` had been turned into "set forward", which gives the same readings. An independent review refused that, and showed on real
processes that a slow clock then held the watermark 57 s back, so that reads were `stale` where 14f837d served them. The change and the test were both put back.

**Fix.** The readings cannot tell the two causes apart, but a machine's boot clock can: nobody sets it, and it runs while the node is down.
- A node notes the voters' time against its uptime, in `UPTIME`. If it restarts on the same boot, the clock nearer to that note wins a tie, as it does for a running node.
- A node with no such note waits 2.75 s in a tie. Any other node that has kept time logs the clocks' offsets once cuts have stopped, which ends the tie. Before, a voter that came back
  from a reboot with a fast clock, and won the election, overruled one that had been running all along.

**Test.** `TestAVoterThatHasKeptTimeBreaksATie`. It fails without either part. On real processes, with two voters and with two of three, a clock an hour fast put cluster time an hour ahead,
and one a year fast at two starts put it a year ahead. Both now move it by nothing, and a clock an hour slow still holds nothing back (one run each).

**Cost.** One small file, which is not synced. A start with a tie takes up to 2.75 s longer. A virtual machine that was frozen with all its clocks takes its own stopped clock for the right one, as a running node already did.

**Left.** If every machine has restarted, nothing tells. `TestAFastClockInATieGivesClusterTimeNoLead` is the expected failure. The first start after an upgrade has no note either.
