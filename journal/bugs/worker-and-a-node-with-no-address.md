# A worker and `--listen :PORT`

Both were leads from a model's reading of the code, and both showed on real processes in two network namespaces.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A worker could not join a lone node on `:7400`, and was told to spell `--peers` alike, which cannot be done. | That node knows itself as `:7400`, which no other machine can dial. | The refusal gives the `--advertise` to restart it with. The waiting worker then joins by itself. | `TestANodeWithNoAddressSaysHowToGiveItOne` |
| A worker on `:7400` had no certificate for the address under which it joined. Nodes and agents check another name, so only curl and browsers would notice. | The certificate was made before the address was worked out. | It includes that address. | `TestAWorkersCertificateHasTheAddressThatItWorksOut` |

**Considered.** The lone node could take the address by which it is called. But a node's id is the hash of its address, so that is a restart, and one caller's spelling would name it for good.

**Cost.** None.
