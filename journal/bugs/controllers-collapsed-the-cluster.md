# Controllers collapsed the cluster

**Found by** a run at full size.

**How it showed.** 195 controllers took it from 1.8M results/s to 0.3M, for as long as they ran.

**Cause.** Each read asked all 16 shards, and each question that overflowed the pool or was called off cost a TLS handshake. Clients' time-outs then added their own.

**Fix.** See [overload adds no work](../overload-adds-no-work.md).

**Tests.** `TestQuestionsThatAreCalledOffStopAndCostNoHandshake`, `TestHandshakesPastTheirPaceFailButNotThoseOfNodes`, `TestATimeOutKeepsItsConnection`, `TestANodeThatIsPassedOverKeepsItsConnection`, `TestSecondAttemptsInVainMakeAClientPatient` and `TestControllersCauseFewerLooksWhenTheyAreCostlyOrCutsAreSlow`.

**Cost.** With many controllers, a reading is up to 2 s older. A client that has lately passed over slow nodes in vain takes 4 s to leave a silent one.
