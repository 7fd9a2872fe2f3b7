# `steer` judged nested prefixes alone, and kept its caps only when it moved

**Found by** an outside tester (a model), with five scripts on Linux routers.

**How it showed.** A /18's route took a listed /24 into a black hole, and past `--max-share`. A /18 whose first /24 was listed too never moved. A target probed at an outside address had a made-up /24 announced. New weights passed the cap, and after an outage light prefixes kept the heavy ones' places.

**Cause.** A flow counted for the longest match of its address, and not for the targets that are probed there. The controller never asked what a route covers, and looked at the caps only when it added a move.

**Fix.** A flow counts for each target at its address, and a row says how many listed prefixes lie inside it. `grant.go` shares the caps out afresh at each reading. Each prefix inside a moved one is moved or held.

**Tests.** `grant_test.go` in `internal/steer`, and `TestEachTargetAtAnAddressHasItsRow`.

**Cost.** A prefix stays on a lossy way if a listed one inside it is not probed from that site. Holds take places under `--max-prefixes`.
