# A fault that was lost from sight ended as `merged`

**Found by** an independent check of the clients, with Alertmanager and a pager behind it.

**How it showed.** A dead link paged with no name, and its targets were then unlisted. Another site's uplink had been lossy since the same moment. After 10 minutes the first page ended as `merged`, with no `HopscopeRepairUnconfirmed`, and the pager closed it.

**Cause.** The alerts infer why a verdict left the answer. Harm with no name counted as merged if any fault with its symptom had begun within 10 s of it.

**Fix.** A verdict whose last reason says that nothing probes its place was not merged.

**Cost.** One that is out of sight, and merged in the very answer in which probes return, raises a needless warning.

**Test.** `TestHarmThatIsLostFromSightIsNotMergedIntoAFaultThatBeganWithIt`.
