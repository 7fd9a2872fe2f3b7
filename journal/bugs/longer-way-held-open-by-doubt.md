# A longer way back stayed open on flows that proved nothing

**Found by** a test of a rehash of unequal ways back, after a merge.

**How it showed.** After a rehash, the verdict said that too few probes had crossed the place, and stayed open.

**Cause.** A delay that may be the new usual ends if its flows are well, and also if they stay late while the gauges are quiet.
One vigil had five flows, of which some were late. That proved neither.

**Fix.** Such a vigil is given up once it has watched for 24 s with no answer, since either answer would end the verdict.

**Test.** That test became an expected failure in `TestKnownEndings`, when [the rule for rehashes was undone](rehash-named-as-a-way-back.md). `TestADelayThatMayBeUsualIsNotHeldOpenByFlowsThatProveNothing` now tests the rule by itself, and fails without it.
