# A recording named the wrong direction

**Found by** a review of the solver, made by a model that wrote none of it.

**How it showed.** `lab bench --analyze --class plain-one --runs 1 --family clos --seed 9507` gave a false claim in one direction.

**Cause.** Routers that hash a flow and its reply alike fool the test of siblings, so one direction takes a second witness. Recordings were excused from that.

**Fix.** Without the second witness, a recording's verdict lists both directions.

**Test.** The recorded script "a way back, where a flow and its reply hash alike", which gave false blame on both of its first two seeds before.

**Cost.** On 32 faults in recordings, the share named by one link, where one is possible, fell from 45% to 6%. As many faults were named.
Three scripted tests that wanted one direction now want both.
