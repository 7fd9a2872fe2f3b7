# A link that only an egress crosses

## The problem

The controller's test on Linux failed about 1 run in 10: rows of other sites, an alternative in doubt, or prefixes that never came back. Nearly all were on its IPv6 uplink, which no flow between agents crosses.
We ran 40 copies at once with the solver's log on. The emulator had never shown these faults, since its copy of the network had only IPv4. With both versions it showed most of them, at 4 CPU-seconds a run.

## The causes

| cause | how it showed | change |
| --- | --- | --- |
| An egress passed for a host of its own. Once it alone crossed the link, no flow could clear it. | Names were lost in 15 of 24 emulated runs. | The host's other flows to that gateway count too: 3 of 24. |
| A suspect that got its name kept the rows that had stood in for one, since the place was the same. | The surveys' log | Its record starts afresh. |
| A name that narrowed dropped the rows of moved traffic, or after 30 s dropped none. | The same | Only rows that still cross the old place are dropped. |
| The first incident, and then hop probes, took an egress's 42 probes a second. | The second's witnesses got 2. | Equal parts, of 62. |
| Loss of 8% or more counted as going on only once it had a size, which takes 10 lost probes in 25 s. The repair then passed for the earlier drain. | 14 of 20 stuck, on a bench with 2.4 probes a second | The test for light loss serves it too: 1 of 20. At 4 a second, which the test uses, 2 became 0. |
| A segment narrowed only along the flow that it was named on, which had moved. | 4 of 50 on Linux | Any flow on its links will do: 10 of 11 emulated ones narrowed, in 6 to 28 s. |
| Narrowing, and naming again, waited for a second witness of direction. An egress has no far agent and lends no flow. | Most narrowed only after 20 s, and one name came back both ways. | Siblings may renew a direction that the trial has proved. With only the inner routers asked, most narrow in about 10 s. |
| Half of all loans were asked of egresses. | All were refused. | None is. Not measured by itself. |
| A link's other direction matched every link into its near address. | A verdict on 27 rows listed over 100. | It matches only links the other way. |

Then 162 of 162 runs passed on Linux. The last 48 had four crowded cores, and three of them had a segment at about the time of the check. They passed because the test reads only the first verdict, so a rare failure remains possible.
Three earlier runs failed in the calm, at a load average of 400, with a site behind whose agent had stalled.

## Wrong guesses

- That moved flows with stale traces diluted the panel. A replay of the server's log showed none: by chance three flows had lost a third of their probes, and the fault passed for one that spares some.
- That the inner router's few replies kept a segment wide. Asking only it changed nothing while the flow was gone. Afterwards it took the slowest of ten from 28 s to 22 s.
- That an uplink stays listed both ways for want of time. With another egress to lend to it did not, in 76 emulated runs. With `--no-lending` and routers that limit their replies it did in 15 of 16, and that is still open.
