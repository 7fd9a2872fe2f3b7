# Flows that begin during a delay diluted its chart

**Problem.** A steady 30 ms on a link was charted as 12 to 24. A flow's added delay is its round trip less its usual one, and a flow that begins during the fault learns the delay as usual.

We sorted the replies across the link, over 400 s of a fault in virtual time. 15 to 18% showed no delay. All of those were of flows that began after the onset, that a trial followed, and that had a slow flow between the same ends.

| option | why or why not |
| --- | --- |
| Leave out flows under some age | They were still there after 400 s, so any limit is outlasted. It also needs a second count in every stored cell. |
| Start a new flow from its sibling's usual round trip | It changes what trials see, for the sake of a chart. |
| When a sum is paid, charge it with the delay of an older, slow flow that has its ends and its round trip (chosen) | It stores nothing, and changes no verdict. |

Over the first 400 s of that fault, in steps of 50 s, the link's series read 23 falling to 11 ms without the charge, and 28 falling to 24 with it. We did not find what the rest is; flows that no trial follows are likely.
On the wall clock, in one run each of 100 s, the two read 26 to 29 and 27 to 29, which shows nothing.

The search runs once for each followed flow and slot. A slot that is paid just after the repair finds no slow flow, and reads low. So does a new flow to a destination that had none before.

## The other chart

We first took the series for the whole bug. A run on the wall clock then showed the incident's own chart, and its ticket, falling to 20 ms beside "1659 of 1659 slow".
That chart summed the suspect's whole panel, which can be wider than the place. It now sums the flows that the proof says cross it. On three seeds it reads 30 throughout, where one of them fell to 17.
