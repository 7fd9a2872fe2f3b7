# Flow records were misread, or dropped whole

**Found by** an outside tester (a model), with softflowd and mock exporters.

**How it showed.** Weights were a hundred times off under RFC 5477's sampling, or with two samplers. Two exporting processes on one router turned byte counts into targets. Bytes in another standard field, zero padding, a service tag, an entropy label, an unknown next hop, a vendor's sample or one set with no template each lost a record or a datagram. Our own and reserved addresses became targets.

**Cause.** goflow2's producer keeps one rate for a domain and one set of templates for an address, and lets the last field win. Its sFlow decoder stops at the first part that it does not know.

**Fix.** The producer is gone. `netflow.go` reads the decoded fields, with templates by port and rates by sampler. `sflow.go` steps over all but the records that it needs, and gopacket finds the IP header.

**Test.** `TestRecordsMeanWhatTheirStandardSays`.

**Cost.** An IPFIX exporter that changes its port is not understood until it repeats its templates. A record counts by its first IP header, so tunnelled traffic counts for the tunnel's end.

**Left.** The agents' own probes count as traffic, so with unsampled records a target never expires. No record says who is an agent, and customers use the probes' ports too. `TestKnownAnAgentsOwnProbesCountAsTraffic` shows it.
