# A dead link paged twice

**Found by** testers (model-run), with Alertmanager and a pager.

| how it showed | cause | fix |
| --- | --- | --- |
| A dead ECMP member got a second verdict, `dead_end`, in 2 runs of 5. | Traces whose replies crossed it stopped at its router. That was kept apart, as it might be a dead sibling. | Flows that come from where the link's senders go are no siblings. They count as its echo. |
| A rehash moved flows onto a link that drops some, and they got a verdict about healthy targets, in every run. | Their new paths stopped before the link, so they crossed no finding. | Flows that are stranded at a router whose only way on is the named link lie at that link. |

**Wrong guess.** That such replies belong to flows which came by the dead link's other direction. Many came by its sibling.

**Tests.** `TestRepliesThatCrossADeadLinkGetNoSecondVerdict`, `twice.txt`. **Cost.** A second dead link that begins with the first, and spares some of those very flows, is taken for its echo.
