# The checker took a limited host's verdict for a link fault's

**Found by** `lab chaos --loopback --voters 3 --workers 3 --move-every 3s --rate 100000 --seed 435668730`, in 5 runs of 40.

**How it showed.** In three, "no false all-clear": a verdict went while a 3% fault lasted. In two, "no false blame": a destination was named.

**Wrong guess.** Each time a copy had just been made to differ, so the handover seemed to have dropped the verdict. The record showed otherwise: that round merely falls at the half minute in this seed.

**Cause.** Both are hosts that give two replies a second, which a new fleet swamps. Naming one was the product's bug, and has its own fix in the solver.
The verdict that went was right to go. It was `undetermined`, listed only that host, reported 96% loss, and went once the limit was shown. The scorer tied any unnamed verdict to the one fault of the time.

**Fix.** An unnamed verdict may go if its only suspect is a host that limits its replies, and its loss is ten times that of an even fault. Every other end is judged as before.
A first version did not tie such a verdict at all. A reviewer showed that this also excused one that stayed open, and a fault in bursts.

**Test.** `TestALimitedHostsVerdictMayGoBesideALightFault`, with two cases that must still count as false all-clears.
