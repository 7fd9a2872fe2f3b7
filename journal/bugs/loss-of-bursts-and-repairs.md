# A verdict's loss was wrong for bursts, after a repair, and after agents stopped

**Found by** testers (model-run), on the real programs.

| how it showed | cause | fix | wrong on 20 seeds, before and after |
| --- | --- | --- | --- |
| A repaired outage kept 88% to 99%. | A trial measures for a second or two after the repair. | Once the harm stops, show the last figure from before its end. | 20, 0 |
| 10% in bursts of 500 ms read up to 97%. | A trial forgets its counts in each pause, to weigh the next spell by itself. | Show the witnesses' mean over time, up to the last burst. | 16 over 30%, then 3. Two seeds have no verdict. |
| A 5% way in read 100%, for no traffic, once its site's agents stopped. | Probes to stopped agents are lost, and theirs was the last figure. | While it is `unwatched`, show its size when it last had a name. | 20, 2 |

All three are in `solve/figures.go`. They change only the verdict that goes out, so no trial or probe moves.

**Tests.** `TestARepairedOutageKeepsItsLoss`, `TestBurstsShowTheirMeanLoss`, `TestAWayInKeepsItsSizeOnceItsSiteIsSilent`.

**Cost.** A link that flaps in spells under 5 s shows its mean, and not 100%. A way in that truly dies, and so silences its site, shows its earlier loss.

**Still open.** Where the witnesses give no mean, the trial's figure stands, and 1 seed of 20 still read 97%: `TestKnownBurstsCanBeShownWithTheLossOfOne`. Why they give none there was not looked into.
Until a site counted as silent, about 30 s, its way in read `refuted` and 100%. That [is fixed](way-in-read-dead-as-agents-stopped.md).

**A second look at bursts.** The mean ended at the last burst, so the first two read as one outage: 75% for 10 s. A slot with two probes, both lost, counted as a whole one. And a new group's coarse past reset the mean to none.
The mean now takes in a pause after the last burst, weighs thin slots less, and is dropped only for steady loss (`TestTwoCloseBurstsDoNotReadAsAnOutage`). Of 20 seeds, 7 showed over 50% at some time before, and 6 after, all at the start. With one burst on the witnesses, nothing tells it from a short outage.

## Two reports that did not come back

- A dead ECMP member paged once on each of 40 seeds, on the network where it had paged twice, over 105 s of fault. One run on real processes agreed.
- After all agents restarted with new flows, a link with a quarter of the traffic read at most 1.03 to 1.24 times that, on 20 seeds. Twice had been reported. An upgrade itself was not run.

A search for a wrong `since` found none on 52 tiny generated days. That proves little: 8 of those days held only two dated names between them. It stays listed.
