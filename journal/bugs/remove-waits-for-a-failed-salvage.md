# `cluster remove` waited in silence for a failed salvage

**Found by** an independent check (model-run), and listed as a known issue.

**How it showed.** Asked of any node but the one with the unreadable `stray-` folder, `remove` and `replace` hung.

**Cause.** A node told the others that it had a folder to hand over, but not that this had failed.

**Fix.** Its hello carries the folder and the cause. Every node refuses from that, itself included.

**Test.** `TestANodeStaysUntilItHasHandedOverItsStrayLog` now asks another node too.

**Cost.** None.
