# A blackhole route is taken for a fault on the way back

This bug is open. Two small fixes failed.

**Found by** an independent check (model-run) with three agents on Linux routers.

**How it showed.** The router where two branches meet got a `blackhole` or `prohibit` route for the targets. The verdict was `undetermined`, with the right loss and impact,
but said "replies suffer on a way back that no trace shows", suspected no link, and advised a looking glass. A filter in that router's forward chain gets its link out suspected.

**Cause.** Linux looks up the route before it checks the TTL, so the router is no hop any more, and every link into it looks dead.
The solver expects a faulty router to go on answering, and so prefers one link in, by about 5 nats. The siblings on the other link die too.
`convict` takes that for a way back, though they cross the same router, and `giveUp` lists no candidates for a way back.

**Test.** `TestScripts`, "a router where branches meet loses its route, and answers nothing", in `direction.txt`. It kills both links in, and is `unsolved`.

| tried in `giveUp`: say that the direction is unknown, and list the candidates, if all probes are lost and | result |
| --- | --- |
| an open rival is crossed by the siblings, and borne out by hop replies | Wrong on 3 seeds of 8, and still wrong on Linux routers. |
| the same for any rival within twice the margin of the open ones | Wrong at 70 s or at 130 s on 4 seeds of 10. |

The first wrong guess was that the router had only dropped out of the open rivals. In a run that was traced, `harmAround` also counted a few dead siblings as going round it and round every later link,
probably because their paths had been cut short. Neither change was kept: a reason that comes and goes is no better, and candidates also decide how harm is filed.

**To try.** Add a rival for a router that drops its own replies too. Let no dead flow count as going round a place that its trace no longer reaches.
