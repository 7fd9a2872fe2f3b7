# Twelve dead hosts of forty paged nobody

**Found by** an independent tester, in 1 run of 7. In virtual time 2 or more seeds of 16 never paged in 140 s.

**Cause.** An outage of hosts needs 10 prefixes, and only named ones counted. The more hosts die, the fewer flows show that the way to them is well, so up to 8 of the 12 stayed `undetermined`, each too small to page.

**Fix.** A verdict on one prefix counts while its destination is suspected and its flows are seen to suffer. One that may be a limit on replies counts only from 98% loss. Echoes and places out of sight do not count. Wider harm keeps its own rule, and so its wait for a name. A named host pages before a suspected one.

**Test.** `TestSuspectedHostsCountTowardsAnOutage`. In virtual time 24 seeds of 24 page, 12 to 37 s after the onset.

**Cost.** None measured.
