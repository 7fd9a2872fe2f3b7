package engine

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// bringHome puts a verdict on hosts down to the prefixes that hold them, and not to those that are only probed there.
// It writes to nothing that the verdict shares with the solver.
func bringHome(v *verdict.Verdict, lists *shard.Lists) {
	if v.Evidence == nil || v.Impact == nil {
		return
	}
	homes, part := map[netip.Prefix]netip.Prefix{}, 0.0
	for _, f := range v.Evidence.Flows {
		if shown := lists.Prefix(f.Dst.Addr()); f.Crosses && slices.Contains(v.Prefixes, shown) {
			home, own := lists.Home(f.Dst.Addr())
			homes[shown], part = home, max(part, own)
		}
	}
	if len(homes) == 0 {
		return
	}
	brought := func(prefixes []netip.Prefix) []netip.Prefix {
		prefixes = slices.Clone(prefixes)
		for i, p := range prefixes {
			if home, ok := homes[p]; ok {
				prefixes[i] = home
			}
		}
		return prefixes
	}
	impact, evidence := *v.Impact, *v.Evidence
	v.Prefixes, evidence.Prefixes, impact.TrafficShare = brought(v.Prefixes), brought(evidence.Prefixes), impact.TrafficShare*part
	v.Impact, v.Evidence = &impact, &evidence
}
