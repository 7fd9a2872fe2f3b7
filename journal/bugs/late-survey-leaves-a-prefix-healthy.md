# A prefix across a named link read healthy after one slow survey

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** After workers were paused for a second at a time, a route moved a prefix onto a named link. `verdicts` said `healthy` for 45 s, and the list of what the incident hurt stayed `whole` without it.

**Cause.** The next survey waited 200 times as long as the last had taken on the wall clock, which was mostly waiting. Nothing marked a late list, and `verdicts` went by the list alone.

**Fix.** Fixed. The wait goes by the list's size: 10 s, and at most 30. The leader marks a list as not whole once its survey is 15 s overdue, and such a list clears no site. `verdicts` also sees at once that a prefix's own flows cross the fault. A time of survey in the record was not taken, since it would add a log entry for every survey that finds nothing.

**Test.** `TestAListThatIsSurveyedLateIsNotWholeAndClearsNobody` and `TestAPrefixThatMovesOntoAFaultShowsItBeforeTheNextSurvey`. `TestNewPlacesAreSurveyedFirstAndWideOnesSeldom` asserted the wait by wall clock, and now goes by size.

**Cost.** The widest incidents are surveyed every 30 s, not every few minutes.
