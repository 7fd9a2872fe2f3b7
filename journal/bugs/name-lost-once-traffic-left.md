# Moving traffic off a lossy uplink withdrew its name

**Found by** an outside tester, in the web pages.

**How it showed.** Within a minute of a move in both directions the verdict was `refuted`, or named a longer segment that other sites cross. The page said that the link may be sound, and then advised moving healthy sites.

**Cause.** A name has its rivals probed again once their counts have aged out. The flows between sites had removed the next link, and they had left. An egress's few probes could not, and `renew` took the want of proof for a refutation.

**Fix.** While only egresses cross a name, it is not put to that test, nor taken back for thin counts. Probes that favour another place still withdraw it, and its witnesses still clear it.

A name is also not refuted while its flows are leaving. On a link inside the provider, flows with stale traces had cleared it 4 s after the move.

**What failed.** The first fix kept a repaired uplink named for good, on 2 seeds of 2, when the next link began to lose as much. Such a later name now takes the first back.
Asking whether the flows cross that name's places never found it, since the egress enters the router by an address that no other flow shows. Its far address is asked for instead.
Not weighing a name at all while its flows left cost a delay its name after any reroute, on 4 throws of 4: its trial put no new witnesses forward.

**Tests.** `life.txt`, "a lossy uplink keeps its name once traffic has left it both ways", and the script after it. On the tester's network the name was lost or widened on 11 seeds of 11, and now on none of 6, nor of 10 with the first fix.

**Cost.** If the loss passes to the next link with no calm between, and that gets no name, the first name stands until the router between them is seen to answer.

**Left.** On most seeds the verdict is `drained` or `retesting`, with its place and networks, for up to 14 s after the move. On 1 seed of 6, a link inside the provider lost its name a minute later, and came back as a longer segment.
