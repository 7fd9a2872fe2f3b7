# A new way back cleared a delay that lasted

**Found by** an independent check (model-run), and repeated in virtual time.

**How it showed.** Replies took another way while a link was still slow, and the verdict was `cleared`: within 70 s if it had no place and the hop count changed, and in 4 s if it was named and the new way was quicker by as much.

**Causes.**
- A flow whose replies changed their hop count learnt its round trip anew, delay and all. It kept its age, so trials took that for a round trip from before the fault.
- A named delay was judged by whole round trips alone, although the routers at its two ends were being timed too.

**Fix.**
- A slow flow whose way back changes has moved, like one whose way out does. It then borrows an older round trip.
- `offset.go`: while the last three replies from past a named place are later by its delay than the last from before it, a timely reply across it counts as slow. Once they are not, a reply that is too early counts as timely.

**Tests.** `TestADelayOutlastsAnotherWayBack`, `TestADelayWithNoPlaceOutlastsAQuickerWayBack`. Checked in virtual time only, on four seeds.

**Wrong guesses.** At first the routers' replies counted whatever their age. Just after a repair they were stale, and narrowed a segment. They must now be newer than some flow's timely reply.
Judging only the flows that had been slow let newly drawn ones refute the name.

**Cost.** A slow flow loses its calm past when its way back changes. A repair shows only once a router past the place has answered, or 3 s later.

**Left.**
- The routers are used only for a delay of 8 ms or more that all flows across the place have.
- A delay with no place is still cleared if a way back with as many hops makes up for it: `TestKnownADelayWithNoPlaceThatAQuickerWayBackMakesUpFor`.
- If its way back got quicker by a part of it, its repair takes round trips below all that is known. It then goes uncleared after 10 minutes. Counting such replies as timely on flows that had been slow did not help, since the vigil began after the repair.
