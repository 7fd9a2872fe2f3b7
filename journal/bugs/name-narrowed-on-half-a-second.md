# A name was narrowed to a healthy link on nine probes

**Found by** a sweep of restarts beside a link that drops 30% of its flows (model-run), on 1 seed of 30.

**How it showed.** The name had widened to a segment. It then went to the segment's healthy link, under a new id, for 2 s.

**Cause.** The newest half second held only the records of dead flows: 9 lost of 9. `start` took that for the onset of the harm, so 5,000 older probes were left out, and the nine passed for a fault on all flows.
The restart played no part that we could see.

**Fix** (`restsOnNewestSlot` in `hold.go`). A finding is not reviewed while only its newest slot counts.

**Test.** `TestTheLinkAfterOneThatDropsSomeFlowsIsNotNamedAfterARestart`.

**Wrong guess.** Asking `lasting` before narrowing. It reads all slots, and so passed.

**Cost.** A fault that truly worsens is weighed one look later.

With the fix, none of those 30 seeds names the healthy link, or loses the right name.
