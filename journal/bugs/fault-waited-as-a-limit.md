# A fault waited a minute to page, as if it were a limit

**Found by** putting a test's early onset [back](../tests-made-strict-again.md).

**How it showed.** 30% loss at an exchange paged after 60 s, where 20 s is usual, on 2 seeds of 30.

**Wrong guess.** The map's youth. The flows had 3,105 probes without a loss. But the alarm came within a second of the onset, so no probes showed the loss under the steady load alone, and the swings proved neither a fault nor a limit.

**Cause.** "May be a limit" held the page back even after the test had run, and had found no sign of one. It did so too when another trial of the same verdict had proved a fault.

**Fix.** On flows that were well, either gives the verdict another reason, which pages like any. No probing or naming changes.

**Figures.** 1 of the 30 seeds is still late. Of 75 runs with six policers and no fault, 18 had a verdict that may be a limit, and 2 got the new reason. That added one page, to the 13 runs that paged already.

**Tests.** `TestAnOutageOnAYoungMapPagesOnce`, and `TestHarmThatBeginsWithALargerNamedFaultPages` for the second trial.

**Cost.** A policer that fills up, and does not show itself in six changes of load, pages 40 s sooner, or where it would have ended first.

**Left.** A first trial that gives up early, and takes the fault for a limit, shows nothing until the next has run: `TestKnownAFaultThatIsTakenForALimitPagesLate`.
