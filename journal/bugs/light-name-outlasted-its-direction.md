# A name for light loss outlasted its repair, beside later faults

**Found by** `TestOverlappingFaults`, seed 8156, once changes to the agent had moved its probes.

**How it showed.** A 3% link was repaired at second 165, as a fault of the same size began on its flows' way back. It was still named at 225.

**Cause.** From second 185 nothing spoke for the way out, and from 195 the siblings suffered too. But a name's direction was tested again only on 28 nats of harm beside it, and withdrawn only on 14 nats from siblings.
Light loss on 24 flows never gives so much.

**Fix.** Beside other named faults, a name with under 28 nats of its own is tested as well. It is withdrawn once its siblings have suffered for 15 s, with nothing for the way out. That orders no probes.

**Test.** That seed, which fails without it.

**Cost.** A true light fault whose siblings' replies cross another one turns `undetermined` until its direction is shown again.
