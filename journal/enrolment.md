# Enrolling a fleet with no signing key on the nodes

## The problem

Each agent needed a credential signed by the secret, by hand, and again every two years. For 3,000 agents an operator would script that,
and so keep the secret on a build server, or give one admin's credential to all. Nothing said who held one.

## Options

| design | a node holds | why not |
| --- | --- | --- |
| Nodes hold the secret, and sign | The secret | One stolen node means replacing every credential. It cannot be revoked. |
| Nodes hold an intermediate key | A key that makes agents | Released authorities have a path length of 0, so it would be a second kind of token. Revoking a node would have to end every agent that it signed, or leave its forgeries good. The list of holders would still need the log. |
| The agent has a key pair, and a client certificate | Public keys | The safest against a node that steals what it sees. But a node is trusted completely anyway, and each handshake gains a signature and a check. Handshakes are what an overloaded node can least afford. |
| **The agent draws a bearer key, and the log keeps its digest** | Digests | Chosen. |

Only the last was built. The others were weighed on paper.

## What follows from the agent drawing the key

No answer holds a secret, so none can be lost. The agent saves the next key, sends it with the last, and saves again. The cluster knows it by one of the two
however that ends, and a repeat is recognised by the new key alone. So there is one request for enrolling, renewing and repeating either, and no table of requests.

- The id comes from the first key's digest, and stays. Had each renewal made an id, a thief could renew between `list` and `revoke`. Had the agent chosen it, it could choose an admin's, and be revoked only together with that.
- A renewal replaces the key. One that only moved the date would serve a thief as well as the agent.
- The agent renews at each start and every 24 hours of its own running. It never compares a date, so its clock does not matter.
- A node that does not know a key reads the quorum before it refuses. A client takes 401 for the cluster's word and tries no other node, so a node restarted from an old disk would have stopped every agent that had renewed since.

## Caught on the way

- A revoked agent still has its token. In the first design it would have enrolled again within a minute. It now says which id it had, and is refused.
- Replacing a leaked secret would have left the keys that a thief had enrolled. Each record now names the secret that it was made under.
- Until it had a key, the agent showed its token. An old spool's batch would be refused as `forbidden`, and that sets a batch aside for good once another has been taken. It now shows a key that nobody knows.
- A token for a week would have set off `HopscopeCredentialExpiring` at its first use.
- `credential list` had a row with no name, for callers of the paths that need no credential. Only the trial with real commands showed it.

## Cost

On three cores of a busy Xeon.

| | issued | enrolled |
| --- | --- | --- |
| Knowing a batch's sender, among 3,000 (`BenchmarkIdentify` in `serve/server`) | 0.45 µs | 0.60 to 0.65 µs |
| Locks on the state, and allocations, for that | 1, 0 | 1, 0 |
| The header's token | about 250 bytes | 31 bytes and the name |

The difference is one SHA-256 block. A cache of keys would save it, but would keep them in memory and need ending at each renewal.

3,010 agents, started 1 ms apart against three nodes on those same cores with a token for 3,000, were done in 3.03 s, twice. Exactly ten were refused.
Their records first added 5 to 8 ms to the part of a checkpoint that acknowledgements wait for. They are now copied there, and encoded afterwards.
The Prometheus library takes the agent's program from 17.1 to 21.6 MB, unstripped.
