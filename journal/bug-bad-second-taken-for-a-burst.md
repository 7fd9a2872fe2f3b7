# A steady 3% loss was shown as 14%

**How it showed.** With a constant added to the seed of the draws, the recount contradicted "a fault that lasts keeps its name". The name was right. The loss went from 3.1% to 14% at 149 s, and stayed.

**Cause.** The mean over bursts is taken from the witnesses' counts, a window of 80 s whose oldest slots have few probes. There 7 of 33 were lost, which passed for a burst.
A lone burst is averaged only up to its own end, so the other 12,000 probes did not count. Once it had left the window there was no spell, which says nothing, so the figure was kept.

**A wrong guess** was that the witnesses had resized the verdict after a chance rise. They do read 11% for a second at 200 s, but the figure had been wrong since 149 s.

**Fix.** A lone spell is no burst if the rest of the window surely has harm, and over twice its losses. That run now ends at 3.1%.

**Left.** Loss that really comes and goes is sometimes shown at over three times its mean. The floors of `internal/solve` list those scripts.
