# The agent's open bugs, and why they are open

These were reasoned about, and nothing was built for them. Each has its expected failure.

| bug | why |
| --- | --- |
| A tunnel passes for a hole until its first rationed error | Until then both give the same replies. Waiting for the error would delay the name of every true hole by as long. |
| A search passes a host that is down in its turn | A host that has never answered is no likelier at an address that was tried than at one that was not. Going back only slows the lap, unless silent prefixes are scanned faster. |
| An outage in a router's first seconds is taken for a limit | Only a second test tells, and that floods a limited router again: see [the limiter](bugs/outage-learnt-as-limit.md). |
| A gateway that starts to keep state | Its first drops look like loss, and are reported before the next test of two SYNs. Never overlapping SYNs would end it, and cap every order at one probe in a round trip. |
| A move onto a silent router | It looks like a router that has stopped answering. A hop that has long been silent could be withdrawn, which is true of both, and would leave more holes at limited routers. |
| Gateways with one address share a reply limit | Limits go by address in the shards, the centre and their saved state. Each would need the site. |
