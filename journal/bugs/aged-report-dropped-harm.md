# A day later, a provider's report dropped harm that it had charged

**Found by** two scripts of a tester, before release. Both came with the [fixes for outages](report-charged-outages.md). In each, a link loses 10% for 2.83 minutes, and the first report says so.

| how it showed | cause | fix |
| --- | --- | --- |
| With an upgrade in the incident, it later said 0.99 or 0.83 minutes. | A period with any mark of a probed slot was taken for probed only there. Earlier releases set none, so an upgrade, backlog or import turned their slots into an outage. | A slot also counts if any network has an answer in it, which they did store. |
| With the cluster down for 105 s and agents spooling, it later said 1.06. | A step of 10 minutes that reached out of an outage was taken for unseen. | When a fine step expires, the rows of the links that were named then move to the day's blames. An outage is judged by the finest rows that hold all of the link's probes. |

Silence in an earlier release's period may be the fault itself. So for a loss of 90% or more, a period with answers that lack a mark counts whole.

**Options for the outage.** Only the last was built, so the others' numbers are estimates.

| option | against it |
| --- | --- |
| Weigh the long step's loss against both stories. | Suspects get more probes, so a step's share of time is not its share of probes. In mid-incident an unprobed link and a lossy one have the same loss. |
| Keep whole minutes that overlap an outage. | 10 MB for each at Kestrel load, with no bound on an outage's length. The file follows additions, which do not tell of outages. |
| Store a bit for each slot that showed the harm. | It needs the routers' addresses and the incident's final size, which are known only at the read. It leaves a period's summary unchanged, so nodes would not copy it. |
| Keep the rows of named links. | It keeps them outside outages too. But sums take a late backlog as they are, and one rule reads them at every age. |

**Tests.** `TestPeriodsThatAnEarlierReleaseBeganKeepTheirHarm`, `TestAnOutageInAnOldIncidentReadsTheSameAtAnyAge`, and `TestAnOutageOfTheClusterIsChargedOnlyIfTheLinkShowsHarm`, which now asks at three ages.

**Cost.** An estimated 20 KB a day for a named link, or 200 KB with steps of 10 s. Each expiry walks the keys of all versions and reads each verdict's last, twice in 10 minutes. Neither is measured at Kestrel load.

**What is left.** Where an earlier release has expired the fine steps, an outage is charged if its 10 minutes show the harm, as that release did.
If no probe to any network was answered in an earlier release's part of a period, and this release adds to the period, that part still reads as unprobed after a day (`TestKnownAnOldReportLacksATotalSilenceJustBeforeAnUpgrade`).
