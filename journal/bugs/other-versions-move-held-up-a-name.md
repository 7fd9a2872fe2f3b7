# Steering IPv4 held up the name of the same link in IPv6

- **Found by** replaying the slow runs of `TestTheExampleControllerSteersAwayAndBack` with the solver's log. One had its IPv6 name after 23 s of the 30 allowed, and said `paths_unsure` for 11 s.
- **Cause.** The trial had suspected the agent for a moment, and so had drawn its flows of both versions. Back on the IPv6 link, it took the controller's move of the IPv4 flows for a reroute there. It then asked more of the dose test, and waited for its whole panel to be traced again.
- **Fix** (`inOtherVersion`). Flows of the other version of IP show no reroute of a link or router.
- **Test:** `TestAMoveOfOneVersionsFlowsDoesNotRerouteTheOthersLink`. A replay of that run's log has a name about 9 s sooner. The emulator cannot move one version alone, so there is no sweep of seeds.
- **Cost.** Where both versions are rerouted, each must show that by its own flows. Networks of one version are judged as before.
- **Left.** Flows of the same version that were drawn for an earlier suspect still count.
