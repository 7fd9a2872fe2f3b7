# Upgrades with faults open, and agents that restart too

Three nodes and six agents ran b632c0dd (3 runs) or a0bae613 (3), as processes on the emulator. Four links had faults: all of 30% of the flows lost, 10% loss, 30 ms, and all lost. The old programs opened three verdicts in each run.
The nodes stopped for 46 s. New nodes and new agents then started together, on the old spools, and the repair came 64 s later.

- Lists were equal, no batch was rejected, and all six audits passed.
- None of the 18 verdicts ended early, or changed its id. All cleared after the repair, 17 within 10 s.
- Four had a name, all on the link that lost some flows. **Each turned `undetermined` 5 s after the start, and was not named again.**
- Two of those passed through `refuted`, so the provider's report lacked them. No run restarted without upgrading, so the upgrade may not be the cause.

**Not fixed.** A lead for one of the two, from reading: `describe` gives `refuted` to a name that is being retested once `Returned` lapses, though no harm speaks against it.
Charging refuted names in the report was rejected, since it would charge wrong ones too.
