# Two ways in which a verdict on light loss lost its harm

**Found by** random days in virtual time.

| day | cause | fix | test |
| --- | --- | --- | --- |
| 3063 | A finding at a target absorbed the verdict's last worry. It was then held back as part of wider harm, which was that same verdict. The verdict went, and came back one cut later under a new id. | A finding that has taken the place of its verdict's last worry carries the verdict on. | `TestLightLossOutlastsItsTrials` |
| 7002 | A verdict kept only its largest harm. A target that was always lossy took that place, and then proved quiet. | It also keeps the largest harm whose flows were seen well before. | `TestALargerHarmWithNoCalmPastDoesNotDisplaceNews` |

**Wrong guess.** On day 7002, the larger harm was first taken to be a finding that awaited its dose test. Ranking those last changed nothing.

**Cost.** A verdict may keep one more vigil, of at most four.

## Left

- Day 7026: loss on some flows eases to 5% on an eighth of them. The vigil's 12 flows lose next to nothing, so it is cleared, and is back under its id 15 s later.
- Day 1060: the stuck delay's suspects lie around a router that balances each packet, and not at the fault.
- A dead link that is drained and put back: new traces stop at its near router, so no flow is seen to cross it, and the harm gets a second verdict.
