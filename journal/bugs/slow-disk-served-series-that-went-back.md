# A slow disk served series that went back

- **Found by** a tester (a model), on real processes. The leader gave a step with 195 probes, and then a follower had no point for it, 9 s after it ended.
- **Cause.** To save CPU, a reader did not wait for a file whose last write had taken over 0.1 s. It was served unless the file was 30 s behind.
- **Fix.** A question about a period waits for the additions that came before it, and is refused after 3.5 s. Remote write and the look-up of a forgotten verdict need nothing so new, and are unchanged.
- **Left.** The past on an incident's or a look-up's page may still lack the last 30 s. It has one second in all, so a wait would cost the chart just when the node is busy.
- **Test:** `TestASlowDiskAnswersWithAllThatCameBeforeTheReadOrNotAtAll`. On real processes with syncs of 1 s, 0 of 211 answers went back, and 86 of 255 before.
- **Cost.** Each such read can wait for two writes, also if it asks about old times. A node that is read without pause writes without pause, on up to one core. That is not measured at Kestrel load.
