# A provider's report charged it with our own outages

**Found by** two scripts of an outside tester, at 7273763c.

| how it showed | cause | fix |
| --- | --- | --- |
| A day later, a report included 100 s in which cluster and agents were down. | Outages were found as gaps between stored steps, and the fine ones had expired. | Each 10 minutes has a row that marks its probed slots. |
| It charged 2.8 minutes for 1.2, across an outage of the cluster in which the link was sound, or unprobed. | Any agent's probes made the time count. | Within an outage, only the link's own series do. |

The rows that say when a network was watched could not serve alone for the first: they mark answered probes, so a dead provider would have been excused.
The link's series are not asked outside outages, where the solver has judged on better evidence.

**Tests.** `TestAnOutageIsNotChargedOnceItsFineStepsHaveExpired`, `TestAnOutageOfTheClusterIsChargedOnlyIfTheLinkShowsHarm`.

**Cost.** One row for each 10 minutes. Both fixes at first [dropped real harm a day later](aged-report-dropped-harm.md).

**What is left.** History that earlier releases stored has no such row. The log's state keeps only the last 64 outages.
