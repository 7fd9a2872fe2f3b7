# A steady 3% loss was shown as 14%

**How it showed.** With a constant added to the seed of the draws, the recount contradicted "a fault that lasts keeps its name". The name was right. The loss went from 3.1% to 14% at 149 s, and stayed.

**Cause.** The mean over bursts is taken from the witnesses' counts, a window of 80 s whose oldest slots have few probes. There 7 of 33 were lost, which passed for a burst.
A lone burst is averaged only up to its own end, so the other 12,000 probes did not count. Once it had left the window there was no spell, which says nothing, so the figure was kept.

**A wrong guess** was that the witnesses had resized the verdict after a chance rise. They do read 11% for a second at 200 s, but the figure had been wrong since 149 s.

**Fix.** A lone spell is no burst if the rest of the window surely has harm, and over twice its losses. That run now ends at 3.1%.

**That was half of it.** In `TestMendedClaims`, a verdict of 3% then showed 25% for 75 s. Its witnesses were a second old, and had sent 10 probes: the one loss was the burst, and the rest were too few to speak against it.
I first suspected the budget for looks, which had only dealt the dice again. A burst now needs three lost probes. That changes the figure that is shown, and no probe.

**Left.** Loss that really comes and goes is sometimes shown at over three times its mean. The floors of `internal/solve` list those scripts.
