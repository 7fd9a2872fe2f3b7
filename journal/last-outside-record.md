# The last outside record

A tester (a model) recorded five nodes under kills, pauses, cuts and damaged disks for 291 s, at 7ffd4380, and checked the record with another tester's checker. It ran once.
Exact counts, watermarks, series, `audit` and changes of members held. Two checks broke.

**Remote write sent nothing,** though twelve site-minutes were due. Four records before the wait for backlogs had passed. By the code, each leap of the watermark began that wait again, and its limit of ten minutes too.
The limit now counts from the first leap: `TestOneOutageAfterAnotherHoldsRemoteWriteUpForTenMinutesAtMost`. A new leader still waited 90 s, which is [now fixed](bugs/remote-write-waited-for-each-leader.md).

**A `whole` list lacked a hurt row.** Its verdict was closed by hand at 195 s, and one site's losses from 185 s were acknowledged only at 221 s. That is [fixed](bugs/late-evidence-missed-a-whole-list.md).

**What the checker no longer sees.** Its first run found an uplink's totals up to 12% short of its series, after agents had restarted during an outage. Some flows had lost their gateway's hop. Its author then left such flows out, and widened that check from 0.5% to 1%. [The cause](bugs/totals-lacked-probes-across-holes.md) was found later.
