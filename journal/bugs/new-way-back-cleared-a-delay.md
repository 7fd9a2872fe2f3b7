# A new way back cleared a delay that lasted

**Found by** an independent check (model-run), and repeated in virtual time.

**How it showed.** Replies took another way while a link was still slow, and the verdict was `cleared`: within 70 s if it had no place and the hop count changed, and in 4 s if it was named and the new way was quicker by as much.

**Causes.**
- A flow whose replies changed their hop count learnt its round trip anew, delay and all. It kept its age, so trials took that for a round trip from before the fault.
- A named delay was judged by whole round trips alone, although the routers at its two ends were being timed too.

**Fix.**
- A slow flow whose way back changes has moved, like one whose way out does. It then borrows an older round trip.
- `offset.go`: while the last three replies from past a named place are later by its delay than the last from before it, a reply across it that is too early counts as slow. Once they are not, it counts as timely.

**Tests.** `TestADelayOutlastsAnotherWayBack`, `TestADelayWithNoPlaceOutlastsAQuickerWayBack`. Checked in virtual time only, on four seeds.

**Wrong guesses.** At first the routers' replies counted whatever their age. Just after a repair they were stale, and narrowed a segment. They must now be newer than some flow's timely reply.
Judging only the flows that had been slow let newly drawn ones refute the name.

**Tried and failed.** The routers also overruled timely replies, which kept the name when the new way was quicker by just as much.
But a repaired link then stayed named for good if its far router was slow to answer, or its other direction had become slow. An independent check found it.
That part was undone: `TestARepairedLinkLosesItsNameThoughItsFarRouterAnswersLate`.
Having the next router agree failed too, as nothing probes it once a place is named. Probing it was not tried.

**Cost.** A slow flow loses its calm past when its way back changes. After a quicker way back, a repair shows only once a router past the place has answered, or 3 s later.

**Left.**
- The routers are used only for a delay of 8 ms or more that all flows across the place have.
- A delay is still cleared if a way back with as many hops makes up for it: `TestKnownADelayThatAQuickerWayBackMakesUpFor`.
- If it has no place and its way back got quicker by a part of it, its repair takes round trips below all that is known. It then goes uncleared after 10 minutes. Counting such replies as timely on flows that had been slow did not help, since the vigil began after the repair.
