# A whole list lacked a site whose evidence came after the last survey

- **Found by** the last outside record. A verdict was closed by hand at 195 s, and one site's losses from 185 s were acknowledged at 221 s.
- **Cause.** A survey sees the paths of its own moment. Nothing asked whether all evidence of the verdict's time was in, and nothing looked again.
- **Fix.** A list is not whole while a site owes evidence of its time. At each cut the state notes which lists late evidence may have outdated, and those are not whole until the leader has reviewed them.
  A review asks the shards which flows crossed the place during the fault, by their earlier paths. New rows are added, and the list then stays not whole, since the prefixes behind a past route's last router are not inferred.
- **The same mistake elsewhere.** A backlog can show an open verdict a route that came and went, so those are reviewed too. Searches of the history cleared a site by a list whose last survey never came; they now use the same rule.
- **Two bugs in the first fix,** found by a reader (a model). A review took all links of a segment, since after the repair no probe tells which had suffered; the record now keeps those that were surveyed (`TestAReviewTakesOnlyTheLinksOfASegmentThatGaveRows`). And old evidence made every later list owe a review; it must now reach to within 15 minutes of the onset.
- **Three more,** found by a tester (a model) on real processes.
  - A cut-off site whose late traces had a hole at the fault stayed off a whole list: a review took only paths with the very link. It now also takes those that pass both ends of a branch across it, by a survey's rule. The site's 8 rows are then listed.
    At first that took every flow, and so added rows with no late evidence, when aliases came after the survey. It now leaves out flows that were there before the onset and never moved.
  - A review listed traffic that crossed only between two spells. It now leaves out a path that lay wholly between them, and was left 10 s or more before the next, whose start can be dated late.
  - A list that had ended under an earlier release ignored late evidence. The first entry of the new version now notes those ends from the history. Such a list is then not whole while a site has been silent since.
  - The tests are new cases of `TestEvidenceThatComesAfterTheLastSurveyGetsItsRows`, and `TestAListThatEndedBeforeAnUpgradeOwesAReviewToo`. A review now costs two questions to the shards.
- **Not taken.** A plain second survey lists traffic that came after the repair, and misses a route that came and went. To mark every list that late evidence touches would leave none whole in a large fleet.
- **A lead that is dismissed.** A list stays pending if its verdict leaves the answer before any leader has made the last survey. Such a survey would be late, so the list is rightly not whole either way.
- **Tests:** `TestEvidenceThatComesAfterTheLastSurveyGetsItsRows`, `TestAListIsNotWholeWhileASiteOwesEvidenceOfItsTime` and `TestOnlyEvidenceOfAVerdictsTimeMakesItsListOweAReview`.
- **On real processes,** a site was cut off, crossed the named link for 6 s, and came back 25 s after a close by hand. Before, the list stayed whole with 32 rows. Now it is not whole from the close, and has 36 rows 4 s after the return. If the site never crosses, it is whole again then.
- **Cost.** While a site is silent and not retired, no list of that time is whole. After a close by hand, `whole` takes about 5 s, where it took 1. Each review is a question to the shards and a log entry; its cost at 3,000 agents was not measured.
- **Left.** A chunk of an import says only its sites' newest times, and none over 15 minutes old, so older files start no review. Nor do verdicts on hosts get any. A review misses a flow beside the fault that began before the onset, while its agent was cut off, and never moved. Evidence that came late before an upgrade starts no review.
  A list does not know of one cut-off agent at a site that reports, until its backlog comes (`TestKnownAListIsWholeWhileOneOfASitesAgentsIsCutOff`). On real processes it said `whole` and lacked 8 rows until then. No fix was tried: cuts would have to list lagging agents, and one that is gone for good would leave no list whole.
  An open verdict's list says `whole` until its review, up to one survey's period later.
