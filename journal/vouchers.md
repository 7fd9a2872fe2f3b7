# How an agent proves itself to a restored cluster

## The problem

A restore takes the log back past renewals, enrolments, moves and replaced hosts. Every lawful agent must come back with no step on its host.
No revoked agent may, once its id is revoked again, and no other host may take a name.

## Options

Only the last was built. The others were weighed on paper.

| design | renewed | enrolled since, token ended | why not |
| --- | --- | --- | --- |
| Take the id and a good token | Only while the token lasts | No | Ids are no secret: the refusal of a taken name gives it. A stolen token could take every name. |
| A lasting secret beside the key | Yes | No | A copied disk image could take the name back for ever. Today the first renewal ends a copy. |
| The agent keeps its old keys | Yes | No | A backup may hold any of them, so none can go, and a crash loop adds one a second. A newcomer gets a new id. |
| Stop renewing | Yes | No | A stolen key would last. |
| **A node signs the log's record, and the agent keeps that** | Yes | Yes | Chosen. |

[Enrolment](enrolment.md) was designed so that no node can issue. A voucher gives a node no new power: until it is revoked it can write the log anyway, and its vouchers end with it.

## The rule

A voucher counts only with its key, and only if it is later than what the log has for that name.

- For the same id, it must count more keys. So a copy that lost the race stays out.
- For another id, the name must be free, or the voucher must list the holder as revoked before it. That revocation is then restored, unless its author is revoked.
- Its token may be revoked, as after any rollout, if that came later than the enrolment.

## Caught on the way

- The first form refused any voucher with a revoked token. Putting the saved revocations back would have locked out a whole rollout. Taking them all would have let a thief's forgotten agents past `revoke --enrolled`, hence the id that stands for them.
- To order two holders by their dates would have let a newcomer, who took a name that only looked free, pass for a lawful replacement. So the record lists whom it replaced.
- A voucher from a forked history could have carried a revoked admin's revocations past the rule that salvage has for those.

## Limits

A voucher dies with the credential of the node that signed it. To revoke all nodes' credentials in the disaster itself therefore locks out the agents, as before.
A thief with the backup's own key can renew it more often than the agent has, and keep the name until the id is revoked.
