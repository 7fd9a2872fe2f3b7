# A second fault was taken for a named one's echo

**Found by** a tester who ran pairs of faults with real agents, a webhook and Alertmanager.

**How it showed.**
1. Two uplinks, or two ports of one router, died together. One was named. The other had no verdict at 100% loss, and the page went green when the first was repaired.
   The same happened to a later fault, if the named one came in bursts or routes had just changed.
2. A second steady delay of the same size paged, went as unconfirmed within seconds, and paged again under new ids.

**Cause.** Harm that fitted no way out, or lay next to the named link, was an echo whatever its size and shape, and stayed one.
The rule for uplinks missed a claim that listed both directions, and counted other sites' flows to the site's agents.
Bursts waived the test of onsets for all harm. A delay of the same size passed for the same delay.

**Fix** (`echoes.go`, `filing.go`). An echo picks its branch by another hash, and so spares flows. Harm that is shown to spare none, on the way to several prefixes:
- is no echo of a link that serves the same ends and twice as many prefixes, since that link is one of several ways between them;
- has a verdict if it hurts over twice the traffic of its causes;
- is judged anew at each cut, and is no echo of earlier bursts unless it comes in bursts too.

An uplink is known by either direction, and by its flows to targets. A partial delay of half a named one's figure is its echo, since a round trip may cross it twice.

**Test.** `TestASecondFaultHasAVerdictOfItsOwn`.

**Cost.** 32 single faults on three-transits gave the same pages and as many verdicts before and after the first three rules.

**What is left.**
- The second verdict may be dated from the echo that its flows had before: 90 s early at worst in five seeds. The last look that showed spared flows bounds the date only where there was one.
  The test first asked for a date within 15 s, and no longer does.
- Beside bursts, a fault of 10% took 22 to 62 s to show in five seeds.
- Two uplinks that die in the same second may share one verdict, which lists both.
- A second fault that spares flows, or shares no prefixes with a named transit link, is still muted up to twice the traffic.
- A named delay's echo now and then gets a verdict of about 1% of traffic, with one fault too.
