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

// Affected is AffectedAmong with a directory of its own.
func (l Lookup) Affected(v *verdict.Verdict) *affected.Set { return l.AffectedAmong(v, nil) }

// AffectedAmong surveys the map for all traffic that meets a verdict's fault. A prefix has only a few flows, which may all
// miss an ECMP member that half of its traffic takes. So beside the flows that cross the fault, it takes:
//
//   - those that pass a router before it and one after it, between which another flow crosses it;
//   - from each of those flows' sites, every prefix behind the same last router. A silent one is known by the routers before it.
func (l Lookup) AffectedAmong(v *verdict.Verdict, directory *Directory) *affected.Set {
	s, places, e := l.newSurvey(), affected.Places(v), v.Evidence
	standby := false
	switch {
	case affected.AtHosts(v), len(places) == 0:
	case !affected.Inferred(v):
		standby = s.acrossSuspects(v, places)
	default:
		standby = s.across(v, places, false)
		if e != nil && e.IntoSilence {
			s.note(s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, IntoSilence: true, Bare: true, Since: v.Began()}), nil)
		}
		if affected.Untraceable(v) && !slices.ContainsFunc(s.flows, func(f foundFlow) bool { return f.Dest != topo.IP{} }) {
			// No probe to a prefix takes a site's way in, but replies tend to come back by the links that their probes took.
			s.across(v, places, true)
		}
		s.behindLastRouters(v, directory)
		s.Partial = s.Partial || !affected.Untraceable(v) && s.repliesMayCross(v, places)
	}
	if e == nil {
		return s.Set
	}
	// The solver's own lists have the flows that it saw suffer and no trace explains.
	if affected.AtHosts(v) || affected.Untraceable(v) || !standby && len(s.Summary().Sites) == 0 {
		s.addListed(v, e.Prefixes, s.onlyOutward(v))
	}
	if affected.AtHosts(v) {
		for _, p := range places {
			s.addListed(v, p.Prefixes, nil)
		}
	}
	return s.Set
}

// Sample returns the pairs of a site and a prefix that a verdict's own evidence shows to be hurt.
func (a *Atlas) Sample(v *verdict.Verdict) *affected.Set {
	sample := new(affected.Set)
	if e := v.Evidence; e != nil && v.LastNamed == nil {
		sample.AddPaired(e.Sites, e.Prefixes)
	}
	a.addSufferers(sample, v)
	return sample
}

// addSufferers leaves out the flows to agents, which stand for no prefix.
func (a *Atlas) addSufferers(set *affected.Set, v *verdict.Verdict) {
	for _, f := range affected.Sufferers(v) {
		for _, prefix := range a.lists.Watched(f.Dst.Addr()) {
			if !evidence.IsEgress(f.Agent) && (a.lists.IsListed(prefix) || slices.Contains(v.Evidence.Prefixes, prefix)) {
				set.Add(set.Site(f.Site), prefix, true)
			}
		}
	}
}

// addListed takes prefixes that suffered from some of the evidence's sites, and leaves alone those that it has.
// Each gets only the sites that probe it, and none of those that are spared.
func (s *survey) addListed(v *verdict.Verdict, prefixes []netip.Prefix, spared []string) {
	sites := slices.DeleteFunc(slices.Clone(v.Evidence.Sites), func(site string) bool { return slices.Contains(spared, site) })
	lacking := slices.DeleteFunc(slices.Clone(prefixes), s.Lists)
	switch {
	case len(lacking) == 0, len(sites) == 0:
	case len(v.Evidence.Sites) == 1, len(prefixes) == 1:
		s.AddPaired(sites, lacking)
	default:
		s.addProbers(v, sites, lacking)
	}
	// A site with no row to any of them suffered on its way to other sites.
	known := s.Summary().Sites
	for _, site := range v.Evidence.Sites {
		if len(prefixes) == 0 || !slices.Contains(known, site) {
			s.Add(s.Site(site), netip.Prefix{}, false)
		}
	}
}

// addProbers adds the traffic of those sites that have probed each prefix since the harm began.
func (s *survey) addProbers(v *verdict.Verdict, sites []string, prefixes []netip.Prefix) {
	ends := []verdict.Place{{Sites: sites, Prefixes: prefixes}}
	s.note(s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: ends, Bare: true, Since: v.Began()}), sufferedIn(v))
	s.addFlows()
}

// sufferedIn returns a test for the flows that the verdict's evidence shows to suffer.
func sufferedIn(v *verdict.Verdict) func(site string, dest topo.IP) bool {
	sufferers := affected.Sufferers(v)
	return func(site string, dest topo.IP) bool {
		return slices.ContainsFunc(sufferers, func(f verdict.FlowEvidence) bool { return f.Site == site && f.Dst.Addr() == dest.Addr() })
	}
}

// onlyOutward returns the sites whose traffic crosses a named place, and never takes it the other way.
// Replies tend to come back by the links that their probes took, so the place's echo is put down to the other sites.
func (s *survey) onlyOutward(v *verdict.Verdict) []string {
	e := v.Evidence
	if v.State != verdict.Named || len(v.Links) == 0 || !e.Echoed || e.BetweenSites || e.Site != "" {
		return nil
	}
	outward := maps.Clone(s.senders)
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: affected.Places(v), Back: true, Bare: true, Since: v.Began()}) {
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
	s, around, lulls := l.newSurvey(), shard.NewVicinity(), affected.Lulls(v)
	findings := s.Ask(&shard.Question{Topic: shard.AboutCrossed, Places: affected.Places(v), Since: v.Began(), Until: until, Lulls: lulls})
	s.note(findings, nil)
	for _, f := range findings {
		around.Add(f.Vicinity)
	}
	if s.looksBeside(v, around) {
		s.note(s.Ask(&shard.Question{Topic: shard.AboutWasBeside, Vicinity: around, Since: v.Began(), Until: until, Lulls: lulls}), nil)
	}
	s.addFlows()
	return s.Set
}

type survey struct {
	Lookup
	*affected.Set
	// flows may cross the fault, and have no rows yet.
	flows []foundFlow
	// senders holds the sites whose flows to prefixes do cross it.
	senders map[string]bool
}

type foundFlow struct {
	shard.Goal
	site     affected.Sites
	measured bool
}

func (l Lookup) newSurvey() *survey {
	return &survey{Lookup: l, Set: new(affected.Set), senders: map[string]bool{}}
}

// mostSuspectBranches bounds the ways across an unnamed verdict's suspects that are searched for flows beside them.
// Hundreds of suspects have most of the map beside them, and each shard would take seconds to say so.
const mostSuspectBranches = 1 << 16

// looksBeside reports whether to ask for the flows beside a fault. If there are too many ways to try, the list is marked as partial.
func (s *survey) looksBeside(v *verdict.Verdict, around *shard.Vicinity) bool {
	if v.State == verdict.Undetermined && around.Branches.Count() > mostSuspectBranches {
		s.Partial = true
		return false
	}
	return len(around.After) > 0
}

// across reports whether any flow that is bound to an egress crosses too.
func (s *survey) across(v *verdict.Verdict, places []verdict.Place, back bool) (bound bool) {
	around := shard.NewVicinity()
	findings := s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, Back: back, Since: v.Began()})
	if back || v.State == verdict.Undetermined {
		// A flow across a place that is only suspected need not have met the fault.
		s.note(findings, s.listedIn(v))
	} else {
		s.note(findings, func(string, topo.IP) bool { return true })
	}
	for _, f := range findings {
		if !back {
			maps.Copy(s.senders, sendersIn(f))
		}
		bound, s.Joined, s.Left = bound || f.Found, max(s.Joined, f.Joined), max(s.Left, f.Left)
		around.Add(f.Vicinity)
	}
	if s.looksBeside(v, around) {
		s.note(s.Ask(&shard.Question{Topic: shard.AboutBeside, Places: places, Vicinity: around, Since: v.Began()}), nil)
	}
	return bound
}

// acrossSuspects is across for only the flows to the prefixes that suffer. Each site that crosses gets a row with no prefix.
func (s *survey) acrossSuspects(v *verdict.Verdict, places []verdict.Place) (bound bool) {
	findings := s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, Prefixes: v.Evidence.Prefixes, Bare: true, Since: v.Began()})
	s.note(findings, s.listedIn(v))
	s.addFlows()
	for _, f := range findings {
		for _, origin := range f.Sites {
			s.Add(s.Site(origin), netip.Prefix{}, false)
		}
		bound = bound || f.Found
	}
	return bound
}

// listedIn returns a test for the flows between the ends that the solver saw suffer.
func (s *survey) listedIn(v *verdict.Verdict) func(site string, dest topo.IP) bool {
	e, suffered := v.Evidence, sufferedIn(v)
	if e == nil {
		return nil
	}
	return func(site string, dest topo.IP) bool {
		return dest != topo.IP{} && slices.Contains(e.Sites, site) && slices.Contains(e.Prefixes, s.Atlas.lists.Prefix(dest.Addr())) || suffered(site, dest)
	}
}

// repliesMayCross reports whether probes to a prefix that is not listed take the fault's links the other way.
// The ways back from agents are traced, so those need no guess.
func (s *survey) repliesMayCross(v *verdict.Verdict, places []verdict.Place) bool {
	for _, f := range s.Ask(&shard.Question{Topic: shard.AboutCrossing, Places: places, Back: true, Bare: true, Since: v.Began()}) {
		for _, ends := range f.Ends {
			unlisted := func(prefix netip.Prefix) bool { return !s.Has(s.Site(f.Sites[ends.Site]), prefix) }
			if ends.Dest != (topo.IP{}) && slices.ContainsFunc(s.Atlas.lists.Watched(ends.Dest.Addr()), unlisted) {
				return true
			}
		}
	}
	return false
}

// note keeps the findings' flows. Those that have been probed since the fault began are measured, if met says that they met it.
func (s *survey) note(findings []*shard.Finding, met func(site string, dest topo.IP) bool) {
	for _, f := range findings {
		names, sites := make([]string, len(f.Sites)), make([]affected.Sites, len(f.Sites))
		for i, origin := range f.Sites {
			names[i], _ = evidence.Origin.Split(origin)
			sites[i] = s.Site(origin)
		}
		s.flows = slices.Grow(s.flows, len(f.Ends))
		for _, ends := range f.Ends {
			s.flows = append(s.flows, foundFlow{ends.Goal, sites[ends.Site], met != nil && ends.Measured && met(names[ends.Site], ends.Dest)})
		}
	}
}

// addFlows gives rows to the flows that have been noted.
func (s *survey) addFlows() {
	for _, f := range s.flows {
		if f.Dest == (topo.IP{}) {
			s.Add(f.site, netip.Prefix{}, f.measured)
			continue
		}
		for _, prefix := range s.Atlas.lists.Watched(f.Dest.Addr()) {
			s.Add(f.site, prefix, f.measured)
		}
	}
	s.flows = nil
}

// behindLastRouters is addFlows, with all prefixes that share a flow's last router.
func (s *survey) behindLastRouters(v *verdict.Verdict, d *Directory) {
	if len(s.flows) == 0 {
		return
	}
	if d == nil {
		d = s.Directory(v.Began())
	}
	byHome, byGroup := map[shard.Node]affected.Sites{}, make([]affected.Sites, len(d.groups))
	all, misplaced := len(s.flows), 0
	s.flows = slices.DeleteFunc(s.flows, func(f foundFlow) bool {
		group, known := d.groupOf(f.Goal)
		if known {
			byGroup[group] = byGroup[group].Or(f.site)
		} else if f.Last != 0 && f.Gap == 0 {
			if byHome[f.Last] = byHome[f.Last].Or(f.site); f.Dest != (topo.IP{}) {
				misplaced++
			}
		}
		return known && !f.measured
	})
	if misplaced*outgrownBy > all {
		d.outgrown.Store(true)
	}
	for group, sites := range byGroup {
		for i := 0; sites != "" && i < len(d.groups[group]); i++ {
			home := d.groups[group][i]
			byHome[home] = byHome[home].Or(sites)
		}
	}
	d.addBehind(s.Set, byHome, len(s.flows))
	s.addFlows()
}
