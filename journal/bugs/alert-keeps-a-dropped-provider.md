# An alert kept a provider that its verdict had dropped

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** A link at the border of two networks proved to be wholly in one. The alert kept both in `asn`, so a silence on the other hid it, and nobody was paged.

**Cause.** An alert was replaced only if one network had gone and another had come.

**Fix.** Fixed. It is replaced if a labelled network is dropped, or one that was not suspected is added. The same mistake was next door: a warning stayed under a page that had since gone to another network. It is now filed again.

**Test.** `TestAnAlertsNetworksFollowItsVerdict` and `TestAFaultPagesOnceThePageOverItGoesToAnotherNetwork`. `TestLabelsHoldStillForAFaultsLife` and `TestAPageThatStartsUnnamedGetsItsNetwork` asserted that a dropped network keeps its label. They now narrow by dropping a bystander, which never had one.

**Cost.** One more notification, under the same key, when a claim narrows to one side of a border.
