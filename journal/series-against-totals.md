# Why a series can be far above the totals of its links

A tester (a model) saw large gaps on a generated network, and had no time to explain them. It compared the series for `far` alone with the sum of the listed links into that address.

Two calm networks of six agents ran for 110 s, with about 390,000 results each. Of about 450 addresses, three had gaps of over 20,000 probes, and the others at most 19.
All three were a site's first hop that answers: one gateway, and two routers behind a silent one. The step from an agent has no near address, so `links` does not list it, but `far` alone sums it. No probe was lost or counted twice.

The small gaps fit what the manual says: late traces move totals, and not series. They were not traced one by one.
