# Atlas and scamper files were refused or misread

**Found by** independent checks of field reports and outside workloads, made by models.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| An Atlas ping with `"sent":"3"` was refused. | Fields that were once ignored are now read, and only as numbers. | Any number in an Atlas or scamper record may be in quotes. | `TestNumbersInQuotesAreRead` |
| A scamper `tbit` record failed its file. | scamper was known by `version`, which that type lacks. | It is also known by `start` or `userid`, and the record is skipped and counted. | `TestScampersOtherRecordsAreSkippedAndCounted` |
| An `mtu` reply made its hop silent. | It comes from the router before, so the hop seemed to have two addresses. | "Packet too big" is no answer from the hop, in scamper's IPv6 traces too. | `TestPacketTooBigIsNoAnswerFromTheHop` |
| A target that answered at hop 255 was "not reached". | The map dropped TTLs past its limit. | The target lies past the hops that were tried, behind at least one unknown router. | `TestAnAnswerToALastTryAtTTL255Arrives` |
| `paths` printed 0.0 ms. | Only probes give a round trip, and the flow had none. | It says that none was measured. | `TestAPathWithNoTimedProbesShowsNoRoundTrip` |

**Cost.** The distance of a target that answers only at hop 255 is a lower bound. Reading `mtu` replies otherwise changes those records' ids, which [reimport-after-upgrade.md](reimport-after-upgrade.md) deals with.
