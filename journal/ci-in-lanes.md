# CI in lanes

**Problem.** CI took 35 minutes on 32 cores. The packages that check promised times ran one after another, and mostly waited, while those in virtual time needed every core and ran last.

**Decision.** Each timed package gets a lane of cores by `taskset`. Virtual time, the linter and the fuzzers run on all cores in the idle scheduling class, so they yield at once to a lane. Every stage has a timer, and one that fails stops no other.

| stage, in a run that shared the machine | seconds | CPU-s |
| --- | --- | --- |
| faults, on 12 cores | 403 | 1,701 |
| oncall, on 6 | 403 | 1,011 |
| server, then realinput, on 6 | 217; 124 | 359; 153 |
| `go test ./...`, then the race detector, on 4 | 163; 208 | 571; 397 |
| linuxrouters, on 4 | 248 | 579 |
| virtual time | | over 10,000 |

## What failed

- **Four cores for the Linux routers.** Their mean load is under three, but about 35 labs start at once. The agents stalled, and rightly reported that they were blind. On 8 cores and on 32 all passed, so they now follow the fault tests on 16.
- **Twelve cores for the fault tests.** One planted bug went uncaught: every node came back from the power loss as blank and refused to serve, so no loss was seen. Run by itself it was caught 3 times of 3, here and at a0bae613. It came back on 16 cores, and a busy machine makes it likelier. Two guesses at the cause were wrong: syncing the record of a node's joining hid the loss in 17 runs of 17, and saving no checkpoints left 4 stalls in 10. The cause is not known. The test now goes on past a run that only stalls, as the ledger's planted bugs do, and still demands the lost batch.
- **One lane of four cores for all of `test/server`.** A refusal that is due in 2 s came after 2.02, while about thirty clusters started beside it. That test now runs after the rest, with the lane to itself.
- **`nice` between terminals.** With autogroups it ranks only within one session, so a run beside other people's work says little. The lanes share a session, where the idle class works.

The floor is the sum of CPU: about 16,000 CPU-s, or over 8 minutes. `test/accuracy` is more than half of it.
With the present lanes, a whole run took 888 s. `test/accuracy` took 849 of them, and for its last two minutes used under two cores, so its longest tests should start first.
