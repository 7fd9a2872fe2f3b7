# Four quick moves hid a flow's hops for good

**Found by** the project, and kept as a known issue.

**Cause.** The hops came back only after eight more traces, and an agent reports none while its flow stays put.

**Fix.** A live flow that has had no word of a move for a minute is believed again. Its agent is asked to restate its paths.

**Test.** `TestALiveFlowThatComesToRestIsPlacedAgain`: 200 of 200 seeds failed before, and none after.

**Cost.** One restatement by that agent.

**Not chosen.** Never guessing for a live agent. It tests a fork only once, so one that later sprays packets would get probes on links that they did not cross.
While the moves go on the traces fit both stories, and unplaced is the count that is true of both. That lasts until up to two minutes after the last move.
