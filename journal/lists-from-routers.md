# Lists from BMP and flow records

## The problem

A cluster watches 400,000 prefixes by weight, and names networks from a table of a million. Both came from files that somebody had to make, and nothing said when they were old.
A wrong list does harm of its own: a missing origin pages nobody, and a missing target is not watched.

## Where it runs

A listener in the nodes would put parsers of routers' packets, and 100,000 records a second, beside the acknowledgements. The feed is a client with a narrow role instead, and sends whole lists.
Sending differences was weighed. A million networks pack to a few megabytes, once in 15 minutes, in a log that takes 18 MB a second at full size. A second kind of entry would also need its own rules for salvage.
What did cost was reading the list, three times over on the way in.

| three nodes and 48 agents on three cores, one run each | before | after | by |
| --- | --- | --- | --- |
| Reading a million networks once | 3.1 s | 0.9 s | A line as a program writes it skips the doubts about spreadsheets. A seeded test holds both readers to the same result. |
| A million routes from BIRD's dump, until they are in force | 14.3 s | 4.6 s | That alone. |
| The watermark's worst age at 150,000 networks; at 100,000 targets | 0.84 s; 0.68 s | 0.35 s; 0.32 s | Reading ahead from 256 KiB. It began at 4 MiB, so the middle sizes were the worst. |
| The same at a million networks; with no change | 0.53 s; 0.33 s | 0.34 s; 0.32 s | |

A new list of networks also dropped every border router's inferred owner until the next resolving. That was rare by hand, and would be every quarter of an hour with a feed. Those whose own entry is unchanged now stay.

At full size the solver was the next in the way. With 3,000 agents and 400,000 targets, alone in a test of the planner, taking a prepared list stopped it for 0.79 to 0.93 s.
Two thirds of that sorted each agent's 360 addresses, twice, to find the few that had gone. Starting from the dropped targets takes 0.15 to 0.34 s, over six lists each, and gives the same counts.
Its next twenty steps then take 50 ms each, for 10, while agents' targets are reviewed.

Agents keep their targets. With a fifth of the weights moved by up to 40%, and some sites serving far more than their room, 5,409 of 1,080,000 assignments changed in 5 s. With no new list, about 3,000 did, as that fleet was still settling.
Among 300 agents whose sites had room, none changed when all weights did.

A node kept three parsed versions of each list for copies that lag. By hand it seldom had two. It now forgets one that nobody has asked for in 3 to 6 minutes.

## What a list follows

- **Not the table as it is now.** A route is withdrawn, and traffic stops, in exactly the outage that needs the entry. So both stay for a day, counted only while the routers are heard. That also makes a restart or a half-sent table harmless, with no state on disk.
- **Not routes before policy**, where the router gives both. A hijack that it refused would get a vote.
- **The route at the time of the record.** Counting by /24 and looking up later would need no table at the start, but has up to 14 million keys for each site. So records are dropped until the table has stopped growing.
- **Loss is counted by entry, and not by length.** The nodes' own guard compares lengths, and would pass a table whose origins had all changed.

A person's lines were the hard part. Keeping them inside the fed list, above a marker, fails for a list with a header, or in UTF-16. Telling them by having a name fails for public tables, where all have one.
So they come from a file, and a checksum in the list's first line shows when anyone else has touched it. Such a list loses no line without a confirmation.
That confirmation is the existing `targets set --allow-shrink` on a saved file. A flag on the feed would have stayed on for good.

## goflow2

Version 2.2.7 is lenient where a list must not be. It takes what it can of a datagram that is cut short, with no error. It sizes a slice by an expanded sFlow sample's count of records, unchecked, which at 2^32 asks for over 100 GB.
A template of 8,000 fields of no length makes one 30 kB datagram into gigabytes. Neither is a panic that can be recovered. So the feed adds up a datagram's lengths first, and bounds templates. Both were found by reading it.

Its general producer is most of a record's 6 µs. Picking two fields from the templates ourselves would be several times quicker, but 160,000 a second is enough.

## Exchanges

An exchange was known only by a word in its network's name, and a dump has no names. It is now a list of its own, which no dump or feed replaces.
A field for it in the verdict was built and taken out again: it changed two released formats, the history's and the bench's. It is among the verdict's `networks`, with a mark.
It was first found through the list of networks, by the address beside a port. A run in the lab showed no exchange: there, as in a table of an exchange's members, every port is listed alone.

## Tried against

Debian 12's BIRD has no BMP. It sent a million routes to FRR's bgpd, whose BMP gave the feed 999,987 in 4 s. The 14 that it lacked had FRR's own AS in their path, and one more was IPv6.
softflowd and pmacct read one capture, and sent NetFlow 5 and 9, IPFIX and sFlow. Prefixes with 30% and 10% of its packets got weights of 2.05 and 0.66 million.
