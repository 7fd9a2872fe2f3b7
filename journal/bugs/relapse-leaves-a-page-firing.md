# A relapse left the first page firing for 24 h

**Found by** a tester of the clients, a model.

**How it showed.** A fault came back 60 to 90 s after clearing, under its old id and with other labels, while Alertmanager was out of reach for 25 s. The first page never ended.

**Cause.** Episodes were kept by verdict id, so the second overwrote the first, whose end was then offered no more.

**Fix.** Every episode is kept. Where two share their labels, [the one that fires wins](page-flaps-after-its-network-returns.md).

**Test.** `TestARelapseLeavesNoEarlierPageFiring`. **Cost.** None known.
