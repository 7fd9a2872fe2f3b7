# A prior is no probe

**Problem.** Plain faults still got healthy links named. We replayed each known case, and printed every rival's score beside the fault that each flow truly crossed.
In nearly all, a prior or a guess had been counted where a measurement was missing.

| what stood in for a probe | where it showed | now | way |
| --- | --- | --- | --- |
| A reply with fewer hops than the next router's does not pass that router. But a tunnel's router answers by the tunnel's end. | Chain 81183; a script, 4 seeds of 4 | Such replies may go on, unless they are seen to retrace. 0 of 4. | 1 |
| Faults on all links of a fork are rare: 7 nats, with no probe against them. | Chain 81158; a script, 2 of 4 | It takes 5 nats of probes. The prior stays only where the router's replies go on through the fork. 0 of 4. | 2 |
| The same for all branches before a merge, with a lucky run of replies (2 lost of 296 at 3%). | Chain 66013, 1 run of 6 | A name waits up to 5 s for 7 nats of that router's replies. Only that one run was replayed. | 2 |
| All of a panel's flows suffer. Half at twice the rate was not weighed, so two well borrows of well owners gave 7 nats. | Scatter 81164 | The chance that an owner suffers is taken over all rates. | 1 |
| The same, at one of several parallel links. | Clos 9027, 1 run of 10; "four links in" in `members.txt` | A member is named alone only on 3.5 nats that all its flows suffer, and 24 are probed hard for that. If some are spared, its siblings are listed. 0 of 20, none of which named a link. | 2 |
| Losses that listeners split are like the rest. Dead flows are never split, so two chance losses spoke for 125. | A dead way back, fresh internet 91305 | Listeners say nothing of dead flows. | 1 |
| Branches that seem to be one router are one. Their well flows dropped the faulty link from a hole. | Fresh chain 91133 | A link whose own flows suffer is listed. | 1 |
| Fourteen spines were joined as one router, and listed as parallel links. | Internet 13005 | Where two of very many addresses suffer on all flows, only those are listed. | 1 |

Three changes won names: siblings across branches that pass for one router (a script that missed on 3 seeds of 4 now holds on all), asking the routers that have said least, and making controls of well flows that pass a silent router beside the suspect (mesh 91111, and a script that missed on 4 of 4).

## What it costs

`lab bench --loop --class plain --seed 91100`, once each on 32 cores. The first row is the first 40 of 80 runs to end. The second also has that evening's other changes to the solver, lacks two small ones of these, and two of its seeds guided fixes.

| | faults | named in 90 s | one link | p50 | vague | false | contradicted | false all-clear |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| e407942f | 152 | 82.2% | 68.2% | 7.5 s | 20 | 1 | 1 | 0 |
| after, 36 runs | 136 | 82.4% | 69.0% | 7.1 s | 5 | 0 | 0 | 3 |

Placing an open link took 4.9 s on average, against 3.1 s. The false all-clears were not traced. **The goal of 85% is missed,** and one false claim against none shows no lower rate.

On 60 tiny networks (seeds from 91000, 235 faults), an early version of the first, second, fourth and fifth rules named 134 against 142, and 66 as one link against 83. Neither had a false claim.
Without the 5 nats at a fork, 48 of those runs named the same 104, and 57 against 55 as one link. Much of the loss came from asking each link of a fork for its own evenness, with a flow or two: using the panel's won back 5 names net in 7 runs. No other rule was measured alone.

## What failed

- Deleting the prior at a fork. Where every reply goes on along the path, a link before a fork is then never named alone, which two scripts ask for.
- Giving no name to a member that spares flows. Listing its siblings is as true, and more use.
- Taking in the link before a merge. The claim then lists one branch's last link, and the faults may lie earlier.

## Left

- Three scripts stay `unsolved blame`. `TestRareFaultsThatGiveThePlainOnesEvidence` shows that such faults give agents the same bytes as one plain fault on the link that is named (with dead links for the two faults, and six links for the hash).
  That is no proof that no fix is possible: claims could be widened, if no first link of a series and no parallel member were ever named alone. That cost was not measured. An independent check, by a model, refused to call them limits.
  A real tunnel with no labels does show itself, and is right in `nextlink.txt`.
- A router that has answered no flow passes for silent.
- Internet 5005 once listed a right segment that the recount contradicted.
- Clos 9027 is named `return_path` in 2 runs of 20. That is true, but vague.
- The two old cases of dead links had stopped showing: no false claim in 16 runs before these changes, nor in 24 after. Their causes were never found.
- Bursts got no false claim in 66 cases, but only 3 names. Linux routers that hash alike, or lose on a way back, got none in 18 runs. Neither shows a fix.

## Two changes were taken back, and restored

Both were reverted after tests failed with them. 4b337e15 restored f8497645, since six tests failed without it.
The wait at a merge (4a3559b5) is back too: without it, the link after lossy branches is blamed. The figures above include both.

**Wrong guess.** We wrote that the wait let one lying agent clear a verdict. Nothing was cleared: on seed 5 the first verdict came at 52 s, and the test wants one by 50 s. On seed 22 a name was taken back.
The wait had only shifted which seeds meet an older bug.

**Cause.** An agent that reports each probe a hundred times should get about one probe for each record. Shards often failed to see that it was loud, and one lost probe then counted as about 30.
Such clumps passed for bursts or a new onset, which stalled the dose test or discarded a name's evidence. There were three leaks, in `shard/panel/credit.go`:

1. A record was taken to cover all the time since its flow was last news, up to a minute. Well results are seldom news. It now covers the time since the flow's last result.
2. The 2 probes a second for an agent's own checks added up, so a flow that is probed every 6 s could report 100. They now count for 4 s at most.
3. Each cut judged the agent afresh, often on few records or none. A lead of up to 64 records now carries over.

Seeds 0 to 59 and 100 to 159, with a loud agent that hides the fault from 50 s on. A run is bent if a name is taken back, or has no link, or no verdict is open after 50 s.

| change | bent of 120 | never named |
| --- | --- | --- |
| Without the wait | 3 | 3 |
| The wait | 7 | 2 |
| The wait, and fix 1 | 3 | 5 |
| The wait, 1 and 2 | 2 | 6 |
| The wait, 1 and 3 | 2 | 10 |
| The wait, and all three | 0 | 9 |
| The same, with a liar that gives true counts of probes | 0 | 6 |

Fix 2 alone left 3 of the first 60 bent, against 6. On 60 fresh seeds from 200, the three fixes took bent runs from 2 to 0, and runs with no name from 0 to 1.
With true counts they changed no run's outcome or time to a name, in 120.

**Left.** A fault that is never named stays `undetermined`, and loud runs now end so more often. The one run that we read, with true counts, lacked a direction.
By fix 2, an honest sender that ignores its plan and reports seldom is thinned sooner, but only if its records hold over 64 probes. That was not measured.

## Old counts and old paths stood in for probes

We replayed the seven false blames that had a seed and no test, and three fresh ones. Scatter 76209, chain 76208 with egresses and chain 3340004 no longer show on 240534c6. Their causes were never found.

| day | cause | now |
| --- | --- | --- |
| 1090074, 1090218 | Under a fault that has ended, a flow's past keeps only its counts with no loss. A host that always loses 5% or 6% then seems to have been well, and is named about 45 s after the repair. | It must have lost plainly less over some unbroken time, with all counts kept. |
| 92035 | A rehash moves flows onto a dead branch whose name has lapsed. They keep their old paths, and the living flows of the old branch show a hole at its rationed router. So all flows there seem dead. | The open verdict counts as the live finding did, and the flows are a dead end. That day now has an `undetermined` delay after the repair. |
| 92135 | One of two parallel links is drained onto its lossy twin. Their far router is rationed, so traces keep the old address. | If an address has answered none of the panel since the onset and within 30 s, its parallel links that suffer are listed too. |

None of the four days has a false blame now. On 150 fresh days (`lab days --seed 5510000 --days 150 --all`), the output is the same before and after: 138 of 295 faults named, no false blame, 15 days failed.
The three rules acted on 0, 1 and 2 of those days, so that bounds their cost only loosely. `lab bench` was not compared. A host that turns lossy just after a long fault of its own size now gets no verdict; that was not measured.

**Wrong guesses.** `feedsDeadLink` seemed to fit 92035, but that verdict shows 18% loss by then, and its witnesses are out of sight. In 92135 any answer since the onset seemed enough, but the onset was 80 s before the drain. A move within 30 s of an answer is still missed.

**Left.** On days 92164 and 92310, all probes take one of two parallel links and all replies the other, and the far router answers from its link out. No trace shows the lossy link's addresses, so there is nothing to list.
Mesh 109136 names a gap of two hops that no path has. It was not traced. All three are replayed as expected failures.
