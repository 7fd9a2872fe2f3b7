# A verdict outlasts a branch's firewall that opens all but the probe port

**Open. Found by** a tester (a model), on Linux routers, in 3 runs of 3. An earlier build also kept a verdict open.

**How it showed.** One of four branches reset all TCP, and its link was named. Then it reset only the probe port, and all real SYNs passed.
The name stayed for 75 s or more. The verdict then turned `retesting`, and was still open and critical after 170 s.

**Cause, a guess.** Dead or pinned flows to the probe port are not moved, so they go on losing. The same rule with no fault before it opens nothing.

**Tried.** No fix: it was found too late to test one.

**Test.** `TestKnownAVerdictOutlastsABranchsFirewallThatKeepsOnlyTheProbePortShut` shows it on 3 seeds of 5. If the whole rule is removed, all 5 clear.
