# A firewall's resets passed for a shorter way back, or for an open port

**Found by** a tester, on Linux routers. The fixes were tried only in the emulator.

**How it showed.**

1. One of two last routers began to reset all TCP, and every host read `healthy`.
2. A lone last router reset one flow in four. When it later reset them all, the hosts still read `healthy`.
3. A firewall dropped the probe port and reset other TCP. Its verdict turned `unprobed`, and outlasted it.

**Cause.** In 1 and 2, some twins got further and no router lay beyond, so the resets were vouched for, for good. In 3, the firewall's reset of port 443 counted as a passed control, and the pinned flows ended.

**Fix** (`agent/lastrouter.go`, `agent/filtered.go`).

1. Ways back are dealt without regard to the way out. So 24 flows of port 443 are asked which last router they meet. If that alone decides which are reset, it is a firewall.
2. Such answers are believed only on probation. They are challenged again once a flow has turned to them, and 48 in a row have come from there.
3. A reset from nearer than the host is no passed control.

| right, of 20 seeds | before | now |
| --- | --- | --- |
| 1: the resets are losses, and nothing else is | 0 | 20 |
| 2: all is lost once all is reset | 0 | 20 |
| 3: pinned flows last, at a transit router and at the last | 0 and 0 | 20 and 20 |

With three sites and one of four last hops, the verdict came in 15 to 21 s, held and cleared, on 20 seeds of 20.

**Wrong turns.**

- An exploring flow met the firewall first in 5 runs of 20, before any kept flow had changed. Its probation now ends with the first flow that does.
- Probation for hosts that ignore pings doubled the false loss of one run. They get none.
- A new, shorter branch set off the 24 flows in 3 runs of 20. They are not sent if a way out has just changed.

**Tests.** All of `agent/lastrouter_test.go`. Two of them guard against false loss, and passed before.

**Cost.** 48 more probes in such a challenge. Of 240 runs with shorter routes or uneven ways back, 28 made false loss before, and the same 28 do now.
The 120 in which routes changed sent the very same packets. Of the 120 in which only the hosts' ways back were shortened, 17 sent others: such a host can look just like this firewall until it is asked.

**Still open.** A lone last router that resets only some flows is believed while others pass: no probe tells it from uneven ways back.
The test needs 16 of the 24 flows to hear their last router and an answer. So it should fail among routers that ration replies, and for hosts that ignore port 443. Neither was tried.
