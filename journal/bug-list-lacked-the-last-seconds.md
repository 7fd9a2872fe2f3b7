# A whole list lacked the traffic of its last seconds

- **Found by** a tester (a model). A site moved onto a named link 3 s before the repair. The list had none of its 16 rows, and said `whole`.
- **Cause.** Surveys stopped when the verdict ended, up to 30 s after the last.
- **Fix.** The leader surveys the open version once more. It does not after a drain, since the traffic that clears the verdict was never hurt.
- **Test:** `TestAVerdictIsSurveyedOnceMoreAsItEnds`.
- **Cost.** One survey more for each verdict. Traffic that arrives between the repair and that survey is listed too.
- **Left.** The list says `whole` while that survey runs. A leader that dies just then never makes it.
