# A file imported before an upgrade could count again

**Found by** the project's own records: the changelog and [import-identity.md](../import-identity.md).

**How it showed.** Atlas, scamper and mtr records that c4e8eda had imported counted once more, if a later release read them differently.

**Cause.** A record's id is a hash of what it was read as, so a better parser gives it a new id.

**Fix.** The parser also reads each such record as each earlier release did. If that gives other ids, `import` asks the cluster about them, and leaves out the records that it holds.

**Wrong guess.** Listing the old ids in the chunk would need no new request. But it would save them, and two mtr reports that differ can share an old id, so the second would be lost.

**A bug that the fix made.** Asking was not enough for mtr. Its reports have no time, so a healthy report's id was also the old id of a lossy one with other columns, and `import` dropped that one and exited 0.
An independent attempt to break the fix showed it. mtr now has no former ids (`TestAnMtrReportIsNotTakenForAnother`). So a report without the usual columns that c4e8eda imported counts once more, which is the lesser harm.
`TestAnMtrReportThatTheFirstReleaseMisreadCountsOnce` is expected to fail.

**Test.** `TestWhatAnEarlierReleaseImportedIsNotCountedAgain`. Its ids came from the code of c4e8eda and of 14f837d.

**Cost.** Other tools' traces and reports are built three times. There is one more request, `POST /v1/imports/known`, and a file that needs it cannot be imported through a node that is not upgraded.
What was counted under an old reading stays as it was read. An old `import` program that is run after a new one still counts such a record again.

## What cannot be fixed

Two real measurements that agree in every value, time included, count once if they lie in different files. Two files with one such record each are byte for byte a file and its renamed copy.
The first pair must count twice and the second once, so any rule that mends one breaks the other. A file's name or date is no help, since copying changes both.
`TestEqualMeasurementsInTwoFilesBothCount` shows it, and is expected to fail.
