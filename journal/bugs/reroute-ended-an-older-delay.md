# A harmless reroute ended an older delay

**Found by** an independent check of the fixes to the verdicts, made by a model.

**How it showed.** A delay had no place. A minute later routes changed elsewhere, and the verdict left the list while the delay lasted.

**Cause.** Once a verdict was put down to a reroute, its harm was replaced by one that may become usual, however much older it was. Such a harm is dropped when its gauges stop ringing.

**Fix.** A delay keeps its first harm if that began over 25 s earlier, and its size is the same within a quarter. Only probes against the old round trips end it.

**Test.** `TestAnUnplacedDelayOutlastsAReroute`. The fix was checked in virtual time only.

**Left.** The verdict's reason still says that round trips rose as routes changed. A reroute that shortens the round trip by a quarter of the delay or more can still end it. One that lengthens it [no longer does](reroute-left-a-delay-open.md).
