# The wait for another burst cost a verdict its name, or its end

The [longer wait](pause-taken-for-a-repair.md) after loss in bursts brought two regressions. An independent check (model-run) found them.

- A repaired flapping link lost its name, and its end was 28 s late. The rest of the wait was left to a vigil, which starts with no counts.
  Now the trial waits itself, and keeps the date that its counts first gave. Without that date the end was still up to 18 s late, since counts last 30 s. The test is `TestARepairedFlappingLinkKeepsItsNameAndItsEnd`.
- Such a link never cleared if it was drained during the wait. The wait did not run while the verdict's reason said that it was out of sight, and only the end of the wait changed that reason.
  Now the reason changes once the vigil sees flows again. The test is a row of `TestNoVerdictEndsBeforeItsFault`.

The same check showed that loss which narrows to a tenth of a link's flows can still be `cleared` while it lasts. That is not mended.
