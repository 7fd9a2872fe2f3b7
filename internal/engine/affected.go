package engine

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// Affected surveys the map for all traffic that meets a verdict's fault. A prefix has only a few flows, which may all
// miss an ECMP member that half of its traffic takes. So beside the flows that cross the fault, it takes:
//
//   - those that pass a router before it and one after it, between which another flow crosses it;
//   - from each of those flows' sites, every prefix behind the same last router. A silent one is known by the routers before it.
func (l Lookup) Affected(v *verdict.Verdict) *affected.Set {
	s, places := survey{l, new(affected.Set), map[shard.Goal]affected.Sites{}, map[string]bool{}}, affected.Places(v)
	standby := false
	if !affected.AtHosts(v) && len(places) > 0 {
		standby = s.across(v, places, false)
		if v.Evidence != nil && v.Evidence.IntoSilence {
			for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, IntoSilence: true, Since: v.Began()}) {
				s.add(f, false)
			}
		}
		if affected.Untraceable(v) && s.Summary().Prefixes == 0 {
			// No probe to a prefix takes a site's way in, but replies tend to come back by the links that their probes took.
			s.across(v, places, true)
		}
		s.behindLastRouters(v)
		s.Partial = s.Partial || !affected.Untraceable(v) && s.repliesMayCross(v, places)
	}
	// The solver's own lists have the flows that it saw suffer and no trace explains.
	if e := v.Evidence; e != nil && (affected.AtHosts(v) || affected.Untraceable(v) || !standby && len(s.Summary().Sites) == 0) {
		s.AddListed(e.Sites, e.Prefixes, s.onlyOutward(v)...)
	}
	if affected.AtHosts(v) && v.Evidence != nil {
		for _, p := range places {
			s.AddListed(v.Evidence.Sites, p.Prefixes)
		}
	}
	return s.Set
}

// onlyOutward returns the sites whose traffic crosses a named place, and never takes it the other way.
// Replies tend to come back by the links that their probes took, so the place's echo is put down to the other sites.
func (s survey) onlyOutward(v *verdict.Verdict) []string {
	e := v.Evidence
	if v.State != verdict.Named || len(v.Links) == 0 || !e.Echoed || e.BetweenSites || e.Site != "" {
		return nil
	}
	outward := maps.Clone(s.senders)
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: affected.Places(v), Back: true, Since: v.Began()}) {
		for site := range sendersIn(f) {
			delete(outward, site)
		}
	}
	// Some site's replies do suffer.
	if !slices.ContainsFunc(e.Sites, func(site string) bool { return !outward[site] }) {
		return nil
	}
	return slices.Collect(maps.Keys(outward))
}

// sendersIn returns the sites that have a flow to a prefix in a finding.
func sendersIn(f *shard.Finding) map[string]bool {
	sends, sites := make([]bool, len(f.Sites)), map[string]bool{}
	for _, ends := range f.Ends {
		sends[ends.Site] = sends[ends.Site] || ends.Dest != (topo.IP{})
	}
	for i, origin := range f.Sites {
		if sends[i] {
			site, _ := evidence.Origin.Split(origin)
			sites[site] = true
		}
	}
	return sites
}

// Crossed returns the traffic whose flows met a verdict's places, or ran beside them, in its spells until a time. With no time, it is only what has left them.
func (l Lookup) Crossed(v *verdict.Verdict, until clock.Time) *affected.Set {
	s := survey{l, new(affected.Set), map[shard.Goal]affected.Sites{}, map[string]bool{}}
	around, lulls := shard.NewVicinity(), affected.Lulls(v)
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossed, Places: affected.Places(v), Since: v.Began(), Until: until, Lulls: lulls}) {
		s.add(f, false)
		around.Add(f.Vicinity)
	}
	if !s.looksBeside(v, around) {
		return s.Set
	}
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutWasBeside, Vicinity: around, Since: v.Began(), Until: until, Lulls: lulls}) {
		s.add(f, false)
	}
	return s.Set
}

type survey struct {
	Lookup
	*affected.Set
	// hurt holds the sites whose way to each goal may cross the fault.
	hurt map[shard.Goal]affected.Sites
	// senders holds the sites whose flows to prefixes do cross it.
	senders map[string]bool
}

// mostSuspectBranches bounds the ways across an unnamed verdict's suspects that are searched for flows beside them.
// Hundreds of suspects have most of the map beside them, and each shard would take seconds to say so.
const mostSuspectBranches = 1 << 16

// looksBeside reports whether to ask for the flows beside a fault. If there are too many ways to try, the list is marked as partial.
func (s survey) looksBeside(v *verdict.Verdict, around *shard.Vicinity) bool {
	if v.State == verdict.Undetermined && len(around.Branches) > mostSuspectBranches {
		s.Partial = true
		return false
	}
	return len(around.After) > 0
}

// across reports whether any flow that is bound to an egress crosses too.
func (s survey) across(v *verdict.Verdict, places []verdict.Place, back bool) (bound bool) {
	around := shard.NewVicinity()
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, Back: back, Since: v.Began()}) {
		// A flow across a place that is only suspected need not have met the fault.
		met := !back && v.State != verdict.Undetermined
		if s.add(f, met); !met && v.Evidence != nil {
			s.addSufferers(f, v.Evidence)
		}
		if !back {
			maps.Copy(s.senders, sendersIn(f))
		}
		bound, s.Joined, s.Left = bound || f.Found, max(s.Joined, f.Joined), max(s.Left, f.Left)
		around.Add(f.Vicinity)
	}
	if !s.looksBeside(v, around) {
		return bound
	}
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutBeside, Vicinity: around, Since: v.Began()}) {
		s.add(f, false)
	}
	return bound
}

// repliesMayCross reports whether probes to a prefix that is not listed take the fault's links the other way.
// The ways back from agents are traced, so those need no guess.
func (s survey) repliesMayCross(v *verdict.Verdict, places []verdict.Place) bool {
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, Back: true, Since: v.Began()}) {
		for _, ends := range f.Ends {
			unlisted := func(prefix netip.Prefix) bool { return !s.Has(s.Site(f.Sites[ends.Site]), prefix) }
			if ends.Dest != (topo.IP{}) && slices.ContainsFunc(s.Atlas.lists.Watched(ends.Dest.Addr()), unlisted) {
				return true
			}
		}
	}
	return false
}

func (s survey) add(f *shard.Finding, met bool) {
	for _, ends := range f.Ends {
		site := s.Site(f.Sites[ends.Site])
		s.addTo(site, ends.Dest, met && ends.Measured)
		s.hurt[ends.Goal] = s.hurt[ends.Goal].Or(site)
	}
}

// addSufferers marks as measured the flows between the ends that the solver saw suffer.
func (s survey) addSufferers(f *shard.Finding, e *verdict.Evidence) {
	suffered := map[netip.Prefix]bool{}
	for _, prefix := range e.Prefixes {
		suffered[prefix] = true
	}
	for _, ends := range f.Ends {
		site, _ := evidence.Origin.Split(f.Sites[ends.Site])
		if ends.Measured && ends.Dest != (topo.IP{}) && suffered[s.Atlas.lists.Prefix(ends.Dest.Addr())] && slices.Contains(e.Sites, site) {
			s.addTo(s.Site(f.Sites[ends.Site]), ends.Dest, true)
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
	known, byHome, lasts := homes{}, map[shard.Node]affected.Sites{}, map[shard.Node]bool{}
	known.learn(s.Lookup, slices.Collect(maps.Keys(s.hurt)))
	for goal, sites := range s.hurt {
		goals := known[goal.Dest]
		if goal.Dest == (topo.IP{}) && goal.Gap == 0 {
			goals = []shard.Goal{goal}
		}
		for _, g := range goals {
			lasts[g.Last] = true
		}
		for _, home := range homesOf(goals) {
			byHome[home] = byHome[home].Or(sites)
		}
	}
	if len(lasts) == 0 {
		return
	}
	known.learn(s.Lookup, s.goals(&shard.Question{Lasts: slices.Collect(maps.Keys(lasts)), Since: v.Began()}))
	for dest, goals := range known {
		for _, home := range homesOf(goals) {
			s.addTo(byHome[home], dest, false)
		}
	}
}
