# A lasting or creeping delay became normal

**Found by** an independent check of the verdicts, made by a model.

**How it showed.** A steady 60 ms that had no place was `cleared` while it lasted. A delay that grew by 1 ms every 2 s was never seen.

**Cause.** A flow that no trial followed took any delay for its usual round trip after 100 s. The usual round trip was also a moving mean, and its allowance grew with its own lag.

**Fix.** A flow keeps the least usual round trip that it has had. Once its mean and 20 replies in a row are 8 ms above that, it is slow against the old value.
A lasting delay becomes normal only while all that the flow has accepted is under 20 ms, or after routes were seen to change. The solver forbids it for any delay of half an open verdict's size or more.
A flow whose own trace shows a new route starts afresh, as before.

**Tests.** `TestOnlyADetourBecomesNormal`, and the scripts "a delay with no place lasts" and "a delay that creeps up".

**Cost.** A way back that grows 20 ms longer, with no traced route changing, keeps its verdict until it is undone. While a delay's verdict is open, detours of its size elsewhere stay slow too.
A flow's entry grew past two lines of the cache; the effect on speed was not measured.

**A wrong guess.** With only the reset to the old value, a creep to 60 ms read as 40: trials had taken the mean when they drew their flows. They now get the old value as soon as five replies are above it.

**Left.** A delay that was there before the first probe has nothing to be late against: the script "a delay from the first second" is expected to fail.
