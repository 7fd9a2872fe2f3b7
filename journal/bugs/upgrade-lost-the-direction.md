# An upgrade in which agents restart lost a name for good

**Found by** a tester, on real processes, from every release.

**How it showed.** A link was dead, or 30 ms slow, and named. The node stopped for 40 s, and the agents restarted meanwhile without their flows.
5 s after the new node began, the verdict read `retesting`, and still did 110 s later. The same outage with no upgrade kept the name.

**Cause.** A handover drops all trials. A kept trial never proves its direction again, but a new one must, and stood at `no_direction`:

- Past a dead link, the revived flows gave no hop counts. Siblings showed the way out plainly, but there was no second witness.
- Round a slow link, every flow was younger than the delay, so there were no pairs at all.

**Fix** (`inherited.go`). An inherited name that has one direction keeps it as `Outward`. A new trial must still place the harm on those links, at about the old size, and pass every objection.
It then needs only siblings or bracketing hop replies, and nothing that speaks for a way back. A clear or a refutation ends this. Names of c4e8eda, which asked for no second witness, get none of it.

| seeds named 79 s after the upgrade, of 20 | before | after |
| --- | --- | --- |
| dead | 0 | 20 |
| slow | 0 | 20 |

A fault that turned round, or moved to the next link, during the outage never got the old name: 10 seeds of each, dead and slow.

On real processes the name came back in 4 of 4 upgrades from b632c0dd, and 2 of 3 from a0bae613.

**Wrong turns.** With the direction alone, a dead link came back as a segment of three, whose last link was another network's and joined `asns`.
The rule that extends a claim was blamed first, but it was a remote rival that only hop probes remove. So the first claim is cut to the old name while no later hop is heard from.

**Cost.** For about 5 to 10 s the verdict is `undetermined`. A dead link's name widens to two links about 40 s later, as it does with no upgrade.
A direction that an earlier release got wrong with a second witness stands for as long as siblings agree with it and nothing else can be asked.

**Tests.** `test/accuracy/inherited_direction_test.go`.

**Left.**

- One of two real delays from a0bae613 stayed `retesting`. That run had no log of its trials, and the cause is not known.
- A name in both directions, or of c4e8eda, is still lost. It has no proved direction to pass on.
- [A link that drops some flows](../upgrades-with-agents-restarting.md) still reads `dead_end`. The likely cause, from reading: only its dead flows are revived, so all the old flows across it are dead, which `mayHaveGainedABranch` takes for a new dead branch.
  The old name was not trusted there, since it may be the healthy link beside such a branch.
- In two of the moved cases, the old verdict rightly cleared, but the new fault got none in 60 s: a dead way back, and a delay on the next link. Each began during the outage, before the agents made their flows.
