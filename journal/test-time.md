# Where `go test ./...` spent its time

**Problem.** From a cold cache on two cores it took 9 min 16 s on a busy machine, against a limit of 10. The guess was slow tests.

`-toolexec` and `-exec`, each with a wrapper that logs CPU time, showed that the compiler took more than the tests did. A package of 700 lines took 4 s, and three
quarters of its object code was `bart`'s. Go compiles a generic type's methods in every package that can reach the type, and `shard.Lists` had two of bart's tables as private fields.
So each package above the shards compiled them again, and once more for its tests.

| option | outcome |
| --- | --- |
| Hold the tables in fields of an interface type (`base/prefixes`) | **Chosen.** Four declarations changed, and a history in virtual time stayed the same. No look-up is on a hot path. |
| Move the two slowest tests of `lab/bench` under the `long` tag | **Chosen.** They run unchanged in `test/accuracy`. |
| Move `TestPromisesOnLoopback` too (45 CPU-s) | No: it is the one check of the promises that needs no root. |
| Drop `gopacket` (20 CPU-s to compile) | No: it is the independent check of our packets. |

| one run of each, with `taskset` on two cores of a shared machine | before | after |
| --- | --- | --- |
| compiling, CPU-s | 389 | 247 |
| tests, CPU-s | 345 | 271 |
| in all, with linking and vet, CPU-s | 844 | 628 |
| wall clock | 7 min 36 s | 5 min 59 s |

## It grew past the limit again

From a clean clone on two cores it took 12 min 50 s. The machine's other 30 cores were all busy, so every figure here is high.

`go test` runs two packages at a time there, and each runs two tests at a time. `serve/server` held one of the two places for 300 s and used 74 CPU-s, and `ledger` for 107 s and 12 CPU-s. Their tests wait for elections and timers.

| change | gains, by itself |
| --- | --- |
| Those two packages run four tests at a time, as they do in CI | From 300 to 164 s, and from 107 to 57 s |
| One script of each file in `solve`, in place of two | From 128 to 84 s |
| Two tests of `solve/scripts` need the tag `long` | From 143 to 79 s |
| All of `solve/scripts` does | Those 79 s |

The first three together took it to 11 min 13 s. CI runs every script as before. `agent` is now the slowest package that computes, and no test has over 7 of its 126 s.
