# Changed tests, checked

The checker is a model that wrote neither the product nor these changes. It read each diff beside the code that the test covers.
[Earlier rulings](test-changes-judged.md) are not repeated.

## Changes since 0e4ff1c9

None was deleted, skipped, given another seed or made an expected failure. Tests that only gained cases are not listed.

| test | change | ruling |
| --- | --- | --- |
| `TestOnlyADayOrAnOperatorEndsAVerdictThatIsUnseen` | A close leaves one unlisted successor, where it left no pins. | The old demand was the bug: without witnesses, a closed fault never came back. But nothing then checked that the probes ever stop. **Restored** in `TestTheProbesOfAClosedVerdictStopAfterADayUnseen`. |
| `TestLabelsHoldStillForAFaultsLife`, `TestAPageThatStartsUnnamedGetsItsNetwork` | The claim narrows by a bystander, and not by a party. | As strict. They demanded that a dropped provider keep its label. The assertions are the same, and `TestAnAlertsNetworksFollowItsVerdict` has the old input. |
| `TestAStormPagesThreeTimesAndALaterFaultOnceMore` | The storm ends when its last fault expires, and not when that is unconfirmed. | Stricter: both steps are checked, and the old end was a page that stopped with no repair seen. |
| `TestNewPlacesAreSurveyedFirstAndWideOnesSeldom` | A wide place is known by its prefixes, and the last survey is 20 s old, not 60 s. | As strict. A small place must be due sooner. A wide one rests for less, which is the fix. |
| `TestTheVerdictOfRetiredSitesGoesUncleared`, `TestAVerdictGoesSoonAfterItsSitesAreRetired` | The cut now says that the sites are retired. | As strict: times and assertions are the same. Guessing it from silence was the bug, and the scripts of expiry have that input. |
| `TestABorderRouterIsKnownByWhatLiesBehindIt` | One border now carries a doubt. | Accepted, as a widening. The owners are the same, and the match is still exact. |
| `TestOnlyAFilterOnTheProbePortEndsPinnedFlows` | Siblings are ordered throughout. | A harder load, with the same assertion. |
| `TestAFaultOnASitesOnlyWayInKeepsItsShareOfTraffic` | The true share is computed, and has an upper bound too. | Stricter. |
| `TestADeadMemberKeepsItsVerdictWhenTargetsAreReplaced` | It gained cases, and its fault moved from 40 s to 30 s. | That gave the solver 10 s more before the targets change. **Restored** as one more case, which passes. |
| `TestEveryStartUnderANameGetsANewForbiddenListAtOnce` | A start that has had no plan now gets nothing, where it got the list. | **Less strict, and not restored.** The bare list ended every kept flow, so the old demand did harm. But such a start now hears of a new ban only with its first plan, and the test's name says more than it checks. |
| The browser's tests | Chromium's back-forward cache is off. | Same assertions. A page that comes back from that cache is no longer tried. |
| `TestPlantedBugsAreCaught` | Two planted bugs follow a renamed variable. | As strict. |
| `TestOtherFilesAreRefused`, `TestNewerFormatIsRefusedNotRepaired` | The version that is too new is one higher. | As strict: each is still the first above today's. |
| `TestReadsOfManyLinksNeitherWaitForLookUpsNorGetThrottled`, `TestAVerdictConcernsTheNetworksOfItsSuspectsAndItsPrefixes`, the on-call reader, `dropLarge` | They call new functions. | Same inputs and assertions. |

## Commits before b632c0dd

| commit | change | ruling |
| --- | --- | --- |
| 2867292d | Two replays of wrong names became expected failures. | An easing. Both are plain cases of `TestHealthyPlacesBesideAFault` again. |
| 08ce7463 | "A link that other probes clear" became an expected failure. | An easing. It passes today, so it is **restored** to `TestMendedClaims`. No fix is known for it, so that may be luck. |
| 99670532 | "A target with a limit that is switched off" became an expected failure. | An easing, **not restored**. The script is right and still misses, so the solver has lost something that a0bae613 had on this seed. |
| 40b63782 | "Heavy loss that sets in needs no hush" became an expected failure. | An easing. It is a plain script again. |
| 40b63782 | "A fault that moves to the next link" keeps its id, where it got a new one. | As strict: same place, same time, and a second id now fails. The same flows suffer with no pause. |
| b632c0dd | `TestPlantedBugsAreCaught` runs again, up to four times, after a run that only stalled. | A run with no finding still fails at once, so a blind checker cannot pass. But only the missing fsync was seen to stall, and all seven bugs got the retries. **Restored** for the other six. Why that one stalls is still not known. |
| 007cb932 | Beyond a gap, with no path restated, a repair must not clear, where it had to. | Accepted. A repair and a drain give the same evidence there, so the old demand forced the false all-clear that stood beside it as an expected failure. A repair must still clear once paths are restated. |
| 007cb932 | A verdict that nothing probes stays listed, where it went. | As strict: it is checked in every second, and for a minute longer. |
| 007cb932 | "Not cleared" became `Open()` in the helpers. | Stricter where a verdict must stay. Where none may be open, one that is closed or merged now passes, as one that had gone did. |
| 007cb932 | The tests of heirs, bequests, vigils and ids over a fork went with their code. | Not compared case by case. `TestEveryHistoryHasIDsOfItsOwn` and `TestARecordIsAllThatAVerdictNeeds` cover ids and handovers. |

`TestALongerWayBackStaysClosedByHand` demanded that `close` make a delay usual, which was the bug. Its replacement demands a verdict after the close, and none once routers show the way. A second reader found it as strict.
