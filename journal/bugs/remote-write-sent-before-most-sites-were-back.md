# Remote write sent an outage's minutes as soon as one site was heard

- **Found by** a tester (a model), on real processes.
- **How it showed.** With three sites of five cut off for 250 s, a minute went out with 16,414 of 27,753 probes. With all cut off and one back 20 s early, it had 4,315 of 25,884.
- **Cause.** The log [notes such an outage](remote-write-waited-for-each-leader.md) only at its end. Until then, any stored result let a minute go.
- **Fix.** A minute also waits while the evidence is over 20 s behind the watermark, and stopped before the minute was due. That wait ends 10 minutes after the outage began, for sites that are gone, or after the minute's end, for sites that are always late.
- **Tests:** `TestAnOutageOfMostSitesShowsWhileItLasts` and `TestRemoteWriteWaitsForMostSitesForTenMinutesAtMost`.
- **On real processes,** with three sites of five cut off for 112 s, the minute in which that began was held, and then equalled the history.
- **Cost.** When most sites go for good, remote write stops once for up to 10 minutes. Evidence that is always 20 s to 10 minutes late delays every minute by as much, up to 10 minutes after its end.
- **Still open.** After an outage of over 10 minutes the first site to come back still sets it off: `TestKnownTheFirstSiteBackFromALongOutageSetsRemoteWriteOff`. The wait would have to count from that site's return, which the log does not keep. Nothing was tried for it.
