# Thirteen tests failed on a nearly full disk

**Found by** CI, on a commit that had passed the same script on the same machine half an hour before.

**How it showed.** Thirteen tests of `go test ./...` failed together: seven of the ledger's on old entries, and six of the server's and the pages' on history and checkpoints.

**Cause.** A node calls its disk short below 1 GiB. It then trims old entries and stops its history, as it should. The tests' nodes read the real disk's room.
The machine's was not recorded, so this is inferred: with 400 to 900 MB free, all thirteen fail (and a few more), and with room none does.
What filled it was most likely our own build cache. Each checkout at a new path adds its own copy, and the cache grew by 7 GB in 40 minutes of parallel work. CI's fresh clone then added one more.

**Fix.** Nodes that run inside a test see a roomy disk (`roomy.FS`), unless the test is about a short one. With 600 MB free, the three packages now pass.
Tests that start the real program still need the room, and the README says so. `.ci/run` checks it after the build and fails at once with the figure, since the cause was nowhere in the failures' output.

**Cost.** None in the product.
