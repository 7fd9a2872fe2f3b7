# A repaired outage read 100% while a lighter fault kept it from being cleared

**Found by** `TestAVerdictShowsTheLossThatIsLeft`, once another fix had moved its probes. [An earlier fix](name-lost-as-loss-halved.md) was taken back for the same failure.

**Cause.** All its witnesses also crossed a link that lost 10%, and so did their hop's replies. The verdict was `covered`, and kept its last figure, though those flows got nine probes of ten through.

**Fix.** A covered verdict goes out with its witnesses' loss, if that is under half of its own figure. No probe moves.

**Test.** That one. It passes on 11 of 12 days. On the other, a third verdict with no name is still open, with the figure of the outage.

**Cost.** The figure is then the other fault's, and only an upper bound. The verdict still stays open.
