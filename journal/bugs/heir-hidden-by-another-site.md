# Another site's agent with the same private address hid a witness's heir

- **Found by** reading, and shown by a test of the look-up alone.
- **Cause.** The heir was the newest agent anywhere with the address. If that was at another site, it was rightly refused, and the agent that had replaced the witness's own was never found.
- **Fix.** The heir is sought at the witness's site, and elsewhere only once that has been retired.
- **Test:** `TestAnotherSitesAgentWithTheSamePrivateAddressHidesNoHeir`.
- **Left.** A retired site's witness still goes to the newest agent with its address. Nothing tells a renamed site from another that uses the same private one.
