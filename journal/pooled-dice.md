# Judging tests by their rates

## Problem

One seed stood for a rate. A constant added to the seed of the draws flipped about 15 tests, so no change to probes or timing could pass.
Two of those flips were real faults that luck had hidden. A whole throw of the dice is dear:

| package | CPU-s a throw | throws of 636a9491 | misses | false blames | false all-clears | contradicted |
| --- | --- | --- | --- | --- | --- | --- |
| `internal/solve` | 650 | 3 | 4, 5, 5 | 0, 1, 0 | 0 | 2, 1, 1 |
| `internal/solve/scripts` | 560 | 3 | 4, 5, 2 | 0 | 0, 1, 0 | 0 |
| `test/accuracy` | 9,800 | 1 | 11 | 2 | 3 | 0 |
| `test/steering` | 500 | 2 | 1, 1 | 0 | 1, 0 | 0 |
| `test/planning` | 1,750 | 1 | 0 | 0 | 0 | 0 |

On the usual dice all of those are 0, since the seeds were kept for passing.

## Options

| option | cost | why not |
| --- | --- | --- |
| Every case on ten seeds | 130,000 CPU-s, or over an hour on 32 cores | Three seeds would still triple CI, and cannot tell a collapse from luck. |
| Only bound the total | None | A bug that breaks one case is lost among ten that miss by luck. |
| Play a miss again, and pass on any success | Small | It passes a case that fails 9 times in 10. |
| A list of accepted misses, and a fingerprint of the dice | None | It is as strict as before on a change that keeps the dice. But each that does not must rewrite the list, so branches could not be merged. Not built. |
| Wrap each case in a helper that takes the dice | As the next | It rewrites about 330 tests, and a failure in Go cannot be taken back. |
| **The test binary plays a miss again, and holds it to a floor; the total is bounded too** | Nothing on the usual dice; about five plays for each miss | Chosen. |

The dice are the agents' and the recorder's seed. That deals more again than the draws' seed does, the map included, so the floors also fit changes to planning. The product is not touched.

## The arithmetic

A case's further throws are compared with its floor's by Fisher's exact test, at 0.6% for misses and 2% for false blames and false all-clears.

| flaws in the floor's ten throws | 0 | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- | --- |
| misses that fail | 6 | 8 | 9 | 10 | 10 |
| false blames, or all-clears, that fail | 5 | 7 | 8 | 9 | 10 |

A lower floor is measured on 20 or 30 throws, which tell a collapse down to 7 passes in 30. One case needed 30.

This is the chance that a case fails its package, with the luck of its floor's own measurement. One pinned seed fails with the new rate itself.

| its true rate of misses | unchanged | unchanged, but never listed | rises to 50% | to 70% | to 90% | to 100% |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 0 | 0 | 19% | 59% | 90% | 100% |
| 10% | under 0.01% | under 0.01% | 8% | 33% | 79% | 100% |
| 30% | 0.05% | 1.4% | 1% | 10% | 53% | 100% |
| 50% | 0.1% | 19% | | 2% | 36% | 100% |
| 70% | 0.2% | 59% | | | 11% | 84% |

A false blame that rises from none is caught 31% of the time at 50%, and 67% at 70%.
**So a collapse is caught as surely as before, and a partial loss in one case less surely.** No test that forgives luck can match one that does not. The total makes up for it only where many cases suffer.

The total of first misses is compared with the floor's whole throws as two Poisson counts, at 1%. That overstates their spread, since a case misses at most once.
With one throw of `test/accuracy` the limits are wide: 27 misses, 12 false blames or 14 false all-clears fail. Ten throws at the same rates would give 21 misses, 7 false blames or 9 false all-clears.

**Failing by chance.** The listed cases and the totals should together fail a few harmless changes in a hundred. Two things fail more:

- A fragile case that no survey met. Of the 11 that the accuracy survey found, 6 passed all of ten other throws, and none missed more than 3. So there are probably few.
- A contradiction by the recount, which is held exact. 636a9491 has about one a throw in its scripts. The three that were found all show loss that comes and goes at over three times its mean. They are listed, but a change that deals all dice again may well meet a fourth. That is a real fault, to be mended or listed.

A survey uses other throws than the floors do, or the miss that got a case measured would lower its floor. The accuracy survey was started before that was seen, on throw 1, so its floors count throws 2 to 11.

## One floor was lowered

`TestClosedLoop` wanted 57 names of 88. The usual dice give 58, and throw 1 gives 54. A throw costs 1,100 CPU-s, so playing it again on most changes would add minutes to CI.
It now wants 53, on most dice. With a spread of about 3, which is a guess, a true mean of 50 fails about 3 times in 4. Each of its runs is now a case of its own, so a false blame costs only that run's plays.

## Checks

**The harmless change** passes both of the solver's packages. Five cases flipped in `internal/solve` and `scripts`: two misses, a false blame and two known bugs that hid. They took 21 more plays.
It was not run on the other three packages, for want of CPU.

**Planted bugs** were rules of the solver, switched off, in `internal/solve` without the tag `long`.

| rule | cases that flip on the usual dice | of which fail | the package |
| --- | --- | --- | --- |
| `direction` | 4 | 2 | fails |
| `dose` | 2 | 2 | fails |
| `hops-agree` | 1, a fragile script that then passed both further throws | 0 | passes, where one seed failed it |
| `lookalikes` | 0 | 0 | passes, as it did before |

The package's own tests plant each kind of flaw in one case, and run a real test binary that panics, skips and exits.

## What other dice showed of 636a9491

- `TestAnEgressAloneKeepsNarrowsAndClearsAName` misses on 20 throws of 30. It had passed by luck.
- `TestAdviceAgreesWithTheTruth/clos` calls an alternative clear that crosses the fault, on 1 throw of 10.
- `TestPastFalseBlame` on `silent-router` in `clos` blames falsely on 2 of 10.
- Three cases of `TestScripted` miss on about half. Their known bug, a name without a direction, hides about as often.

## Rates alone were too lax

[An independent check](checking-the-cheaper-cluster.md) planted three bugs that each failed one or two pinned cases, and passed by their rates. More throws would cost hours of CPU for each run.
So a new miss on the usual dice fails again, and the rates decide only whether it may be accepted by name. A change that keeps the dice meets the old gate. One that deals them again must pass by its rates, and shows each miss in its diff.
