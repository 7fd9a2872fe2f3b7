# A restore gave an empty cluster if the restored voter was slow

**Found by** an outside tester, at 7273763c.

**How it showed.** The restored voter took 4 s to open. `cluster recover` and `audit` exited 0, and the cluster had no verdicts or history.

**Cause.** The command gave each node its order at once, and any majority obeys one. The two empty voters founded a cluster, and the restored one then set the backup aside.

**Fix.** The command first calls a roll. It waits for any voter that says that it is opening, listed or not, and until the voters hear each other's logs.
A listed voter that is silent is given up after 10 s if another has a log. If none has, the command fails after a minute. It ends by saying how many results were kept.
The survivor can still stall after the roll. So in the core, empty voters do not go on without one that had a log and that the order named.

To fail whenever a listed voter is silent would be simpler, but 0.1.1294 and later promise success with lost voters in `--server`.
The nodes cannot apply the whole rule themselves: to them a voter that is opening looks like one that is lost. So `POST /v1/recover` alone has only the core's half.

**Tests.** `TestRecoverWaitsForTheVotersWithLogs`, `TestEmptyVotersDoNotRecoverWithoutASlowSurvivor`, and `TestARestoreLetsInEveryLawfulAgentAndNoOther` with each voter slow in turn.

**Cost.** 10 s more for a recovery that lists a lost voter, or that has only empty ones. Empty voters no longer give up a survivor whose disk hangs: the operator must stop it.
