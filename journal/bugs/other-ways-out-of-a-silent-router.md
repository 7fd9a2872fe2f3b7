# Prefixes behind a silent router's other ways out read healthy

**How it showed.** `TestEveryPrefixThatMayCrossAFaultShowsIt`: the link into one of several silent routers lost 3%, and was rightly named as a segment to one far address. 15 of its 22 prefixes left that router by other ways, and read healthy.

| option | read healthy | spared prefixes listed, of 555 |
| --- | --- | --- |
| As it was | 15 | 0 |
| Take every step through silence from the near router as crossing the fault | 5, whose silent router was their last | 275 |
| **Take every flow that goes into silence there, as not measured, and only if the fault spares some of the segment's flows** | 0 | 248 |

This is way 2: no trace tells those silent routers apart. The cost is the long list.
