# The seven limits, checked

A model that wrote none of them read the limits in `docs/guarantees.md`, their tests, and the ledger's code. It tried no fix. The manual says that in each the nodes see the same as in a lawful case. That holds for five, and two are choices.

| limit | is a fix possible? | why |
| --- | --- | --- |
| A spoilt copy is believed until its twin catches up | **Yes, in part.** | An answer could wait until both copies agree. Every answer would then go at the slower copy's pace, and a lone copy would still have to be believed, or a dead node would stop verdicts. Bad memory is outside the fault model, so this is a choice. |
| A rolled-back majority serves | **No.** | Its disks, flags and messages are those of a lawful restart at the time of the copy. Only a witness outside the disks could tell, or an operator's word at every full restart. The salvage that should follow has [a gap](bugs/two-histories-in-one-term.md). |
| A fast clock in a tie | **No.** | After a reboot of both, "a second has passed and A is an hour fast" reads exactly as "an hour has passed and B is an hour slow". Taking the earlier would serve hour-old evidence as fresh. Waiting for an agent avoids both, but lets one wrong clock stop the cluster. |
| A new voter's clock, with no logged offsets | **No.** | The same pair of cases. Preferring the founder passes this test, and hides an outage when the founder's clock is the wrong one. It ends once offsets are logged. |
| curl trusts a revoked node | **Not at once, but it can be bounded.** | A client that talks only to that node cannot learn of the revocation. Certificates that last hours, renewed by a quorum, would cut two years to that. They need a signing key in the running cluster, which nodes with issued credentials do not hold. A revocation list for `curl --crlfile` would help those who fetch it. Both are new features. |
| Equal records in two files count once | **No.** | The input is byte for byte a file and its copy, which must count once. Only the user could say which is meant. |
| An mtr report that c4e8eda misread counts again | **No.** | The cluster keeps only the hash of the misreading, which another report can share. Honouring it was [tried](bugs/reimport-after-upgrade.md), and dropped a lossy report. |

## Why the two choices have no whole fix

A later reader tried no code either, for these reasons.

- **The spoilt copy.** With its twin dead, a spoilt copy and a sound one that was given other evidence say the same. The watermark must move within 5 s of that death, so the lone copy is believed. Agreement needs three copies of each shard.
- **The revoked node.** A plain client's handshake with it is the same bytes before and after the revocation. Short certificates bound the time, and never to nothing.

## The page after an accepted loss

The manual lists it below the table. While the disks that knew the verdict are gone, no node has its key, and a cluster that lost a paged verdict sees the same as one that lost none. So only the receiver can tell.
A node could ask Alertmanager for the alerts that it holds, and end those of an earlier history. That takes a new kind of request and the right to read there, and does nothing for a webhook, which already gets `open`.
It would also end the page for a fault that goes on, unless it waited for the new history to name that again. It is a new feature, and was not tried. [Other options](bugs/alerts-follow-fields.md#a-page-from-a-lost-history) were rejected earlier.
