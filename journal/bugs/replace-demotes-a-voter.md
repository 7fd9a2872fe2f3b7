# `cluster replace` took a voter's vote

Found by a model's independent check of the operator's tools.

**How it showed.** Replacing a worker by a voter, or by an address where nothing ran, exited 0.

**Cause.** The new node was given the worker's role with no check.

**Fix.** A voter is refused, and the old node stays until the new one is running.

**Test.** `TestAWorkerIsReplacedOnlyByARunningNodeWithoutAVote`.

**Cost.** None.
