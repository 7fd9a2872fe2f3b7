# An unrelated page muted an outage of hosts

A tester killed a link that got no name, and 12 hosts elsewhere 30 s later. Only the link paged.

- **Cause.** Any critical verdict with no scope that began within a minute was taken to page for the hosts. That was meant for a host that pages and then loses its name.
- **Fix.** An unnamed verdict stands for the whole outage only if it is about one prefix and may be a host. Any other takes out of the count just the hosts among its own prefixes.
- **Test.** `TestOnlyAPageAboutTheSameHostsStandsForTheirOutage`.
- **Cost.** If wide unnamed harm pages and its hosts are then named and leave it, or its list of prefixes is cut short, the named outage may page too.
