# A link, AS or site read healthy on other sites' evidence

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** The only agent that crossed a link died or went blind, and `verdicts` and `links` said `healthy` for a minute, or for good. One imported line made a retired site healthy. A site with one dead agent and one blind one was healthy for a minute. An outside record broke the promise in 840 of 11,096 reads.

**Cause.** Those reads took the time of the evidence from the whole fleet, and asked of the link only whether it was probed within 60 s. `blindSites` took an agent that had been silent for up to 60 s for one that measures.

**Fix.** Fixed, by the one gatherer of facts in [unmeasured-pair-reads-healthy.md](unmeasured-pair-reads-healthy.md). The time is that of the agents whose flows cross the subject, leaving out the blind, and imports beside a fleet. Each link of an AS or subnet needs a witness of its own. A kept answer is dropped when the list of silent sites changes. An agent that has been silent for 10 s no longer hides its site's blindness. A verdict that is closed by hand makes its subject `unknown` until the solver has heard of it. `unconfirmed` was tried first, and the outside record refused it, since that promises an open verdict.

**Test.** `TestALinkIsOnlyAsFreshAsItsOwnWitnesses`, `TestABlindAgentVouchesForNoLinkThoughADeadOneSharesItsSite`, `TestAnImportMakesNoSiteHealthyBesideAFleet` and `TestACloseIsNoAllClearUntilTheSolverHasHeardOfIt`.

**Cost.** A link that only a blind site crosses is refused as `stale`. A link's loss is read from about 32 of its flows in each shard, to bound the work.
