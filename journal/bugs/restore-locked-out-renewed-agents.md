# A restore locked out every agent that had renewed

**Found by** an outside tester, at 7273763c.

**How it showed.** After a restore, agents were told that another agent held their name, and the id given was their own. Agents renew daily, so a day-old backup stopped the fleet.

**Cause.** The log knows an agent by one key. The restored log had an earlier one, which the agent had thrown away.

**Fix.** [Vouchers](../vouchers.md). An agent also heeds a refusal 20 s after its last renewal, and retries at least that often. Both were a minute.

**Tests.** `TestWhoComesBackAfterARestore`, `TestAnAgentOutlivesARestoreOfAnyAge`, `TestOnlyATrustedNodeOfTheClusterVouches` and `TestARestoreLetsInEveryLawfulAgentAndNoOther`.

**Cost.** One signature and two checks for each renewal, and none for a batch. In an outage, an agent whose renewal is due asks three times as often.

**What is left.** An agent of 0.1.2358 keeps neither old keys nor vouchers, so nothing can prove it. It is locked out as before.
