# `lab router` held back every agent after `lab agents` was killed

**Found by** an independent check.

**How it showed.** After a `kill -9` and a restart of `lab agents`, no probe was sent for 10 s.

**Cause.** The router waited that long for the old process to take its packets, and raised the alarm that holds agents back.

**Fix.** A hub is forgotten as soon as another has taken its last agent. On real processes, probing now resumes within 2 s.

**Test.** `TestARouterDoesNotWaitForAHubWhoseAgentsHaveAllMoved`.

**Cost.** None. Agents that are killed and not restarted still hold the others back for 10 s, since the router cannot tell them from slow ones.
