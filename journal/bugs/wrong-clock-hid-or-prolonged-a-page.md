# One wrong clock hid the page for no quorum, or kept it firing for hours

**Found by** an outside tester, at 7273763c.

**How it showed.** A node that started alone with a clock an hour slow posted alerts that had already ended. With one 8 hours fast, the page went on after the quorum was back.

**Cause.** Until its first read, a node dated alerts by its own clock. An end was never put before its start.

**Fix.** Until then, firing alerts go to Alertmanager without dates, so it uses its own clock. Webhooks get the node's best guess, from the time that it kept or its logged offset. An alert ends now, and its start gives way. Waits and repeats allow for a guess that falls.

**The first fix broke the page after a reboot.** The guess was held at the log's last time while the clock was behind that, so the alert's 10 s of patience never passed. A second tester found it by changing the boot id, which the first script had not. The guess now runs on from that time.

**Test.** `TestAWrongClockNeitherHidesNorProlongsAPageForNoQuorum`, `TestAGuessThatFallsPutsOffNoPage`, `TestAGuessFromASlowClockKeepsRunning`.

**Cost.** If such a node dies, its page lapses after `resolve_timeout`, 5 minutes by default, and not 15. A webhook's dates are still wrong if the clock was set while the machine was down.
