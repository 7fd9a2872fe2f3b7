# A site and a prefix read healthy together, though nothing measured the pair

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** `verdicts --from SITE --to PREFIX` said "No open faults" for a site that never probes the prefix, and for one that probes it and gets no reply. `paths` said `unknown`. Adding `asn=` turned `at_risk` into `healthy`.

**Cause.** `Facts.Health` was one rule, but `verdicts`, `paths` and `links` each gathered its facts, and a fact that one left out read as well. `verdicts` checked each filter alone. Any site's reply stood for every site's. A verdict outside the AS that was asked for was dropped before anything asked whether the traffic might meet it.

**Fix.** Fixed. Every read turns its filters into an `api.Subject`. One question to the shards (`shard/exposure.go`) finds the flows that fit all filters together, and `View.judge` turns the answer into facts. `Sight`, `EachProbed`, `Survey.Watching` and `FreshFor` are gone. A prefix that a site tries in vain, and that has answered some site, makes both `partial`. One that has never answered anyone counts only when it is asked for, or no site of a large fleet would ever be green. Readers share rounds, as readers of links did, since a look-up's turn would have throttled `verdicts`. Holding a link to the 1% of loss that traffic is held to made 5% to 19% of calm links `lossy` on generated networks, by their hosts' own loss, so a place takes a fifth.

**Test.** `TestFiltersThatNothingMeasuresTogetherAreUnknown`, `TestOneSitesRepliesDoNotVouchForAnothersWay`, `TestLossThatNoVerdictExplainsShowsInEveryRead` and `TestAFaultOnAWayBackClearsNoLinkAndNoFilterHidesIt`. `TestNoQuestionIsHealthyUnlessItIsMeasuredAndUnhurt` holds every kind of question to the emulator's truth.

**Cost.** `verdicts?site=` now needs the shards, unless a verdict is open on the site. The first read of a subject waits for a round, up to about 250 ms. `verdicts` and `links` can say `lossy`, so a prefix is not green for up to two minutes after a repair, as in `paths`.
