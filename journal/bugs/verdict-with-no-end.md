# A verdict that nothing probed stayed for good, with a false reason

**Found by** an independent check of the verdicts, and for retired sites one of the operator's tools. Both were made by models.

**How it showed.** A dead link lost its name after 10.5 minutes. That verdict, and one whose targets were unlisted, said that the agents had stopped, and never ended. A retired site's verdict paged for good.

**Cause.** Agents retired dead flows after 10 minutes, even those that a trial was probing, and no new flow can be traced across a dead link.
The solver did not know which sites reported, so it took any lack of counts for silent agents, and waited for them.

**Fix.** An agent keeps a dead flow while orders name it. The solver is told which sites are silent and expected back, and gives the reason that is true.
A verdict that is out of sight for 10 minutes while its sites report goes, uncleared, and its page ends as `unconfirmed`. With all its sites retired, it goes after a minute, once their rates of probing have run down.

**Wrong guesses.** Dropping the incident was not enough: its finding was filed again under a new id. Shards do not report retired sites, so such a site is known as one that is no longer awaited and does not probe.

**Tests.** `TestADeadFlowIsKeptWhileOrdersNameIt`, `TestAVerdictThatNothingProbesGoesUncleared`, `TestTheVerdictOfRetiredSitesGoesUncleared`.

**Cost.** Two more reasons. Agents of earlier releases still retire the flows, so with them a dead link's verdict goes after about 20 minutes.
