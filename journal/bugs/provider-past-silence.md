# A lossy site's loss was put on providers that it does not have

A tester (model-run) had a site's agent lose 70%. `hopscope_path_loss_ratio` then had series of 0.9 to 1 for three networks beyond the site's one provider.

- **Cause.** The provider was the first other network that answered. Traces under loss have holes, which hid the true one.
- **Fix.** `Shard.providers` goes by all of a site's sampled flows. A network past silence counts if another flow shows it next to the site, or if none shows it behind another network and it is first on 1 flow in 50. Otherwise the label is `unknown`.
- **Rejected.** To call every network past a hole `unknown`: a provider whose border never answers would lose its series.
- **Test.** `TestANetworkPastSilenceIsNotTakenForAProvider`. The tester's script shows only the true provider and `unknown`.
- **Cost.** A provider whose border never answers is `unknown` if it is that small, or is also reached through another. Where a site has such holes, the sampled paths are read to their ends.
- **Limit.** A provider that no sampled flow shows at all cannot be known, and the network behind it takes its place.
