# A filtered probe port paged for minutes where routers ration their replies

**Found by** a tester (model-run), on Linux routers with default ICMP limits.

**How it showed.** A router rejected port 33434, and the verdict of total loss was open after 200 s. The rejection is beside the point: a drop does the same.

**Causes.** A flow that had not yet been seen to die sent the filter's test to the last router. Its rationed replies were lost controls, so the test rested for two minutes.
Then the new flows on port 443 could not stand in for the witnesses, since that took a whole traced path, and theirs were full of holes.

**Fix.** The last router is asked only once the search has passed over port 443 (`sendFilterPairs`).
For dead flows with no place, the same agent's flow to another TCP port of the same host stands in if no known hop differs (`enlist`).

**Counts.** Of 20 seeds, 8 were open after 200 s and the rest took 121 to 186 s. The agent's half alone left 3 open. With both, all end in 42 to 97 s.
With a real fault as well, at 20% or 100%, none of 40 cleared before the repair, but 3 were open 200 s after it.

**Test.** `TestAFilterIsGoneRoundSoonWhereRoutersRationTheirReplies`.

**Still open.** On Linux the IPv4 run cleared at 62 s. The one IPv6 run was still open after 200 s as a dead end, from two of three sites. Its cause was not found.
