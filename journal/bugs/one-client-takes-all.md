# One upload, or stalled watchers, shut out agents

**Found by** an independent stress check, made by a model.

**How it showed.** While a list of no stated length was being uploaded, every batch over 16 KiB got 429. At the limit of connections, watchers that had stopped reading kept theirs, and each new one was closed.

**Cause.** A body paid at once for the most that it might become, and for a list that was the whole budget. Only idle connections made way, and a watch is never idle.

**Fix.** A body pays for what has come, and for its parsing once it is whole. Lists have a budget of their own. When one runs short and bodies over a second old hold more than a quarter of it, the oldest is cut off.
At the limit of connections, the oldest request makes way if requests outnumber idle connections. Other nodes' streams and orders about members never do.

**Considered.** A share for each address or credential. Agents behind one NAT, or on one secret, would share it with the client that stalls.

**Failure.** The first version lost its mark on each connection, as `rounds.Serve` replaced the hook that set it, and every request from a peer failed. Its own test and runs on one node passed. The tests of clusters caught it.

**Tests.** `TestOpenUploadsLeaveRoomForLargeBatches`, `TestBodiesKeepToTheirBudgetAndListsHaveTheirOwn`, `TestStalledBodiesMakeWayOldestFirst` and `TestWatchersMakeWayAtTheLimitAndADrainDoesNot`.

**Cost.** Large bodies may take 768 MiB a node, where they took 384. One may now be refused after it has been sent. At the limit a healthy watcher may be cut off, and must connect again.
