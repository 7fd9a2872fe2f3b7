package engine

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// Affected surveys the map for all traffic that meets a verdict's fault. A prefix has only a few flows, which may all
// miss an ECMP member that half of its traffic takes. So beside the flows that cross the fault, it takes:
//
//   - those that pass a router before it and one after it, between which another flow crosses it;
//   - from each of those flows' sites, every prefix behind the same last router.
func (l Lookup) Affected(v *verdict.Verdict) *affected.Set {
	s, places := survey{l, new(affected.Set), map[topo.IP]affected.Sites{}}, affected.Places(v)
	if !affected.AtHosts(v) && len(places) > 0 {
		s.across(v, places, false)
		if affected.Untraceable(v) {
			// Replies tend to come back by the links that their probes took.
			s.across(v, places, true)
		}
		s.behindLastRouters(v)
	}
	// The solver's own lists have the flows that it saw suffer and no trace explains.
	if e := v.Evidence; e != nil && (affected.AtHosts(v) || affected.Untraceable(v) || len(s.Summary().Sites) == 0) {
		s.AddListed(e.Sites, e.Prefixes)
	}
	if affected.AtHosts(v) && v.Evidence != nil {
		for _, p := range places {
			s.AddListed(v.Evidence.Sites, p.Prefixes)
		}
	}
	return s.Set
}

type survey struct {
	Lookup
	*affected.Set
	// lasts holds the sites whose way to each last router may cross the fault.
	lasts map[topo.IP]affected.Sites
}

func (s survey) across(v *verdict.Verdict, places []verdict.Place, back bool) {
	branches := map[shard.Branch]bool{}
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, Back: back, Since: v.Began()}) {
		// A flow across a place that is only suspected need not have met the fault.
		s.add(f, !back && v.State != verdict.Undetermined)
		for _, b := range f.Branches {
			branches[b] = true
		}
	}
	if len(branches) == 0 {
		return
	}
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutBeside, Branches: slices.Collect(maps.Keys(branches)), Since: v.Began()}) {
		s.add(f, false)
	}
}

func (s survey) add(f *shard.Finding, met bool) {
	for _, ends := range f.Ends {
		site := s.Site(f.Sites[ends.Site])
		s.addTo(site, ends.Dest, met && ends.Measured)
		if ends.Last != (topo.IP{}) {
			s.lasts[ends.Last] = s.lasts[ends.Last].Or(site)
		}
	}
}

func (s survey) addTo(sites affected.Sites, dest topo.IP, measured bool) {
	if dest == (topo.IP{}) {
		s.Add(sites, netip.Prefix{}, measured)
		return
	}
	for _, prefix := range s.Atlas.lists.Watched(dest.Addr()) {
		s.Add(sites, prefix, measured)
	}
}

func (s survey) behindLastRouters(v *verdict.Verdict) {
	if len(s.lasts) == 0 {
		return
	}
	done := map[[2]topo.IP]bool{}
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutBehind, Lasts: slices.Collect(maps.Keys(s.lasts)), Since: v.Began()}) {
		for _, ends := range f.Ends {
			if pair := [2]topo.IP{ends.Last, ends.Dest}; !done[pair] {
				done[pair] = true
				s.addTo(s.lasts[ends.Last], ends.Dest, false)
			}
		}
	}
}
