# Lists that are sound line by line, and wrong as a whole

**Problem.** Four ordinary files were taken with no word, and each gave a wrong answer.

| file | what it did |
| --- | --- |
| A routing table cut to prefix and AS path | The spaces passed for several origins, so every prefix was the upstream's. |
| One with `0.0.0.0/0` | Its origin owned every unlisted router, and was blamed. |
| `::ffff:203.0.113.0/24` in the do-not-probe list | It was read as `::/24`, and the host was probed. |
| NetBox's table of addresses, whose device is `Parent` | The header was passed over, and every router was "Global Active". |

A fifth, cut short, replaced 400,000 targets with 2.

## AS paths

| option | why or why not |
| --- | --- |
| Take the last number | A bulk whois answer puts spaces between origins, and `prefix rank asn` looks the same. It is one more guess. |
| Refuse any line whose name starts with a number | "360 Net" and "1984 ehf" are names. One of them would refuse a table of a million lines. |
| Refuse spaces in the number's own cell, and a file in which half the names read as paths (chosen) | In a file of paths every name is one. The whois header keeps its spaces. |

A prefix of /3 or shorter is passed over, in stored lists too: `0.0.0.0/1` with `128.0.0.0/1`, and `2000::/3`, are default routes as well.
The limit is no longer, since some operators number routers from `240.0.0.0/4` and `fc00::/7`.

## A shorter list

The guard compares counts, and not members. Comparing members would also catch the wrong file of the right size, but would challenge every regular refresh of a list of busy prefixes.
It costs a second parse of the list in force. A file cut in its last quarter, or a list of up to ten entries, still passes.

A site that differs from a known one only in letter case is refused. Any other unknown site is only named in the answer, since lists are often set before the agents start.

## What failed

The aim was to guess no columns, and so to delete code. None was deleted. Nodes parse a stored list again when they replay the log, and every guess that a release made must go on being made for its lists.
So the guesses can only be fenced off from new lists, which added about 170 lines. Deleting them needs lists to be stored as parsed entries.
