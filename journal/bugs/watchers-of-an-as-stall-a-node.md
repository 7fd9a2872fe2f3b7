# Watchers of an AS stalled a node

**Found by.** A tester (a model), on the real programs at b632c0dd.

**How it showed.** With one incident of 400,000 prefixes, 300 watchers by `asn` made batches wait 3.5 s, and got mostly refusals.

**Cause.** Every read decoded the incident's whole list, and looked up each prefix's AS: 60 ms each.

**Fix.** Fixed. A node keeps the set of networks for each version of a record and of the AS list, and readers share the one decoding.

**Test.** `TestReadersOfAnASDecodeARecordOnceBetweenThem`.

**Cost.** A set of AS numbers for each incident that was asked about.
