# A second survivor captured the empty nodes

**Found by** a tester who lost three of five voters, and gave one survivor `--force-alone`.

**How it showed.** `cluster add` waited for ever while the other survivor ran.

**Cause.** An empty node believed the first voter that greeted it, and changed its mind only if no voter of that cluster answered with a disk.

**Fix.** While that cluster has no leader, an empty node also follows a leader that has added it. It has nothing to lose, and an operator asked for it.

**Test.** `TestAnEmptyNodeJoinsTheSurvivorThatAddsItThoughAnotherGreetsIt`.
