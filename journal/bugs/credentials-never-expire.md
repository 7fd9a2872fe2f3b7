# Credentials never expired, and curl trusts a revoked node

**Found by** [the project's own records](../credentials.md).

**Problem.** Certificates were valid from 1970 to 9999, and tokens had no date, so that a wrong clock could cut nobody off. A lost credential worked until someone thought of revoking it.

**First verdict, which was wrong.** Expiry was rejected because "a wrong clock would cut a node off". That holds only if each host judges by its own clock. The cluster already has a time that a minority cannot move.

**Fix (way 1).** A new credential carries its end: a claim in a token, `NotAfter` in a certificate. Hopscope's own TLS is given a fixed time, and the guard compares with the median of the voters' clocks.
A client sends a node's end with its question about revocation, so the other nodes judge it too. curl and browsers check `NotAfter` as they always do.

| choice | why |
| --- | --- |
| The median, not cluster time | Cluster time never goes back. One day with a majority of clocks years fast would have ended every credential for good. |
| Two years | An expiry is an outage that we schedule. Renewal needs the secret, which is kept offline, so it must be rare. |
| Status, log, metric and alert from 30 days ahead; a page for the last 7 | A fleet's credentials are issued on one day, so all would end together. |
| The file's version stays 1 | The claim is optional. Programs of a0bae613 and c4e8eda read a new credential, and reached a new node with it (checked on real processes). |

Released credentials have no end, and keep working. **Tests:** `TestCredentialsExpire`, `TestCredentialsExpireByTheVotersTime` (one voter is ten years fast), `TestANodeWhoseCredentialHasExpiredIsShunned`,
`TestACredentialWarnsAndThenPagesBeforeItExpires`.

## A plain TLS client and a revoked node (way 3)

A node is revoked because someone else may hold its key. That holder runs no code of ours, and curl talks to nobody else. So the handshake after the revocation is, byte for byte, one that
succeeded before it, and only the date or the client's own files can make it fail.

| option | why not |
| --- | --- |
| A node that learns of its revocation stops serving | It passes the test and protects from nothing. |
| Certificates of a day, renewed by the cluster | Nodes would need the power to sign, and so would the revoked one. |
| A revocation list | It is a file at each client, signed by the secret. Browsers fetch none for a private authority. |

The trust now ends with the certificate, and holds only for that node's own name. The manual says to take the name out of DNS. `TestAPlainTLSClientRefusesARevokedNode` still shows it.
