# `steer` took a few lucky probes for a repair

- **Found by** repeating the run of [another early withdrawal](steer-withdrew-while-flows-were-replaced.md), after its fix: 1 run of 93 on Linux in all. It withdrew the two prefixes behind one last router, as in the failure that was first reported.
- **Cause.** A move on loss alone ends once the old way would have lost six probes, had the fault gone on. That was reckoned from its rate over 30 s, most of which was the calm before a trial took its probes. It had sent about 20, and not 50. The same calm thinned its loss to under 1%.
- **Fix.** Count the probes since it has seemed well, and weigh their losses too. While the old way is still lossy for all that left it, ask for 12 nats and not 6: among many last routers, one is always lucky.
- **Test:** `TestAFewLuckyProbesAreNoRepair`. Sound moves were withdrawn on 15 seeds of 40, and now on none. The two parts were not measured apart.
- **Cost.** Prefixes whose own fault ends while others' goes on come back later: after about 120 clean probes, beside 10% loss.
- **Since.** With both fixes, 106 runs on crowded Linux routers withdrew no sound move, against 4 of 93 that had one fix or none. In 46 of them the fault was repaired, and all came back within the test's limit: those that we timed after 32 to 44 s.
