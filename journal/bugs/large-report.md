# A report over 32 MiB never entered the log

**Found by** a model's check of the core. One import stopped the watermark for good, and the log grew by 25 MB a second.

**Cause.** All pieces of an output were proposed at once. The log refused those past its queue, and each new offer began at the first piece.

**Fix.** A copy offers 8 MiB at a time from where the book has got to. Bytes that arrive count as progress, both for its twin and for placement. The leader's gate drops repeated pieces.

**Test.** `TestAnOutputOfAnySizeEntersTheLogOnce`. **Cost.** None seen.
