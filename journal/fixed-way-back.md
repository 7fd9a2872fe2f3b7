# The fixed way back

## The problem

Siblings show direction only if a flow's way back is drawn apart from its way out. Where routers hash alike it is not, and a fitted pattern of hop replies was the only check.
On the three networks of `scenarios/routers` that have loss on a way back, 3 runs of 72 named a healthy link. All three passed by that pattern, with at most 1 nat from any other witness.

## The rule now

Probes with identical replies share one way back. A live name takes 4.5 nats from evidence that hashing cannot fool, where it took 2.5 or the pattern. The pattern is deleted.
The same three networks then had no false claim in 240 runs.

One old rule stays: where routers ration replies, siblings suffice if hop counts show that replies retrace the claim. Without it, `asker-limits` and `linux-defaults` were named in 6 runs of 16, and with it in all.
Routers that hash on addresses leave no pair to order there.

## Each source by itself

These are plain faults with 48 agents and all quirks, on seeds 65000 to 65031. Runs ended 40 s after the last onset. Differences of two or three are noise.

| of 122 faults | named | in 15 s | false |
| --- | --- | --- | --- |
| none of the new sources | 79 | 62 | 0 |
| UDP pairs, made on demand | 79 | 62 | 2 |
| those and borrowing at all sites | 89 | 73 | 0 |
| those and [listeners](asking-listeners.md) | 91 | 75 | 3 |
| all three | 93 | 78 | 2 |

Twins and egresses were not measured apart. These are whole runs of the final rules, by `lab bench --loop --class plain --why --seed 66000 --runs 32 --borrow SHARE`, with 117 faults in 1.9 fleet-hours each.

| sites borrowing | named in 90 s | median | false | missed for direction |
| --- | --- | --- | --- | --- |
| none | 76.1% | 6.7 s | 2 | 0 |
| a third | 78.6% | 7.4 s | 1 | 1 |
| all | 78.6% | 7.7 s | 2 | 0 |

The goals were 85% and 93%. All the false claims are on seed 66013. With no borrowing, 15 of the 28 misses spread over too many routers, 5 had no trial or too few probes, 2 could not be named by any probe, and 6 had other causes.
So I was wrong that direction was all that most misses lacked: some only moved on to the next test.

## What failed

- **UDP pairs on demand** (f5ca781d). A trial pinned up to 144 new UDP flows. Where routers answer freely, hop replies give the same pairs sooner. Where they do not, the new flows cannot be traced. So I removed them, which was wrong.
  Parallel links into a last router have no router past them where flows meet, and with five agents such a link lost its name. They are now made only for a trial that has lacked nothing but direction for 5 s. The figures above are from before that.
- **Comparing a borrowed flow's losses with its owner's.** A full target left each owner 2 to 4 probes a second, and 20 s gave 5 nats. The panel already shows the rate, so only the borrowed flow is now probed.
- **Dismissing an echo before its rivals are weighed** (f5ca781d). It named 91 against 93 without, and saved no CPU. The test of direction already ends such a trial once listeners or borrowed flows speak against it.
- **Borrowing for delay.** It was not built. A borrowed round trip is read on two clocks and has no baseline from before the onset. Adding the two crossed trips cancels the clocks, and the answer too.

## The inverse

A hop probe keeps its flow's way out, and its reply takes another way back. If the last router's replies are well on flows that suffer, the harm is on the way back.
Where all flows share one link out and one branch back is lossy, `return_path` was named in 2 runs of 10 before, and in 7 after. For delay it was none of 10, and then 4 of 5.
On 130 random faults of ways back in tiny networks it gained one name, since most have siblings or traced flows there.
