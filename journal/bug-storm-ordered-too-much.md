# In a storm, trials ordered four times what agents can send

**Found by** `TestOrdersAreServed/60`: 24.4% of the ordered end-to-end probes came, and it wants a quarter. A change to agents' pings had moved it from 27.2%.

**Cause.** Some 38 trials ordered up to 74,000 probes a second of 48 agents, which can spare 16,000. So the test sat at the fleet's ceiling. A fifth of that was for faults that had their names already, and are served last.

**Fix.** Once six faults are named, and their trials alone could take all the probes, each asks for a fifth of its rates. The share is now 27.3%, mostly because less is ordered. One seed was run.

**Cost.** Segments in a storm may narrow more slowly. That was not measured.

**Left.** Trials with no name still order about three times the ceiling, so this test has little margin.
