# A clock that was set back stopped trimming

**Found by** a model, as the cost of [an earlier fix](slow-clock-erases-raw-evidence.md).

**How it showed.** A node whose clock was set back across a restart kept all its entries for one more `--retain`.

**Cause.** A leap of cluster time was recognised by a rise in cluster time less the node's own. Setting the node's clock back raises that too.

**Fix.** A node also saves the cluster time that it last saw. No leap can be longer than cluster time has moved since.

**Test.** `TestAClockSetBackAcrossARestartDelaysNoTrim`.

**Cost.** One small file is written each minute, or more often with a short `--retain`. The outage itself, and up to a minute more, can still pass for a leap. That only keeps entries longer.
