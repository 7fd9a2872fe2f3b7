# An uplink's first answer gave it the traffic of all sites

**Found by** `TestGatewaysWithOneAddressAreDifferentRouters`, after the fix for [an uplink with no traffic](uplink-first-shown-with-no-traffic.md).

**How it showed.** One of six uplinks into one address was named with all of the traffic, until the census was back.

**Cause.** The share was the largest among the finding's places. One of them had no gauge of its own, and took that of all links into the address.

**Fix.** The share is that of the first place which has any.
