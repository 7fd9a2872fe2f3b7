# Credentials never expire, and curl trusts a revoked node

This bug is open. No change was made.

**Found by** [the project's own records](credentials.md).

**How it shows.** A node's certificate is still good after 100 years. Once the node is revoked, Hopscope's own commands and agents shun it, since they ask the other nodes. curl, Prometheus and browsers do not ask, and would send it their token.

**Cause.** Certificates are valid from 1970 to 9999, so that a node whose clock is wrong can reach the nodes that would outvote it.

**Rejected, on paper.** Short-lived certificates need the secret online to renew them, and a wrong clock would cut a node off. A signed list of revocations needs the secret too, which an admin does not have.

**Meanwhile.** Take a revoked node's name out of DNS and of each client's list. To end all trust in it, replace the secret.

**Expected to fail.** `TestCredentialsExpire`, `TestAPlainTLSClientRefusesARevokedNode`.
