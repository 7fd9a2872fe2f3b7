# A reroute onto a longer way left a delay's verdict open for good

**Found by** an independent check (model-run) of the fixes to the verdicts.

**How it showed.** A delay was named, traffic came to its link by a longer way, and the link was repaired. The verdict stayed open.
Writing the test showed that no fault was needed: a reroute that added 76 ms raised a verdict that never ended.

**Cause.** Most hops of a flow are guessed from other flows. After a reroute its agent withdraws the guess, and later fills the hole.
Neither step contradicts a measured hop, so the shard kept the path, and with it the old round trip. Such flows were slow for good.
Their siblings had learnt the new one, which passed for proof of a fault on the way out.

**Fix.** A slow flow starts afresh if it loses a hop, or if a hole is filled with a link that other flows have just moved onto. Three smaller causes went with it:
- A delay with no place keeps its size when routes change, and what they add is put down to them. If round trips never fall by that size, it goes after 10 minutes, uncleared.
- A step's round trip is also kept under its far address alone, so a named link is still timed when its near address changes.
- A verdict that was put down to a reroute goes once its flows have left the old way.

**Wrong guesses.** The first suspect was the rule that keeps an older delay through a reroute. It was only the smaller cause.
Taking every withdrawn guess for a move mended this too, but flows then lost their calm past. A link that kept going down was not named on 3 seeds of 5.

**Two more causes** showed when other fixes altered the probes of the row "a longer way to a last link". It had passed by luck.
- A flow under trial never took a new round trip for its usual one. Trials follow whichever flows are slow, so after a move that no trace showed they kept those slow for good.
  Such a flow now learns too, if its own path may have changed since its last timely reply.
  The first attempt let every flow under trial learn after any reroute. An independent check (model-run) showed within minutes that a real delay, begun soon after an unrelated reroute, then went after 200 s, in 11 runs of 11.
  `TestADelayAfterAnUnrelatedRerouteLasts` guards that.
- The vigil over the older delay then took flows that were late by just the detour for still suffering. It now adds the detour to their usual round trip, if the two sizes differ plainly.
  A delay that eases to within an eighth of the detour's size is therefore taken for repaired.

**Tests.** `TestALongerWayBecomesTheUsualOne`, `TestADelayEndsWithItsRepairWhateverWayItsFlowsTake`. The fix was checked in virtual time only.

**Cost.** A trial of a delay keeps up to 12,288 round trips, not 8,192. A slow flow whose guess was merely wrong stops being a witness.
