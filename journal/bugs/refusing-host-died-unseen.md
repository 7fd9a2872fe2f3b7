# A host that only refuses died with no verdict

**Found by** a tester, on Linux hosts, in 8 runs of 8.

**How it showed.** A host that answered only with ICMP errors, one a second, went silent. It had no verdict after 300 s.

**Cause.** The trial placed the loss at the host, and waited for the dose test to rule out a limit. Agents keep to such a host's ration by themselves, so no swing raised its load, and the trial ran out.

**Fix** (`provedBySilence` in `solve/news.go`). A target that was well, and has ignored at least 20 probes over 15 s with no answer at all, needs no dose test.
With three sites, 0 of 20 seeds had a verdict before. Now all have, after 25 to 50 s, and it clears about 36 s after the repair. Asking for 50 probes gave 13 of 20, since the trial ended first.

**Test.** `TestAHostThatOnlyRefusesGetsAVerdictWhileItIsDead`.

**Cost.** A host whose limit other traffic uses up entirely for that long is taken for dead. One agent alone may send too few probes; that was not measured.

## A host that had only begun to refuse

The tester's script still got no verdict. Such a host's flows are made anew, and the traces of 16 used up its ration: it gave one result in 20 s, and no trial opened.
It now gets two flows. Of 20 seeds, 3 had a verdict before. Now all have, within 35 s: `TestAHostThatStartsToRefuseAndThenDiesGetsAVerdict`.

On Linux the host is named in 27 to 38 s, in 4 runs of 4, whether it began to refuse or always did.

**Cost.** Fewer branches to that host are watched. Hosts that have always refused keep their flows, since the change was not measured for them.
