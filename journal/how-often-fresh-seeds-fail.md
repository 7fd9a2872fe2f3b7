# How often CI's fresh seeds fail

**Problem.** Some wall-clock tests draw a new network in each run, and allow no miss. A few passes say nothing of a rate of 1%, so each network was played in virtual time on many seeds.
It must be the same network: `linux-defaults` failed four times as often [once its routers shared a hash](bugs/names-on-rations-were-late.md), as they do on one kernel.

| network | played by | seeds | failed | slowest name, of the limit |
| --- | --- | --- | --- | --- |
| `linux-defaults`, before its fix | `TestHabitsOnLinux` | 300 | 6 | 50 s of 30 |
| `linux-defaults`, after | The same | 1,000 | 1 | 40 s of 30 |
| `asker-limits` | The same | 150 | 0 | 11 s of 30 |
| `ping-only` | The same | 750 | 1 | 44 s of 60, and one with none |
| `firewall-resets`, `prohibited`, `listeners`, `egress-replies` | The same | 150 each | 0 | 15 s of 60 |
| The demo | `test/oncall`, `test/faults` | 300 | 0 | 18 s of 90 |
| Drones on `tiny`, at 5,000 results/s for 110 s | `test/faults` | 300 | 1 false blame | |
| Drones on `small`, at 20,000 results/s for 200 s | `test/faults` | 200 | 2 false blames | |

The drones' runs had the fault tests' link faults, and no failing nodes. CI plays two networks on `tiny` and four on `small`, some of them shorter.
**So false blame in `test/faults` is now the likeliest failure, at a few runs in 100.** Three events give only the order of that rate. All the other rows come to under 1 in 100.

## What is not mended

Each of the first two needs a change that deals every test's dice.

- **A host that limits its replies was named as a `destination`**, on `tiny` seed 276 and `small` seed 86. They allow 50 and 10 replies a second. The trial's own probes lost 88% and 98%, and its test of the dose passed within 2 s.
  A guess is that a limit which is overrun many times loses nearly everything at both doses. Drones take their turns at a limit a batch at a time, which may add to that.
- **A true segment of two links was cut down to the wrong one**, on `small` seed 107. It was not traced.
- **`ping-only` can have nothing to find.** Its 48 pairs of addresses each take one of eight branches, so all miss the faulty one 1 time in 600. That fits the seed with no name, in which no trial opened.

Real agents on the fault tests' `tiny` networks blamed falsely in 2 runs of 80, on seeds 25 and 55. CI does not play those.

[A later sweep](wrong-verdicts-on-fresh-networks.md) is in the repository, and also counts false all-clears.

## On the wall clock

Each stage was also run on fewer cores than CI gives it, over other work at idle priority.

| stage | cores, of CI's | passed |
| --- | --- | --- |
| `server`, less the test that runs alone | 3 of 4 | 3 of 3 |
| `realinput`, `headline` | 3 of 4 | 2 of 2 each |
| `oncall` | 5 of 8 | 1 of 1 |
| `faults` | 5 of 16 | 1 of 1 |
| `linuxrouters`, less its tests in virtual time | 5 of 16 | 1 of 2 |

In the failure, one read of `TestASiteWhoseGatewayDiesDoesNotLookWell` was refused as `no_quorum`. The node of the case beside it logged that it stood still for 1.9 s, and a read waits 1.25 s. That is a shortage of cores, so nothing was changed.

## Margins find more than failures do

A test that fails 1 run in 100 seldom fails in an hour of loops. Reading how near each wait came to its limit, in 50 copies at once, found two bugs in the product:
[`steer` leaving traffic on a dead way](bugs/steer-left-traffic-on-a-dead-way.md), and [a voter leaving its leader for a full one](bugs/leader-left-for-a-full-voter.md).
The fault tests keep logs only on a violation, so build them with a lower limit to see why a wait was long.

These are still near their limits.

| wait | runs | took | limit | why |
| --- | --- | --- | --- | --- |
| A new hole for large packets is named, on Linux routers | 200 copies, and 6 in whole runs of the stage | 2 to 5 s, but 7 to 16 s in about 1 of 8. **One had no name.** | 30 s | In most slow runs that were logged, the tested flows had lost a fifth of their probes before the onset, probably those to a host that had long refused large packets. The dose test then takes the link for one that has been full. The failure left no log of the solver's. A fix would deal the dice. |
| The watermark moves, in every quick fault, with six clusters on 12 busy cores | 228 rounds | At most 4.2 s, and over 3 s in two | 5 s | Shards were being rebuilt. CI gives each cluster more cores. |
| An acknowledgement, in the same rounds | | At most 1.4 s | 3 s | |

## The habits again, at 2fecf7d5

That build changed how trials pace routers, among other things. These ran in virtual time, from seed 1.

| network | seeds | failed | slowest name |
| --- | --- | --- | --- |
| `linux-defaults` | 407 | 2 | 28 s of 30 |
| `asker-limits` | 400 | 0 | 17 s of 30 |
| `firewall-resets` | 100 | 0 | 8 s of 60 |
| `listeners`, `egress-replies`, `ping-only` and `prohibited` together | About 350 | 0 | 17 s of 60, at most |

**Both failures are false all-clears, and are not mended.** On seeds 48 and 298 a rightly named segment cleared at 93 and 98 s, while its 3% loss went on. That is over 40 s after the name, and the test on Linux stops at 20 s.
The build before passes both seeds. Two different commits turn them, da408005 and 17bd2a0d. Whether the rate rose is not known.
