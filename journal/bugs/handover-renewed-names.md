# Each handover counted as proof of a name

**Found by** an outside tester, who read the code after repaired links had stayed named for a minute and more.

**How it showed.** While other loss kept its witnesses hurt, a repaired link's name went after 15 s, or after 87 s if the solver had stalled for 32 s. With a handover every 50 s it never went.

**Cause.** A name had a deadline, which five places pushed on from the present. Adopting a verdict gave it 60 s, and a placed stretch 40. A trial also renewed it with a proof of any age.

**Fix.** An incident keeps one `ProvedAt`: the time of the last probes that showed the harm at its place. The record holds it, at most 5 s behind.
A name goes 15 s after that while its witnesses suffer, and 52 s after it in any case. A handover only waives the first. An earlier release's verdict is dated by its evidence.

**Test.** `TestNoHandoverRenewsAName`, `TestATrialThatRepeatsAnOldProofRenewsNoName` and `TestANameHasTimeToBeProvedAgainAfterAHandover`.

**Cost.** A handover that stalls the solver for 30 s leaves about 20 s to prove each name again, where it left 60. The name is `retesting` meanwhile, and keeps its page. Each named verdict's record is logged every 5 s.
