# A probe port that is closed on one branch pages for good

**This bug is partly open. Found by** a tester on Linux routers, and on the emulator.

**How it showed.** One of four branches began to reset, reject or drop port 33434 alone. Real traffic was well, and the verdict did not end.

**Cause.** A firewall was gone round only if one of two rivals happened to take its branch. The test for a filter that drops is refuted by any fresh flow on another branch.

**Fix, for resets** (`agent/realport.go`). Fresh flows on port 443 are asked at the firewall and just past it, until one is seen to pass that very router.

**Test.** `TestAProbePortThatIsResetOnOneBranchGetsNoVerdict`. The tester's script got no verdict in 150 s, in one run.

**Still open.** At a `--rate` of 200, with 16 targets, challenges run out of time before they get that far. Rationed routers hide the branch.
A filter that drops or rejects is not challenged at all: `TestKnownAProbePortThatIsDroppedOnOneBranchKeepsItsVerdict`. Nothing was built for it. Counting losses on both ports would take about 60 pairs for each target behind every dead branch.
