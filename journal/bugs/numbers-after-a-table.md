# Files that had been through a table were refused

**Found by** an independent check (model-run), and then by changing each field of the real Atlas, scamper and mtr samples to null, and each whole number to `5.0`.

**Cause.** Table tools write `5.0` in a column that has gaps, and null in the gaps. The decoder takes only `5` for a whole number. A null `agent` or `report` picked the wrong format.
Three nulls were misread in silence: `prb_id` became probe 0, `mpls` became a tunnel, and a hop with no number was dropped without being counted.

**Fix.** The retry that took quotes off numbers also rewrites whole ones. A null is absent when the format is picked and in ICMP extensions. A result with no `prb_id` is refused, and a hop with no number is counted as skipped.
`3.5` packets and a null `timestamp` are still refused, with the line and field.

**Tests.** `TestAFileThatWentThroughATableReadsTheSame`, `TestAHopWithNoNumberIsCountedAsSkipped`. **Cost.** Such a record is decoded twice.

Files saved in other ways (encodings, line ends, quoted numbers) were tried on all four formats. Each gave the same result or was refused with its line.
