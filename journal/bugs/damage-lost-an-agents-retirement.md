# Damage in a stray log lost an agent's retirement

- **Found by** the model that made salvage [repeat such retirements](salvage-listed-a-retired-agent.md), by reading. The agent was listed again.
- **Cause.** With its batches lost, the replay refused to retire an unknown agent, or took the cluster's copy of its last batch for a later report.
- **Fix.** The entry lists the agent's last batches, as a site's does, and the replay puts them back.
- **Test:** `TestAnAgentStaysRetiredThoughDamageTookItsBatchesFromAStrayLog`.
- **Cost.** One batch id in the entry for each start of the agent.
- **Left.** Damage to the retirement's own entry, or to its confirmation, still loses it.
