# Six outside networks each got a false claim

**Found by** outside workloads, made by a model that wrote none of the code. Each repeated in virtual time at 14f837d.

| network | at e3361bd | test |
| --- | --- | --- |
| A 3% fault on a way back got another provider's link named, on 3 seeds of 70. | [Fixed](named-on-hop-counts.md). | A replay in `TestMendedClaims`. |
| One with a link named before a fault | No false claim, and 12 of 12 faults named. | None. |
| One with only sick hosts | No false claim. | None. |
| One with many silent routers | No false claim, and 8 of 13 faults named. | None. |
| One with reroutes | No false claim, but two vague ones. 6 of 12 faults named. | None. |
| Another with reroutes | Open: [a hole hides a limited router](span-over-a-limited-router.md). | Expected to fail, in `TestKnownClaims`. |

The four with no false claim were run once more by `lab run --virtual-time`. Which fix mended each was not traced, and any change alters later probing, so one may owe that to luck. Their scenarios are not in this repository.
