# What a site's test of borrowing proves

Three wrong answers in the status, all fixed.

## A site behind a filter read `yes`

`TestStrictRPFilterSwitchesBorrowingOffAndIsNoFault` failed once, on a machine that was not ours: a site under strict `rp_filter` read `yes` at second 60.
It had passed every time here.

A test's probes go to one of the listener's peers. As a fleet starts, the only peer may be at the sender's own site. The probe then never
meets that site's filter, the test passes, and the next one is a minute away. The code's comment said that a sender's probes must leave its
site, but the code only preferred that. In virtual time, a fleet whose third site begins to reflect at second 15 shows it every time.
That this was the cause on Linux is inferred from the symptom: the log does not say where a test went.

| option | outcome |
| --- | --- |
| Refuse such a test. | Not built. A fleet of two sites could never borrow. |
| Let the pass make the site usable, report it as `untested`, and test again as soon as a third site reflects. | Chosen. Using it is safe, since only an answered borrow is evidence. |

## A site with no filter read `no`

It was seen for 98 s. A filter in front of the reflector fails a test just as the sender's own does. After two such draws the site was
`no`, and the waits of 4, 16 and 64 s did the rest. On a star of 18 sites, 7 filters did not show it in one run; 10 did, for 1 of the 5 added senders with none.

Failures at reflectors that no borrowed probe is known to reach now count only after three more have been tried, if the fleet has so many.
In that star none of the five reads `no`, and all ten filtered sites do within the minute. The cost is up to three more tests before a true `no`.

## The status was not linearizable

`borrowing` and `egresses_astray` come from look-ups at the shards, so two nodes could differ at one watermark. Writing them to the log would
have added state to every voter for two lists that nothing acts on. They moved to `/v1/vantages`, which `hopscope status` reads too.
`/v1/status` thus no longer waits for a shard, which could take it 1.75 s. Neither field had been released.
