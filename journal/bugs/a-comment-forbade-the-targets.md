# A comment in a stored do-not-probe list stopped all probing

**Found by** a tester (a model), in an upgrade on real processes. It was never released.

**How it showed.** `#Opt-outs only, 10.0.0.0/8 is ours` forbade all of 10/8. New files with `#RFC1918 10.0.0.0/8` were refused.

**Cause.** The fix for [rows that start with a ticket](ticket-rows-and-thousands-commas.md) took any comma before an address for a separator, and any word with a digit for a ticket.

**Fix.** With no header and no ticket, a line is a row only if a cell holds nothing but addresses, and it does not start as a sentence does. RFC, IPv4, AS and VLAN numbers are no tickets.

**Test.** `TestProseInADoNotProbeListForbidsNothing`.

**Cost.** With no header, `#abuse desk, 192.0.2.0/24` is a comment, as in every release. `#INC4411 10.0.0.0/8 is ours` still counts as a row, and the log names its line.
