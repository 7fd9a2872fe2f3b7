# A restore gave a lost verdict's id to another fault

**How it showed.** Ids are a counter in the solver. After all voters were restored from a backup, the next fault took an id that the lost history had paged under, and a receiver merged the two.

**Why it was left.** The nodes cannot tell such a restore from an outage. That was the wrong question: ids need only differ, so they can change after every outage.

**Fix.** After over 10 s without a cut, new ids end in the time, as they did after an accepted loss. The cost is longer ids. Ids made of the time alone would have changed every example and scenario.

**Test.** `TestAFaultAfterARestoreTakesNoIDOfTheLostHistory`.
