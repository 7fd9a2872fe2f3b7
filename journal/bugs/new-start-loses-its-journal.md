# A new start's first probes stayed on the old path

**Found by** running `TestAnAgentsProbesCountWhereTheyWentInAnyOrder` on 2,000 seeds. One failed.

**How it showed.** An agent restarted in an outage, and its flow moved. Four probes from after the outage counted on the old branch.

**Cause.** A flow keeps its results' times while batches are missing. Only its leading start was asked, and the new one did not lead yet.

**Fix.** Newer starts are asked too.

**Test.** `TestAStartThatDoesNotLeadYetMayLackTraces`.
