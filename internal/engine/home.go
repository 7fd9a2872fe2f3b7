package engine

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

// bringHome puts a place that is hosts down to the prefixes that hold them, and not to those that are only probed there.
// If the verdict has no other place, named or suspected, its harm follows, and bringHome reports so.
// It writes to nothing that the verdict shares with the solver.
func bringHome(v *verdict.Verdict, lists *shard.Lists) (hostsOnly bool) {
	hostsOnly = atHosts(v.Place) || len(v.Candidates) > 0 && !slices.ContainsFunc(v.Candidates, func(p verdict.Place) bool { return !atHosts(p) })
	places := append([]verdict.Place{v.Place}, v.Candidates...)
	if v.Evidence == nil || v.Impact == nil || !slices.ContainsFunc(places, atHosts) {
		return hostsOnly
	}
	defer boundByWeights(v, lists, hostsOnly)
	homes, part := map[netip.Prefix]netip.Prefix{}, 0.0
	for _, f := range v.Evidence.Flows {
		shown := lists.Prefix(f.Dst.Addr())
		if f.Crosses && slices.ContainsFunc(places, func(p verdict.Place) bool { return atHosts(p) && slices.Contains(p.Prefixes, shown) }) {
			home, own := lists.Home(f.Dst.Addr())
			homes[shown], part = home, max(part, own)
		}
	}
	if len(homes) == 0 {
		return hostsOnly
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
	for i, p := range places {
		if atHosts(p) {
			places[i].Prefixes = brought(p.Prefixes)
		}
	}
	if v.Place = places[0]; len(v.Candidates) > 0 {
		v.Candidates = places[1:]
	}
	if hostsOnly {
		impact, evidence := *v.Impact, *v.Evidence
		evidence.Prefixes, impact.TrafficShare = brought(evidence.Prefixes), impact.TrafficShare*part
		v.Impact, v.Evidence = &impact, &evidence
	}
	return hostsOnly
}

func atHosts(p verdict.Place) bool { return p.Scope == verdict.ScopeDestination }
