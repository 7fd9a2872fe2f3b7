# Heavy loss passes for a limit on probes

This was fixed by [one test for a limit or a fault](../limit-or-fault.md).

**Found by** the fixes to eased and narrowed loss, in virtual time.

**How it showed.** A link loses 50%, from 5 s after another fault or from a fleet's 20th second. Its verdict first says that a limit on probes is unlikely, and 6 s later that it may be one. It has no name 40 s after the loss began.

**What is known.** Each case shows on 2 seeds of 4. The cause has not been traced. See also [the name that was lost as loss halved](name-lost-as-loss-halved.md).
