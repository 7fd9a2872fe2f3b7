# A gate for names, in shadow

**Problem.** Every run at full size names [3 to 5 healthy places](false-blame-at-full-size.md). A claim is chosen and convicted on the same counts, at every look, against a falling threshold.
A review proposed one gate in place of nine vetoes: freeze the links, trace and probe afresh, and publish at 7 nats between flows across them and controls.

**Result.** That form does little: it holds back 4 of 18 false names, and 23% of the true ones. Only 2 of the 18 failed for lack of fresh harm. The flows of the rest suffer again, and the claim puts that in the wrong place.
The best form holds back 11 of 18, and 11% of true names. The others wait 2 to 3 s. **No form ends false names, so the gate is not switched on.** Its cheapest part, which asks a claim's holes again, [should be](#the-next-step).

## What was built

`solve/gate` is the test. `lab/shadow` wraps a solver, opens a test for each new list of links that this publishes, and holds nothing back. The solver has no hook, and no server runs it.

```sh
hopscope lab bench --loop --gate --faults 30 --gap 4 --hold 45 --runs 10
```

| a claim needs | which is |
| --- | --- |
| Harm: 7 nats | The flows across its very addresses suffer as much as it says. |
| Lead: 2 nats | It beats each other step on those flows, by flows that cross just one of the two, and by the replies of its first and last routers. |
| Holes: none in doubt | Each hidden hop has been asked and never answered, and follows no per-packet balancer. Each agent asks again every 1.25 s. |

A test orders up to about 2,500 probes a second, and more for a long list of links. It has 20 s.

## How it was measured

A throwaway recorder ran each test for all 20 s and saved its counts, so every form below is judged on the same probes. It also drew siblings and one-way flows. The solver was 7273763c's.
The orders grew meanwhile: the first 20 runs or so, with the known cases, did not probe a link's few flows harder, and about 45 asked holes only by one whole trace.
Each claim was scored as it was made, and a placed stretch as if it were a name. Causes are model-labelled, from the emulator's true paths.

| runs | what |
| --- | --- |
| 13 small, 2 medium | 30 or 40 faults of 3%, about 12 or 33 at once. Seeds 881000 to 881401. |
| 14 small | The same, with heavy, light, total, partial and bursty loss, routers and delay |
| 16 small | `egress=0.5,symmetric=0.5,tunnels=0.3,shared-limit=0.5` |
| 14 small | With 9 or 14 rules off, to get more false claims |
| 5 | Seed 552201, and four of an outside tester's scenarios. Only false claims were tested there, so the dice stood until the first. |

They made 2,284 claims, of which 18 names and 24 placed stretches were false. Several of those are versions of one verdict.
The 268 true claims whose fault ended within 15 s are left out below; the chosen form held back half of them.
Since 18 are few, 602 more were *planted*: a right link's neighbour, judged on the same probes.

## What each form holds back

| form | false names, of 18 | false placed, of 24 | planted | true names, of 1,106 | narrowings, of 535 | placed, of 333 | names' wait, p50; p90 s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| As proposed: 7 nats over pooled controls | 4 | 10 | 55% of 361 | 22.3% | 23.9% | 34% | 3.75; 12 |
| Harm 3.5 | 1 | 0 | 5% | 0.7% | 0.6% | 1% | 1.25; 3.5 |
| Harm 7 | 2 | 1 | 8% | 1.3% | 0.9% | 3% | 1.75; 5.5 |
| Harm 14 | 4 | 2 | 17% | 3.0% | 3.4% | 6% | 2.75; 7.75 |
| Harm 7, lead 2 | 8 | 6 | 90% | 8.1% | 9.7% | 25% | 2.25; 8 |
| Harm 7, holes | 6 | 17 | 8% | 4.2% | 2.1% | 17% | 1.75; 5.5 |
| with lead 0 | 6 | 20 | 50% | 5.9% | 3.0% | 25% | 1.75; 6 |
| with lead 1 | 10 | 20 | 84% | 8.4% | 7.3% | 29% | 2; 6.75 |
| **with lead 2** | **11** | **20** | **90%** | **10.7%** | **10.7%** | **34%** | **2.25; 8** |
| with lead 3.5 | 11 | 21 | 94% | 14.0% | 14.2% | 38% | 3; 9.75 |
| with lead 7 | 13 | 22 | 97% | 23.5% | 27.9% | 50% | 4.5; 14 |

**The form was chosen on the first 38 runs,** where it held back 9 of 11 false names. On the 26 later ones it held back **only 2 of 7**, and 11 of 13 false placed stretches. Its cost was about the same.
On the medium networks it held back 7 of 111 true names and narrowings, and no claim was false. Nothing ran at full size, or with orders that come late.

A narrowing that is held back costs little, since the segment stays named. In the first runs, two thirds of the true names and narrowings that were held back lacked a lead. In those that were read, the routers had few replies to give.
The solver names those on the rarity of other faults, which the gate does not count.

## The false claims that pass

| claim | truth | why it passes |
| --- | --- | --- |
| Tester's `quirky-701`: a name, and a placed stretch | One and two links before, in a tunnel | The first router gave no counts. The faulty link shows as several steps, with and without holes, and each alone is beaten. |
| 881705: a name, and a placed stretch | The link into its first router | That router answers from its links out. The true step has a hole and several near addresses. |
| 881802: a narrowing | A router in the silence after it | The same split, by the many addresses past the hole. |
| Tester's `delay-702`: a name in both directions | Two links further on | Its last router allows 100 replies a second, and lost about as many as the fault would. |
| 881710: a name | The link after it | That link also carries the other flows' replies, and the last router's. |
| 881803: a name | The parallel link, whose flow shows the same addresses | No probe tells them apart. |
| 881709: a name | A policer of 500 probes a second | The gate has no dose test, and its own probes add to the load. |
| 881708: a placed stretch of 11 links | The link after one of them | Two flows suffer, and the best of 11 links pays nothing for being picked. |
| 881205: a placed stretch | The way back, where routers hash alike | The gate has no test of direction. |

A later run of the command above, with `--faults 12 --family internet --runs 1 --seed 883000`, passed two more. Both were the wrong direction of a faulty link.

## What failed

Most of these were tried on the first 1,219 claims, 22 of them false.

- **Pooled controls.** A fault's neighbour suffers more than they do too. And many controls take the faulty link under another address, which holds true claims back.
- **Counting a rival's own harm against the claim.** It held back 3 more false claims, and 15% of true names for 9%. The cause is the same.
- **Fitting the fault's size afresh.** One sick agent then passed for a total loss on a tenth of the flows. The size is frozen too, and far heavier loss counts for nothing.
- **"Whatever lies one or two hops away" as a rival.** It is the cure for the first three rows above in principle. It held back 1 more false claim, and 25% of true names for 9%.
- **Direction, at 2 nats from listeners, one-way counts and siblings.** It held back 1 more, and 14% for 9%. It was left to the solver.
- **Passing any claim that 5 or 8 s had not refuted.** That saved 2 or 3 points of true names, and passed 3 or 4 more false claims.
- **Fresh traces** changed no false claim's fate through its counts, and cost nothing. They matter for the holes.
- **Round trips from a path younger than the delay.** They hold the delay, so a slow router seemed well and a false narrowing passed. Only older paths count now. For that row the recorder lacked `since`, and the true onset stood in.

## Which vetoes it makes needless

Eight runs had the nine off, with `rivals-left`, `runs-on`, `hops-agree`, `several` and `all-members`: 273 names and narrowings, none false. Six with mixed faults had only the nine off: 179, of which 5 were false, and the gate held back all 5.
With all rules on, 8 of 1,385 were false. The rules were not switched off one by one.

| veto | finding |
| --- | --- |
| `mapped` | Three of the 5 listed steps with holes that stand for no real way, which the holes held back. So they can replace its part on holes and fresh traces, but not that on parallel links. |
| `delay-retraced` | Not shown. Only 53 true claims were of delay. Both false ones were narrowings, which it does not guard, and the lead held them back. |
| `mayNotNarrow` | The lead held back 4 of the 5 false narrowings. All of them had passed it. |
| `lookalikes`, `just-moved`, `unsure-paths`, `lull`, `uneven-weak`, `uneven-slight` | They guard against luck and stale paths, as fresh harm does. No false name was put down to their absence, but these runs had few reroutes and no lost batches. Not shown. |
| `uneven-echo`, direction, dose, `all-members` | Stay. The gate passes the false claims that they are for. |

## The next step

1. **Switch on the holes, with harm at 7.** That holds back 6 of 18 false names and 17 of 24 false placed stretches, for 4% of names and 2 s. It needs no controls and no probes of routers, so about 500 probes a second.
   Keep one `gate.Test` in a trial, and save it with the trial. `view.name`, `view.narrow` and `view.enclose` open it when their links change, and write the finding only once it passes. `Solver.orders` and `takePanels` carry its orders and panels.
   A failed test must drop the claim's path from the choice, or the trial will offer it again. Its probes must go through `keepUnder`, and count as load. Recorded flows skip it.
2. **Ask a lead of 2 for narrowings alone.** A tenth of them stay segments.
3. Compare `lab bench --loop --without RULE` for the rules above, with reroutes, and delete those that gain nothing.
4. Ask no lead of a first name until it can treat one link's several steps as one rival. The solver's rungs do that.

## A plain cause: a side road into the same address

Seed 552201 names a link whose own flows lost 1 of 546 fresh probes. Every way into an address counts as one rival, and the claim takes the shortest.
The way that carried the harm had a hole, which costs 1.75. A side road had 4.8 nats by luck, of the panel's 100, which costs 0.33.

Passing over a way with under 7 nats, when one from another router has 14, mends that seed. On 14 fresh runs it changed the score of 5. Names went from 279 to 274 of 420, and false names stayed at 2.
None of the 5 gained, so that may be a cost and not luck. The mend waits as [a patch](tried/side-road.patch) until more runs tell. Harm at 7 holds that claim back too.
