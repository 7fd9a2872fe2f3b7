# A name kept the date of other harm, and a flap with no name came back under a new id

**Found by** reading the wrong dates and second ids of generated days.

| how it showed | cause | fix |
| --- | --- | --- |
| `since` was 7 to 50 s early, and not marked. | A link's finding joined an open verdict with no place, mostly a sick agent's, and a later onset never replaced its date. | If the first finding has another onset and lies on other flows, the date is marked unknown. An onset that was seen later takes its place. |
| The same, for a way back. | Wider harm joined the sick agent's verdict. | The date is marked unknown. |
| A dead link that flapped got a second id. | Its verdict had cleared with no name, and only its first suspect could tie a finding to it. That was where traces stopped as the spell ended. | Any of a cleared verdict's suspects ties a finding of about its size. |
| A second fault took the id of a named way back, 48 s later, and the first then had no verdict (day 5000023). | The finding had no earliest time, so it "began with" anything. | It gets one if its flows and its gauge both date it over 20 s later. Only refusing the tie failed: the way back was then merged into it. |

**Tests.** `TestANameDoesNotKeepTheDateOfOtherHarm`, `TestASickAgentDoesNotDateWiderHarm`, `TestAFlapThatHadNoNameComesBackUnderItsID`, `TestALaterFaultWithNoCalmBeforeItTakesNoOtherID`.

**Figures.** On 80 days from seed 7100000, 3 of 48 names had a wrong date before, and none after; 3 more are marked unknown. Days with a second id went from 3 to 2, and as many faults were named. The rules were fitted to some of those days, and the last row came later.

**Cost.** A right date is marked unknown if its name comes late, from other flows. Another fault on a cleared verdict's suspect, within 90 s and of a like size, takes its id.

**Left.** A link that begins within seconds of a sick agent still takes its id.

## Fresh days, and what was not fixed

On 150 fresh days from seed 7200000, 8 had a second id, 12 a stuck verdict and 7 a wrong date. **So these fixes show no gain on fresh days**, which were not run without them. No one cause is common.

| left | what was seen |
| --- | --- |
| Stuck verdicts | Of 17 on both sets of days, 5 had a policer before the fault and 3 had all agents renumbered. Witnesses with no place are then replaced only by flows on the very same path, and those between agents never. One was a lossy host that had 2 of only 8 witnesses. Six runs of four written cases with three renumbered agents all cleared, so that has no test. |
| A neighbour reopens a repaired link | 1 of 20 seeds, for 3 s. Waiting longer for its claim to narrow would page a true relapse that much later. Not tried. |
| A named link widens to a segment | It is the rule that widens a claim whose rivals' replies have grown old, 20 to 26 s after the name. The wider claim is true. `TestKnownANamedLinkWidensToASegmentAgain`. |
| A second fault at one silent router takes the first's id | Not reproduced, on 20 seeds each of three written cases: a link in after a link out, two links in, and two links out. Its row is deleted. With two links in, the second had no name in 40 s on 7 seeds, and on one of those no verdict. `TestKnownTheSecondOfTwoLinksIntoASilentRouterIsNamedLate` shows the late name. |
