# At full size, after the first fixes to overload and to verdicts' ends

Three questions need five nodes and 3,000 real agents on machines of their own. One machine of 32 cores cannot carry both.

1. Does a controller at every site with egresses still collapse the cluster?
2. With 40 faults open, do names get their lists in time, and are the rows true?
3. In half an hour among policers, does every verdict end, and does the watermark keep its age?
