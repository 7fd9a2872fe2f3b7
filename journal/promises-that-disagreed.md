# Pages of the manual that disagreed

A reader (a model) listed the places where two pages of b632c0dd promised different things. These were settled by reading the code. Those that hid a bug have files of their own.

| about | settled |
| --- | --- |
| When a blind site is behind | Both were true. It is listed in 12 s, and counts towards `stale` at 60 s. |
| `unconfirmed`, at once or after 10 minutes | Health says it at once. The verdict, and so the page, waits for 10 minutes in which its sites report. |
| A dead new branch beside the only link | `undetermined`. The other page was out of date, as `TestADeadNewBranchBesideTheOnlyLinkIsUndetermined` shows. |
| Missing batches | The rule still held, and is back in the manual. |
| `dropped`, `between_sites`, `echoed` | Still served, and documented again. |
| A rate of 0 in a scenario | It sets no limit, and the agents' default applies. |
| `healthy` with no filter, beside a dead host's verdict | The narrower reading stays, and the guarantee now says so. A fleet with 400,000 targets always has a dead host, so the wider one would never be green. Every read that asks about that host's prefix is `faulty`. |
