# `steer` withdrew a sound move while its egress replaced its flows

- **Found by** one failure of `TestSteerMovesALossyTransitsPrefixesAwayAndBack`, whose log was lost. We ran its first minute again and again, with every reading saved: 3 runs of 63 on Linux withdrew a prefix, and 1 of 207 in the emulator.
- **Cause.** In all four, the new egress's row for one IPv6 prefix went from over a hundred answered probes to nothing, and began again from one probe, 1 to 6 readings later. So its agent had ended all its flows to that target; we did not find why. No counts read as no answers. The traffic's own probes could stand in only for an egress whose older counts were still there.
- **Wrong guess.** That this was the only cause. Thirty more runs showed [a second](steer-took-luck-for-a-repair.md).
- **Fix.** They also stand in for an egress with no counts, for 30 s, while it still reaches other prefixes. They must take the new way, be answered, and lose no more than the old way did. A first try allowed 7 s, which the longest gap nearly used up.
- **Test:** `TestAMoveOutlastsItsEgressReplacingItsFlows`.
- **Cost.** A prefix that the egress has given up for good goes back after 30 s, and not at once. A black hole meanwhile still ends the move in 3 s, in the test's world.
