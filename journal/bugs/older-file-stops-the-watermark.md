# An older file stopped the watermark

**Found by** an outside tester, with `older-file-stops-the-watermark.py`.

**How it showed.** Importing two recordings, the newer first, stopped the watermark for up to 89 s.

**Cause.** The newer file filled a flow's 64 stints. Each trace of the older one was put before them and at once trimmed off, so the next was again older than all. Each took back all of the flow's results and placed them again, and each of those copied the list of stints.

**Fix.** A late trace takes back only the results of the stint that it divides. Stints are changed in place, and copied for a snapshot. Trimming joins those that are far from the newest trace.

**Test.** `TestAnOlderFileCostsAboutAsMuchAsANewerOne` counts allocations.

**Looked for elsewhere.** Ten shapes of import were fed to a shard at 4,000 and at 40,000 flows or traces: many destinations, one destination, many agents, one tuple, reversed time, wide fans in and out, and one flow in three orders.
None took over 1.2 s for 240,000 records. Freeing 120,000 links of one router an hour later takes about 2 s, and does grow with the square.
