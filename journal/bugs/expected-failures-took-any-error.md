# An expected failure accepted any error

**Found by** a model's review of the tests.

**Cause.** `knownbug.Shows` and `MayShow` asked only whether there was an error. A day that was kept for a stuck verdict could blame a healthy link and pass.
So could a replay that crashed, and a script whose one known miss was joined by others.

**Fix.** Both take a pattern, and every problem in the error must begin with a match. A script gives its own on a `shows` line, and each generated day has one kind of failure.
`TestTrialsOnRealisticNetworks` allowed false blame in one run of 24, and now allows none.

**Test.** `TestOnlyTheKnownErrorIsExpected`.

**Wrong guess.** A missed name seemed to be one problem. On other seeds it also leaves a verdict that no line wants, so those patterns allow `v-1`.

**Cost.** A change to the probes can move another known bug onto a pinned day. That now fails.

**Left.**
- Four networks of `TestHabitsOnLinux` still allow false blame, which is their known bug. Three of them no longer allow a fault with no verdict. In 4 runs of each on a busy machine there was no false blame, and the policer twice dropped too many probes.
- Written days all fail with "the verdicts are not as wanted", so their patterns can hold only the time and a part of the story.

## Cases that no longer show their bugs

In one run of the virtual-time suite at 28a13b82. They guard against other errors, but prove nothing about their own bug, and each needs a case that does.

| test | cases |
| --- | --- |
| `TestKnownGeneratedDays` | 9 of 16: 500059, 700000, 700019, 700043, 700051, 700096, 700113, 700115, 970170 |
| `TestDaysThatEndWrongly` | 4 of 6: 1060, 1074, 9134, 12008 |
| `TestKnownClaims` | A hole hides a limited router. A link that other probes clear, which is now a plain test. |
| `TestScripts` | A way back, where a flow and its reply hash alike. A link into a silent router with many ways out has one id. A repair is not hidden by a later fault on the same flows. A lone agent loses under half of its probes. |
| `TestAdviceAgreesWithTheTruth` | The advice on `internet` and `mesh`, and the rows on `mesh` and `scatter` |
| `TestTrialsOnRealisticNetworks` | The floor |

And the whole of these:

- `TestADrainedBranchIsNotNamedAfterTwoMovesInACut`
- `TestATargetThatDiedUnderALongOutageIsFoundAsItsVerdictEnds`
- `TestAdviceOnRealVerdictsAgreesWithTheTruth`
- `TestKnownAFaultNextToARepairedLinkReopensItsVerdict`
- `TestKnownAFaultWhoseStartIsUnknownIsChargedUnderHalfItsTime`
- `TestKnownAHiddenPolicerThatTipsOverInOneStepGetsAVerdict`
- `TestKnownASecondFaultBesideBurstsHasNoVerdictIn40Seconds`
- `TestKnownASecondFaultBesideBurstsIsDatedFromTheirEcho`
- `TestKnownAllClear`
- `TestKnownHeavyLossThatHalvesLosesItsName`
- `TestKnownLossJustAfterARestartHasNoVerdict`
- `TestKnownOneBranchOfAWayBackStaysUndetermined`
- `TestKnownOneOfTwoTransitLinksIntoOneAddressLacksItsName`

Day 970170 showed nothing when its pattern was written. Later changes to the agent and the solver brought its stuck verdict back, under a second id. Its pattern now allows that known bug too. Nobody else has checked this, and the change that brought it back was not sought.
