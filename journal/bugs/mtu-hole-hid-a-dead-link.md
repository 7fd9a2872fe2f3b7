# An MTU hole hid a dead link behind it

**Found by** a tester (model-run).

**How it showed.** The dead link had no verdict in 4 runs of 5. The hole's verdict lost its `only`, and said that its link dropped half of all packets.

**Cause.** A finding explained all loss on its flows, up to three times its own rate. A hole's rate is 100%, so it took the small flows too, which it cannot hurt.

**Fix.** A finding takes only flows of the kind that it was shown to hurt. It leaves the others to any later finding, so that their loss does not change its kind.

**Test.** `behindhole.txt`. A dead link behind light loss is in `several.txt`.

**Cost.** None seen.
