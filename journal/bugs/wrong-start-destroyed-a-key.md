# One start with a wrong token or name destroyed an agent's key

**Found by** an outside tester, at 7273763c.

**How it showed.** Agents were started once with a staging cluster's token, or a mistyped name. With the right options back, each exited: another agent held its name.

**Cause.** The file held one identity, and a new one was saved over it before the first request.

**Fix.** The file keeps one for each cluster and name, up to 64 others. Waiting for the cluster's answer would not do: a mistyped name with a good token is taken.

**Test.** `TestAStartWithAWrongTokenOrNameLosesNoKey`.

**Cost.** None. The file has only gained fields, so an earlier agent still reads it.
