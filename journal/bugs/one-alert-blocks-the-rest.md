# Three ways for a page or its end never to go out

**Found by** an independent check (model-run), as leads. Each was reproduced by its test.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A webhook that rejects the end of a key it never saw got no ends at all. One that rejected a firing alert got nothing more. | Every retry was the same post, and each start of a node sends such ends. | After a 4xx or a 500 the post's alerts go behind the rest, alone and in turn. Ends get a turn after a refused page. | `TestAnAlertThatIsRefusedHoldsUpNoOther` |
| Nothing was sent while reads took over 5 s. | Each was taken for one that spanned a pause. | Only the first of a run is dropped. The next read corrects a late post, as before. | `TestAlertsGoOutWhileEveryReadIsSlow` |
| A page stood for 24 h if the history had lost its start and the leader changed. | Only a change that opened a fault began an episode. | A clearing, or a past verdict, begins one too. | `TestAFaultWhoseStartWasTrimmedIsEndedByANodeThatNeverSawIt` |

**Cost.** While a receiver keeps refusing something, a new alert can wait a second, and `hopscope_alert_delivery_failing` stays 1.
**Left.** With its start lost, an end has the verdict's last labels. If those differ from the first, only a node that sent the first can end it in Alertmanager.
