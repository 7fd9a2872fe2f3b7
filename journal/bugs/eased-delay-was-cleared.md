# A delay that eased to under a tenth was cleared

**Found by** an outside tester, on b632c0dd.

**How it showed.** A delay went from 400 to 35 ms, and was `cleared` 5 s later. On b632c0dd that happened again after each new name.
So it did to a loss of one class on a link that had just had an MTU hole.

**Cause.** A reply was late only above a tenth of the delay that its group began with. A relapse also kept the old group's size, and took no new witnesses.
That second cause had been mended already: a relapse refills its groups.

**Fix.** A witness with a measured baseline is late from 4 ms over it, plus its jitter, whatever the delay once was. Only an estimated baseline keeps the tenth.

**Tests.** `TestADelayThatEasesFarKeepsItsVerdict`, `TestLossOfOneClassAfterAnMTUHoleKeepsItsVerdict`.

**Cost.** If a way back grows by a few milliseconds during a delay of over 40 ms, the repair must be shown by the hop past the place.
