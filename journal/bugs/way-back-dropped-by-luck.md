# A right name lost its way back, and became false

**Found by** a replay of `lab bench --loop --class plain --runs 1 --family clos --seed 7072`, after another fix had changed its probes.

**How it showed.** A fault on a way back, where routers hash alike, was named in both directions. Five seconds later only the healthy direction was left.

**Cause.** One direction takes 2.5 nats from hop replies or one-way counts. A trial looks at that figure many times while its name stands, and it wanders past so low a bar.

**Fix.** A live trial drops the way back from a standing name only on 5 nats. A recording keeps the old bar, since it can order no more probes. With the higher one, `TestScripted` lost a right direction.

**Test.** The script "a weak witness does not take the way back out of a name": false on 2 seeds of 24 before, and on none now.

**Cost.** Some names list both directions for longer, or for good.

**Left.** A first name can still take one direction on 2.5 nats.
