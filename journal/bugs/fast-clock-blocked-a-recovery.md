# One fast clock blocked `cluster recover`

**Found by** a tester. [The guard against expired credentials](expired-credentials.md) had caused it.

**How it showed.** One of two survivors came back years ahead. A valid credential was refused at both.

**Cause.** Each clock had one vote on the credential, and two made a tie.

**Fix.** A node that can tell which clock is wrong goes by the time that the cluster would resume at. It can if it has kept time by its machine's uptime,
or if it has a log and the clocks are over 30 days apart: the earlier is then believed unless it is before the last cut.

**Tests.** `TestOneWrongClockNeitherBlocksNorAllowsARecovery`, `TestTheLikeliestTimeOfTwoClocksAfterAReboot`.

**Cost.** If one survivor's clock stood still through an outage of over 30 days, a credential that expired in that outage is obeyed. The cluster would serve it afterwards anyway.
