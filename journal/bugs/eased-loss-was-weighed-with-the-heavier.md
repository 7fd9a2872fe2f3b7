# Loss that eased lost its name, since it was weighed with the heavier loss

**Found by** a sweep of one link whose loss changes, 20 seeds for each of five changes.

**How it showed.** A dead link that came back at 10% had no name for 11 s. A link that went from 50% to 5% showed over 25% for 20 s, and then read `refuted`.

**Cause.** The trial kept 30 s of counts. Beside the heavy loss, the light one passed for the calm between bursts, so the probes that could place it counted for nothing until the old ones had aged out.

**Fix.** The witnesses date the fall. A finding is tried anew once they have had under a third of its loss for 4 s, and the new try forgets the counts from before the fall (`solve/eased.go`).

| seeds of 20 with no name for 5 s | before | after |
| --- | --- | --- |
| 100% to 10% | 17 | 0 |
| 50% to 5% | 4 | 0 |

**Test.** `TestHeavyLossThatFallsToATenthKeepsItsNameAndShowsWhatIsLeft`.

**Cost.** The new try may first name a segment around the link, for a few seconds.

**Loss that halves** kept its name on 20 seeds of 20 before this change too, so `TestHeavyLossThatHalvesKeepsItsName` is an ordinary test now. What mended [that](name-lost-as-loss-halved.md) was not looked for.

## Half of it was taken back

Trying a finding anew as soon as its witnesses' loss fell let one agent take a name away by hiding its loss: seed 9 of `TestAnAgentThatStartsToHideANamedFaultBendsNoVerdict`. Only the whole CI showed that.
A finding is now tried anew only when it would have been before, and the new try still forgets the heavier loss. The test above passes with that half and fails without it. The 20 seeds were not run again.
