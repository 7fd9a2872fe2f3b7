# A verdict outlasts a firewall that drops the probe port and resets other TCP

**Found by** a tester (a model), on Linux routers, in 3 runs of 3. An earlier build has it too.

**How it showed.** A critical verdict opened, and turned `unprobed` after 34 s, while no real SYN arrived. It stayed open after the rule was removed, for the 70 to 130 s that were left.

**Cause, from reading** (`agent/filtered.go`). No wall is known, so the firewall's reset on port 443 counts as the host's answer. The probe port then seems filtered, and the pinned flows end.

**Tried.** No fix: it was found too late to test one.

**Test.** `TestAVerdictEndsWithAFirewallThatDropsTheProbePortAndResetsTheRest` showed it on 4 seeds of 5. If the probe port is reset like the others, all 5 clear.

**Since then** it has been [fixed](resets-passed-for-a-shorter-way-back.md), and that test passes.
