# Loss soon after an agent replaced its flows got no verdict

**Found by** an independent check (model-run), as an unexplained miss after [a host was renumbered](host-renumbered.md). In virtual time a plain restart shows it too.

**How it showed.** A site's only agent is renumbered or restarts, and 2 or 8 s later its uplink loses 30%. In 19 of 48 runs nothing opened in the 70 s that followed.

**Cause.** A place counted as having been well only if one of the trial's flows was 10 s older than the loss. With none, heavy loss was taken for a limit that the new flows' traces had filled.

**Fix.** The place's gauges outlast its flows, so 20 s of calm there counts too (`longWell`). 47 of the 48 then opened, nearly all within 20 s. With one agent at 100 probes a second, most stay `undetermined`.

**The opposite case.** 120 runs put a policer on a link and then restarted or renumbered agents. One was named both with and without the fix, from before that second, and no other.

**Test.** `TestLossSoonAfterAnAgentReplacesItsFlowsIsShown`.

**Left.** The one run, where the loss came 2 s after a restart. Its cause was not sought.
