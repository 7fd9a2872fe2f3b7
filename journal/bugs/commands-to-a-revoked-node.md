# Commands went to a revoked node

**Found by** an independent check of the operator's tools.

**How it showed.** A retired node came back with an empty disk, as a cluster of one. Reads shunned it. `targets set` and `credential revoke` gave it the admin's token, and exited 0 with nothing changed in the real cluster.

**Cause.** A client asks the other servers that it was given whether a node is revoked. A command must go to one node, so it made a client with one server, which had nobody to ask.
`audit`, `cluster list` and `cluster recover` did the same.

**Fix.** `client.NewOfOne` calls one node and keeps the rest as witnesses. Every call to a single node goes through it.

**Test.** `TestACallToOneNodeIsVettedByTheRest`, and the first script.

**Cost.** Up to a second for each command while a witness is silent. With one address in `--server` there is still nobody to ask.
