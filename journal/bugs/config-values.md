# A configuration file changed names and split addresses

**Found by** independent checks of the operator's tools and of field reports, made by models.

**How it showed.** `site: 010` became `8`, and `1.10` became `1.1`. A webhook with `?tags=net,oncall` became two addresses.

**Cause.** Values were decoded as YAML types and printed again. Lists were joined with commas, and split again.

**Fix.** A value reaches its flag as it was written. A list of addresses stays a list. In a flag, a variable or a plain value, a comma within a query ends an address only if another address follows.

**Test.** `TestAConfigFilesValuesAreTakenAsWritten`.

**Cost.** A site or agent whose name was being changed now has the name that was written. A number with a leading zero is decimal. A map, or a list where one value belongs, is refused.
