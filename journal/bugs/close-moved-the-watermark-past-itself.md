# A close read `healthy` until the next cut

**Found by** a tester, before release.

**How it showed.** For up to 0.2 s after `close`, a link that dropped 20% read `healthy`.

**Cause.** The successor comes only with the solver's next answer. A first fix read `unknown` until the watermark had passed the close, but the close itself moves the watermark on by a microsecond.

**Fix.** The rule allows for that step. **Test.** `TestACloseIsNoAllClearUntilTheSolverHasHeardOfIt`. **Cost.** Any close reads `unknown` until the next answer.
