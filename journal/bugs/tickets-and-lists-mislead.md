# Tickets and pages left things out, or contradicted themselves

**Found by** independent checks of the pages and of the clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A ticket gave two counts of sites and prefixes. | The impact is new in each answer, and the evidence up to 5 s old. | Counts come from the impact, and the evidence gives a sample. | `TestATicketAgreesWithItself` |
| It listed flows into a dead link as going round it. | It trusted the flow's mark over its path. | A flow whose path shows the link is left out. | the same |
| `explain` showed a verdict that had left the answer as open. | Only the page asked whether it was still listed. | `/v1/verdicts/ID` says `dropped`, and the ticket opens with that. | the same, and `TestAVerdictThatIsGoneSaysSoAndKeepsItsWatermark` |
| Read by id, a forgotten verdict's watermark could go back. | It was served from its last change. | It gets the present watermark, and keeps `measured`. | the latter |
| `paths SITE` denied a site that is known only from imports. | It asked only the list of agents. | It asks the map too. | `TestASiteThatIsKnownOnlyFromAFileCanBeLookedUp` |
| Coverage cut its blind spots at 50 in silence. | | It gives the total. | `TestCoverageSaysThatItsListIsCut` |
| A phone showed no mark for limited hops. | The narrow route had no note for them. | It has. | `TestARouteMarksLimitedHops` |

**Cost.** One new field in the API.
