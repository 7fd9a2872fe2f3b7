# A link cleared when its light loss ended, while some of its flows were still dead

**Found by** an outside tester, on b632c0dd.

**How it showed.** A link dropped 1 flow in 16 wholly, and 10% of the rest. When the 10% ended it was `cleared`, and named again some seconds later.

**Cause.** `nominate` leaves out flows that lose over four times the fitted rate, since they usually have another trouble. Here they were those that the link hurt most, so no witness took the dead member.

**Fix.** Up to three such flows join the group, however full it is (`solve/worse.go`), if their targets answer other flows and no router past the place has answered them.
When the lesser loss ends, the existing test at the hop past the stretch says whether their loss lies there too.

**A first try** took only flows that lose 30% or more, and read them in the sum. A member that lost 20% was then still cleared, on 2 seeds of 6 even without that bound:
three such witnesses among 67 add under 1%. They are now read apart, and must show a calm of their own.

**Not fixed.** Harm that has no name yet takes on no such flows. On 1 seed of 6, the lesser loss ended first, and the dead member got a new verdict 3 s after the all-clear.

**Tests.** `TestADeadMemberKeepsItsVerdictWhenOtherLossEnds`, `TestALossyMemberKeepsItsVerdictWhenOtherLossEnds`.

**Cost.** If such a flow dies elsewhere and the hop past the place is silent, the verdict stays open until that is explained.
