# Verdicts were cleared with no proof of repair

**Found by** independent checks, made by models, of the clients' record, the core, the clients and the operator's tools.

**How it showed.** After 32 s without the cluster or the agents, links that still dropped were `cleared`, or came back under new ids.
A verdict with no link was cleared, or vanished, when its agents died or its targets were unlisted. Its page resolved as repaired.

**Cause.** There were five ways to `cleared`, and three needed no probes. A finding faded by the clock, so a few clean probes after a gap ended it.
A worry ended when its gauges fell quiet, and gauges count the probes that they expect. An incident that nothing bore out was cleared by default.

**Fix.** Only `repair` says that a fault is over, and it counts only time in which probes came. An open incident that no trial holds gets a *vigil*:
a small trial that follows the flows that suffered, or others between the same ends, and asks `repair`. It names nothing and hides no alarm.

**Wrong guesses.**
- At first a vigil began only once the gauges were quiet. In 3 of 44 random days they stayed up for over a minute after the repair. It now begins 10 s after a trial last saw the harm.
- A worry that was taken for a limit on a guess still vanished when the agents died. The original script showed that, and the first tests did not.
- Behind a per-packet balancer a fifth of the replies are always late, so no vigil could clear such a delay. It now goes, uncleared, once the gauges accept it.

**Measured** on 44 random days with 6 agents, each with an outage of 20 to 120 s or a fault that eases. The scorer and `lab bench` now fail on a false all-clear.
Before: 14 false all-clears, and 6 verdicts still open 60 s after the repair. After, with the other changes to the solver of the same time: 2 and 1.
These days were also used to find the mistakes above, so they are no fresh sample.

**Later.** [Loss in bursts could still pass for a repair](pause-taken-for-a-repair.md), and a dead router could leave a verdict open for over a minute.

**Tests.** `TestOnlyProbesEndAVerdict`, and `TestDays` in `test/accuracy`, which takes `-days` and `-first-day`.

**Cost.** A vigil sends up to 360 probes a second while a repair may be about to show, and 60 while the harm goes on. Small fleets send a quarter of that.
Harm with no name clears at least 4 s after its last trial. After an outage a verdict is `undetermined` for a few seconds.
