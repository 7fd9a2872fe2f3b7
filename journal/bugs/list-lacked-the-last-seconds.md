# A whole list lacked the traffic of its last seconds

- **Found by** a tester (a model). A site moved onto a named link 3 s before the repair. The list had none of its 16 rows, and said `whole`.
- **Cause.** Surveys stopped when the verdict ended, up to 30 s after the last.
- **Fix.** The leader surveys the open version once more. It does not after a drain, since the traffic that clears the verdict was never hurt.
- **Test:** `TestAVerdictIsSurveyedOnceMoreAsItEnds`.
- **Cost.** One survey more for each verdict. Traffic that arrives between the repair and that survey is listed too.

## Second fix

The list said `whole` while that survey ran, and a leader that died just then never made it. Only the leader's memory knew that one was owed.

- **Fix.** The record says so, in `Pending`. An ended verdict's list is not whole until the leader clears that. A new leader takes the last open version from the history of changes and surveys it. If that comes late, the list stays not whole. A survey that followed a mark of lateness was also dropped, as it was made for the record before the mark.
- **Test:** `TestAnEndedVerdictsListIsWholeOnlyOnceItsLastSurveyIsIn`.
- **Cost.** One small log entry more for each verdict. `whole` is false for up to about a second after the end.
