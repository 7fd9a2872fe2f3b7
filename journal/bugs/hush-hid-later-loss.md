# A hush hid the next fault on its flows

**Found by** a tester (a model), before the hush was released.

**How it showed.** A fault with no name was repaired under its hush. New loss on those flows then had no verdict for 70 to 100 s, and read `healthy`. Loss that came back just after the lift was closed as a limit.

**Cause.** No dose test passed on hushed flows for 100 s, even once the hush had shown nothing, and harm with no test gets no verdict. One fall and one return were also taken for a limit, which a fault's pause can give by chance.

**Fix.** Only a hush that has shown a limit, or still may, holds the test back. Harm on its flows is shown without one, unless they are choked or lose as at that limit. Flows that have been well need two hushes in a row.

**Test.** `TestAHushHidesNoLossThatComesBack`. The tester's two cases now have a verdict after 8 and 9 s, in virtual time.

**Cost.** A verdict at a policer whose flows had been well ends about 80 s later.
