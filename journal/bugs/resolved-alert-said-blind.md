# A resolved alert still said that Hopscope was blind

Found by an independent tester of the operator's tools.

**How it showed.** Resolved `HopscopeBlind` and `HopscopeNoQuorum` alerts had the summary that they fired with.

**Cause.** The summary of the end was used only by a node that had not seen the alert fire.

**Fix.** Every end takes it, also that of `HopscopeSitesBehind`.

**Test.** `TestAnEndedConditionSaysThatItIsOver`.

**Cost and limits.** None.
