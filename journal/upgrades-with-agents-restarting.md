# Upgrades with faults open, and agents that restart too

Three nodes and six agents ran b632c0dd (3 runs) or a0bae613 (3), as processes on the emulator. Four links had faults: all of 30% of the flows lost, 10% loss, 30 ms, and all lost. The old programs opened three verdicts in each run.
The nodes stopped for 46 s. New nodes and new agents then started together, on the old spools, and the repair came 64 s later.

- Lists were equal, no batch was rejected, and all six audits passed.
- None of the 18 verdicts ended early, or changed its id. All cleared after the repair, 17 within 10 s.
- Four had a name, all on the link that lost some flows. **Each turned `undetermined` 5 s after the start, and was not named again.**
- Two of those passed through `refuted`, so the provider's report lacked them. No run restarted without upgrading, so the upgrade may not be the cause.

**Not fixed.** A lead for one of the two, from reading: `describe` gives `refuted` to a name that is being retested once `Returned` lapses, though no harm speaks against it.
Charging refuted names in the report was rejected, since it would charge wrong ones too.

## Again, with a control

Four more upgrades, two from each release, kept all 12 verdicts open under their ids until the repair, and passed their audits. Three had a name, and lost it again. One of those read `refuted`.
Two runs of this build, stopped in the same way, never named that link at all. So some of the old names are ones that today's rules do not give.

In virtual time, 17 of 20 seeds name such a link before the agents restart. It still has its name a minute later on 16 if the solver is kept, and on 9 if a new one inherits the verdict.
Seven of the other eight read `dead_end`. Why the new solver thinks that the flows may have left their paths was not traced. To trust the old name instead could name a healthy link beside a dead branch, so that was not tried.
Seed 8, with the solver kept, names the next link for 2 s. Both are expected failures in `test/accuracy/inherited_name_test.go`.
