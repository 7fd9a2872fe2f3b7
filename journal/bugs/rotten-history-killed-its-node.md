# Rot in `HISTORY` killed its node at each start

- **Found by** a tester (a model), in 1 of about 160 random damages: `found bad pointer in Go heap`.
- **Cause.** The bit was in an offset of an inline bucket. bbolt copies an unaligned one to the heap and adds the offset unchecked, and no `recover` catches the collector. A length that it allocates, or a ring of branch pages, ends the process too.
- **Fix** (`archive/pages.go`). Before the file opens, its branches, free list and leaves of buckets are read with bounds. A file that fails is set aside and copied again.
- **Not chosen.** bbolt's `Check` follows the same offsets. A child process would pass whenever its collector did not run at the wrong moment.
- **Test:** `TestRotThatWouldEndTheProcessIsFoundBeforeTheFileOpens`. Without the fix the test's process dies.
- **Cost.** A start reads each branch page and one leaf under it. The check knows bbolt's page layout.
- **Left.** Such rot in a file that is already open can still end the process once. The next start finds it.
