# A name outlasted its repair beside loss on a way back

**Found by** an outside tester, on the real programs and on generated networks.

**How it showed.** A link that was named in both directions stayed named for as long as a later fault on all replies lasted. A `return_path` stayed named after its repair too.

**Cause.** A name is withdrawn once its siblings suffer alike, but that test skipped names in both directions. A return path was renewed by any harm under its id, another fault's too.

**Fix.** The test holds for every name. Only harm to the prefixes that a return path lists renews it.

**Tests.** `life.txt`, "a name in both directions is withdrawn once its siblings suffer alike", and `TestOnlyItsOwnPrefixesRenewAReturnPath`.
On 10 seeds of the tester's network, 4 names stood a minute after the repair, and now none. All are withdrawn within 24 s of it.

**Cost.** A true name in both directions is withdrawn if a second fault hurts its siblings as much, as one in one direction always was.
