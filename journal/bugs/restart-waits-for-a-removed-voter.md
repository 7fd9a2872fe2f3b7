# A restart waited for a voter that had been removed

**Found by** an outside tester, at b632c0dd.

**How it showed.** After `cluster replace` or `remove`, with the old voter still in `--peers`, a power loss left the cluster down with every voter up.

**Cause.** The guard against old disks kept one bit: `--peers` has grown. While it was set, any peer that was no voter counted as one still to be added. A log that had removed it looked like a log that had never heard of it.

**Fix.** A membership now lists its former voters, each with the version that removed it. A directory keeps which peers are new, and the version before they were listed. A peer that has voted since then is accounted for.

**Test.** `TestARestartWaitsForNoRemovedVoter`. A voter that comes and goes between two starts was not in the report, and failed too. A tester then found that the first version missed a node that is removed before it gets its vote.

**Cost.** Log format 3.

**Not chosen.** Forgiving every former voter is simpler. But a machine that is removed and later added again would then lose the guard.

**Left.** An earlier release's log does not say whom it removed. Its upgrade is a restart, so the changelog says to take removed voters out of `--peers` first.

## The search

`TestTurnover` plays ten random steps by the manual: adding, adding again, removing with or without tidying `--peers`, restarts, wiped disks and power losses. Each restart with all voters up must serve. Disks from before a voter was listed must elect nobody without it.
1,000 seeds pass, with 2,606 power losses and 963 rollbacks. None stalled. Seed 2 catches both planted bugs: forgiving no former voter, and waiting for no new one.

It found one gap in the guard, which this fix opened. A former voter is added again, and the others are rolled back to just before that. They forgive it if its removal may have come after their last start:

- They have not restarted since the removal. Their disks and flags are then those of the third case above, which must serve. No rule has both.
- Their last start was on an empty disk, which records version 0. This can be mended, by recording the version at which the node caught up. That needs a new segment header in mid-run, and was not tried. `TestAVoterThatIsAddedAgainGuardsAgainstOldDisks` is expected to fail.

The search leaves both out (`isNewTo`). A wrong guess was that the disks had not yet saved the removal as committed: the store saves that at once.

## Why a log from b632c0dd is not mended

The removed voters could be read from membership entries that are not yet trimmed. But that release keeps one bit, and not which peer was new, or since when.
Take A, B and C, list and add D, and remove C. Or go on from there: take C out of `--peers`, restart, list it again, restart, and copy the disks before adding it.
Both have the bit set, the same peers and the same memberships. The first must serve, and the copies must wait for C. Only old segments' headers differ, and those are trimmed after `--retain`.
So it waits, as b632c0dd itself does, and says which peer to take out. This is from reading that release's code.

## The gap is a known issue

The guarantees had gained a caveat for the first gap. That is gone, and `TestKnownAVoterAddedTwiceBetweenTwoStartsDoesNotGuardAgainstOldDisks` shows the bug.
No rule at the start can close it. Nor can `cluster add`: see [what was tried](voter-added-again-is-no-guard.md).
