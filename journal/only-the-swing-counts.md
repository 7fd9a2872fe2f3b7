# Only the swing or the onset shows a fault

This follows [the one test for a limit or a fault](limit-or-fault.md).

## The problem

Calm fleets still opened verdicts at policers. 90 cold starts of 48 agents, with 6% of links policed, had 7 verdicts of loss and 2 false names in their first 70 s. With 25% policed, 32 had 5 verdicts.
I read the look at which each passed the dose test, beside a count of what its policer was offered.

| cause | cases |
| --- | --- |
| A site's loss took no test if it was light, or if the site had been up for a few seconds. | 4 |
| Flows that had never worked lost everything, which the test's bound took for an outage. | 4 |
| A steady loss earned 10 nats by its steadiness, while the swing moved a tenth of the true load. | 3 |
| The hypothesis of bursts fitted any loss that wavered. | 1 |

A case can have two causes. The second row was mostly the emulator's doing: its policers served the nearest senders first. They drop evenly now, and the figures below are from after that.

## What changed

- Where the load is unsettled, one more limit is weighed: one whose unseen load is large and does not move. Steadiness says nothing against that one.
- There, a fault in bursts must make outages. A trial that has forgotten a surge is unsettled.
- A site skips the test only if its own flows had a calm of 10 s. At first any 30 probes would do, which a cold site's first seconds supplied. A gauge's calm speaks only for loss on all of its flows.
- The wait for new flows' first traces, and the extra 3.5 nats for heavy loss with no calm, went.

**Wrong guess.** My first steady limit drifted by 0.8% a slot. A property test showed that 30 s of 5% loss at one load still earned 13 nats against it.

## A policer that no swing can show

A fleet of 3,000 agents named a link between two silent routers. The first sent each packet by one of two links, and one was policed.
Loss then levels off under 50%, and the probes that get through go on growing with the load. Twenty traced steps hid the link, so each trial saw little of its load.
No count tells that from a fault once it is far over its rate. Its beginning does: there was no calm, or the loss crept up as our traces and trials answered it.

So if three quarters of the tested flows have a hole among the places that are still open, loss needs a calm before it. Heavy loss needs a long one, which ends in one step (`obscured`).
The price is that a true loss among silent routers gets no verdict if it is older than the fleet's probes, if traffic moves onto it, or if it is heavy and grew slowly.

At first any hole on the path counted. Nearly every path at Kestrel size has one, and both named faults of the class `already-bad` lost their names.

The same fleet named an open link whose policer a trial had tipped over, and which traces then held at up to three times its rate. So heavy loss short of an outage is always weighed against a steady unseen load.

Trials can also tip such a policer over within a second, which is one step. If trials were loading the place as the loss began, it is now `undetermined` at most.
An unplaced verdict no longer vouches for heavy loss on its flows, which is how most of these names had come.

| build, each on top of the last | runs on three sizes of that network | with a verdict | with a name |
| --- | --- | --- | --- |
| Only the swing counts | 3 | 3 | 2 |
| A calm, and no creep | 8 | 3 | 1 |
| A long calm, and no verdict without a proof | 11 | 2 | 2 |
| The flows' own calm, and one level since | 20 | 2 | 1 |
| No name under trials' load | 19 | 3 | 0 |

One of the last three passed the dose test at a link further on, so a name is not ruled out. The open link has no test: a written network of twelve agents did not show it.

A fleet-wide hush back to the load of the calm would decide such cases. It was not built: no order stops agents' own traces, which is why [the first hush](policers.md) failed.

## Two lossy hosts

Both false claims in the last 353 plain faults were on seed 75124, and no policer dropped a probe there. The only two hosts behind a link had always lost 5% and 6.5%.
Their router's replies suffered too, since the trial asked for more than its 100 a second. A claim whose flows go to up to four hosts now needs a calm, or siblings (`few-hosts`).

## Slight delays in calm

On a Kestrel network, 60 calm agents opened a verdict for 3 to 7 ms in 4 runs of 8, each on a few flows with nothing to show for their way out. Why their usual round trips were low was not traced.
Such a delay was already no news if it fitted no way out. That now holds until something speaks for the way out. A true delay under 8 ms with no evidence of direction gets no verdict.

## A slice of a link

On mesh 72021, a trial of ten flows swung about 120 probes a second and passed with 34% loss. Its suspect had no hole, so the test allowed for almost no other steady load.
The far router showed two addresses there, so the suspect was likely a slice of a policed link. Heavy loss at an unsettled place is now always allowed the largest unseen load. What that costs thin links was not measured.

## A host's burst

A host that answers 100 probes a second bore 120 for 3 s, from its burst, and then lost 12% at any load that followed. That fitted a fault's step. A host's probes from before its loss no longer count as doses.

## Results and costs

Later rows also hold other changes of the same day.

| cold starts with 25% of links policed | runs | verdicts | runs with a name |
| --- | --- | --- | --- |
| Before | 40 | 4 | 1 |
| Only the swing counts, on the same seeds | 40 | 0 | 0 |
| With `obscured`, on fresh seeds | 30 | 1 | 1 |
| The swing of other flows at the suspect may go round the limit; 30 fresh seeds and 4 that had failed | 34 | 0 | 0 |

| runs that end 40 s after the last onset | before | after |
| --- | --- | --- |
| 85 plain faults: named, within 15 s, median | 58, 55, 5.4 s | 57, 51, 5.8 s |
| 24 of eight other classes: named, within 15 s | 13, 8 | 10, 6 |

Faults beside a reroute took 5 to 21 s longer. One heavy fault behind a silent router and one in bursts lost their verdicts, and a parallel link its name.

**A mistake.** The stricter hypotheses at first counted for a limit too. True bursts were then capped as limits, and one verdict was closed while its fault lasted. They now only withhold the proof.

## Rules that went

No script failed without these four, and the last 34 cold starts ran without them. They were taken out together.

- Total loss needed a calm or flows that had moved. It was added earlier the same day, for the emulator's uneven policers.
- Bursts waited for three turns of the swing.
- Bursts with flows set aside needed siblings for their direction.
- A link to a single target was allowed little unseen load.
