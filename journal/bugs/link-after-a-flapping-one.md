# The links after a flapping one were named

**How it showed.** It had been seen once on the wall clock. It takes few probes, three links in series, and outages that end inside a slot: then 7 seeds of 20 named a healthy link, at b632c0dd too.

**Cause.** A slot counted as harm if a third of the mean loss fell in it. A trial often asks a new router just as a 3 s outage ends. Its 25 replies came back, and cleared every link before it by 22 nats.

**Fix** (way 1; `solve/slots.go`, rule `whole-slots`). Hop probes and controls count only in slots where the flows that suffer lost about as much as at their worst.

| outages | false runs before | after |
| --- | --- | --- |
| 3 s in 15 | 7 of 20 | 0 of 24 |
| 2 s in 10 | 4 of 20 | 0 of 24 |

**Test.** `TestTheLinksAfterAFlappingOneAreNotNamed`.

**Wrong guess.** The first version went by the whole panel. Where half of a link's flows are dead, its loss follows the turns that they get, so most controls were set aside. That link was named in 5 runs of 20; it now is in 24 of 24.
The first version also named about a seventh fewer outages of 1 s or less. That was not measured again.

## Two more at dead ends

Both showed once trials had become quicker.

| what happened | fix | runs |
| --- | --- | --- |
| Flows moved onto a dead branch, and their old links were named 1.3 s into the trial, before any trace had stopped short. | Harm that kills some flows gets no name in a trial's first 5 s, and waits up to 10 s for three traces. | 11 false of 16, then 0 of 24. Waiting only for traces left 1 of 16. |
| The echo of a link that is dead both ways got a verdict as a dead end. | Flows that kept their ways, and stop at or past that link's far router, are no dead end. | The script "a link that keeps going down". Asking that the echo come in bursts did not help: its trial sees one spell. |
