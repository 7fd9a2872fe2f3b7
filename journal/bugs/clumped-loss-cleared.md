# Light loss in short clumps was cleared between them

**Found by** random days in virtual time: 20139, 20238 and 20271, all days of bursts.

**How it showed.** A link lost 3% in bursts of 20 to 100 ms. Its verdict was `cleared` after 4 to 10 s without one.

**Cause.** Probes were weighed as if each were lost by itself. A burst takes several at once and comes every 1 to 3 s, so a thousand good probes proved much less than they seemed to.
The rhythm only knew bursts that fill most of a slot.

**Fix.** `spacing` works out how far apart clumps must be, from how much more than chance neighbouring slots differ. For bursts 1.7 s apart it gave 1.8 s.
A calm must last 18 times that, up to the 25 s that hold after any bursts. The verdict keeps the figure through an outage, and hands it to its vigils.

**Wrong guesses.** Nine times the spacing was too little: three clumps gave 1 s where it was 3.3.
A chi-square test took one loss in a slot of four probes for a clump, and steady loss waited 25 s (day 20179). It is now a likelihood ratio.

**Test.** `TestLightOrClumpedLossIsNoRepair`.

**Cost.** Such loss clears up to 25 s after its end. So does steady loss on flows that also cross a policer which fills now and then.
