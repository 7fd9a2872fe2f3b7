# A long do-not-probe list never crossed a slow link

**Found by** an outside tester.

**How it showed.** With 250,000 addresses and 2.2 Mbit/s, an agent went on probing a forbidden address for good.

**Cause.** The client took an answer that was still arriving for a slow node, and asked all five. They shared the link, and all were cut off after 8 s.

**Fix.** Each 8 KiB that arrives holds back the next attempt, and starts the time-out again. The node goes on writing for as long as the agent reads.

**Tests.** `TestAnAnswerThatIsStillArrivingIsNeitherRepeatedNorCutOff`.

**Cost.** A client stays with a node that sends a long answer at 90 kbit/s. Two batches in flight may each bring the list, so that agent stopped within 30 s, not 6.
