package gen

import (
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// Class is one kind of trouble.
type Class struct {
	Name string
	// Goal is the share of faults that should be named within 90 s. It is 0 in
	// a calm class, which has no fault.
	Goal float64
	draw func(*stage)
}

// Classes lists the classes, in the order of the bench's tables.
var Classes = []Class{
	{"plain", 0.99, several},
	{"plain-one", 0.99, lossOn(plain)},
	{"already-bad", 0.95, alreadyBad},
	{"both-ways", 0.95, bothWays},
	{"thin", 0.90, thinLoss},
	{"branch-of-16", 0.95, lossOn(plain, playing(branchOf16))},
	{"nested", 0.95, lossOn(plain, playing(nestedBranch))},
	{"parallel", 0.95, lossOn(plain, playing(parallel))},
	{"silent-hop", 0.95, lossOn(plain, hidden)},
	{"falls-silent", 0.95, muffled(scenario.Event{Kind: scenario.ICMPLimit, Silent: true})},
	{"throttles", 0.95, muffled(scenario.Event{Kind: scenario.ICMPLimit, ICMPRate: 2})},
	{"return-seen", 0.95, lossOn(wayBack, mirrored)},
	{"return-unseen", 0.95, lossOn(wayBack, unseen)},
	{"lone-uplink", 0.95, lossOn(playing(loneUplink), inUse)},
	{"return-delay", 0.95, func(s *stage) { s.slow(s.drawLink(wayBack)) }},
	{"edge-link", 0.95, lossOn(probed, not(transit), not(playing(loneUplink)))},
	{"series", 0.95, series(plainLoss)},
	{"siblings", 0.95, siblings},
	{"masked", 0.95, series(0.3)},
	{"black-hole", 0.95, func(s *stage) { s.hurt(s.drawLink(plain)).Loss = 1 }},
	{"heavy-loss", 0.95, func(s *stage) { s.hurt(s.drawLink(plain)).Loss = pick(s.dice, 0.1, 0.3, 0.6, 0.9) }},
	{"router", 0.95, routerLoss(false, plainLoss)},
	{"silent-router", 0.95, routerLoss(true, plainLoss)},
	{"dead-router", 0.95, routerLoss(false, 1)},
	{"delay", 0.95, func(s *stage) { s.slow(s.drawLink(plain)) }},
	{"delay-and-loss", 0.95, delayAndLoss},
	{"bursty", 0.90, func(s *stage) { s.hurt(s.drawLink(plain)).BurstMs = pick[float64](s.dice, 20, 50, 100, 200) }},
	{"some-flows", 0.90, someFlows},
	{"reroute-before", 0.95, rerouted(-20, -2)},
	{"reroute-during", 0.95, rerouted(0, 10)},
	{"reroute-because", 0.95, drained},
	{"rehash-before", 0.95, rehashed(-20, -2)},
	{"rehash-during", 0.95, rehashed(0, 10)},
	{"relapse", 0.95, relapse},
	{"lasting", 0.95, lasting},
	{"calm-icmp", 0, calm((*stage).limitReplies, (*stage).flood, (*stage).slowReplies, (*stage).silence)},
	{"calm-router-targets", 0, routerTargets},
	{"calm-targets", 0, calm((*stage).sickTarget, (*stage).sickTarget, (*stage).sickStub)},
	{"calm-agents", 0, calm((*stage).sickAgent, (*stage).sickAgent, (*stage).sickSite)},
	{"calm-reroutes", 0, calm((*stage).reroute, (*stage).rehash)},
}

// ClassNamed looks a class up.
func ClassNamed(name string) (Class, error) {
	return find("class", name, slices.Concat(Classes, Storms, KindClasses), func(c Class) string { return c.Name })
}

const (
	plainLoss = 0.03
	// plainTraffic is the least share of traffic on a link that is not thin.
	plainTraffic = 0.0001
)

// fit says whether a directed link suits a class.
type fit func(*stage, survey.Link) bool

func not(f fit) fit { return func(s *stage, l survey.Link) bool { return !f(s, l) } }

func playing(r role) fit {
	return func(s *stage, l survey.Link) bool { return s.net.roles[l.Index()]&r != 0 }
}

func probed(s *stage, l survey.Link) bool { return s.use(l).Probes > s.MinProbeShare }

func inUse(s *stage, l survey.Link) bool { return probed(s, l) || s.use(l).Replies > s.MinProbeShare }

func transit(s *stage, l survey.Link) bool {
	near, far := s.ends(l)
	return near.Transit && far.Transit
}

func plain(s *stage, l survey.Link) bool {
	return transit(s, l) && probed(s, l) && s.use(l).Traffic >= plainTraffic
}

func thin(s *stage, l survey.Link) bool {
	return transit(s, l) && probed(s, l) && s.use(l).Traffic < plainTraffic
}

func hidden(s *stage, l survey.Link) bool {
	near, far := s.ends(l)
	return near.Silent || far.Silent || near.Tunnel || far.Tunnel
}

// wayBack links carry replies, and no probe on its way to a target.
func wayBack(s *stage, l survey.Link) bool {
	return transit(s, l) && !s.use(l).Traced && s.use(l).Replies > max(s.MinProbeShare, plainTraffic)
}

// mirrored asks for a larger share, since few of an even recording's flows run between agents.
func mirrored(s *stage, l survey.Link) bool { return s.use(l).BetweenSites > 10*s.MinProbeShare }

func unseen(s *stage, l survey.Link) bool { return s.use(l).BetweenSites == 0 }

func lossOn(fits ...fit) func(*stage) {
	return func(s *stage) { s.hurt(s.drawLink(fits...)) }
}

// several starts up to five plain faults within ten seconds.
func several(s *stage) {
	taken := []survey.Link{s.drawLink(plain)}
	apart := func(s *stage, l survey.Link) bool {
		return !slices.ContainsFunc(taken, func(other survey.Link) bool { return confounds(s.survey, l, other) })
	}
	for range s.within(2, 4) {
		if links := s.fitting(plain, apart); len(links) > 0 {
			taken = append(taken, pick(s.dice, links...))
		}
	}
	for _, l := range taken {
		s.hurt(l).AtS = round(s.onset-s.between(0, 10), 2)
	}
}

// thinLoss steepens the weights if it must: in a small network every link may be above the line.
func thinLoss(s *stage) {
	if len(s.fitting(thin)) < 10 {
		for i := range s.net.Prefixes {
			p := &s.net.Prefixes[i]
			p.Weight = round(p.Weight*p.Weight, 3)
		}
		s.resurvey(0)
	}
	s.hurt(s.drawLink(thin))
}

func alreadyBad(s *stage) { s.hurt(s.drawLink(plain)).AtS = 0 }

func bothWays(s *stage) { s.hurt(s.drawLink(plain)).From = "" }

// muffled spoils the replies of one end of the link as its fault starts.
func muffled(e scenario.Event) func(*stage) {
	return func(s *stage) {
		l := s.drawLink(plain, not(hidden))
		s.hurt(l)
		near, far := s.ends(l)
		s.during(e).Router = pick(s.dice, near, far).ID
	}
}

// series hurts two links of one path. The second loses the given share.
func series(loss float64) func(*stage) {
	return func(s *stage) {
		others := func(l survey.Link) []survey.Link {
			return slices.DeleteFunc(slices.Clone(s.use(l).Flows[0].Forward), func(other survey.Link) bool {
				return other == l || !plain(s, other)
			})
		}
		s.hurtPair(others, loss)
	}
}

// siblings hurts two links that leave one router.
func siblings(s *stage) {
	s.hurtPair(func(l survey.Link) []survey.Link {
		near, _ := s.survey.Ends(l)
		return slices.DeleteFunc(slices.Clone(s.survey.Out(near)), func(other survey.Link) bool {
			return other == l || !plain(s, other)
		})
	}, plainLoss)
}

func (s *stage) hurtPair(partners func(survey.Link) []survey.Link, secondLoss float64) {
	first := s.drawLink(plain, func(_ *stage, l survey.Link) bool { return len(partners(l)) > 0 })
	if s.unfit {
		return
	}
	s.hurt(first)
	s.hurt(pick(s.dice, partners(first)...)).Loss = secondLoss
}

func routerLoss(silent bool, loss float64) func(*stage) {
	return func(s *stage) {
		var routers []string
		for i, r := range s.net.Routers {
			carries := slices.ContainsFunc(s.survey.Out(i), func(l survey.Link) bool { return plain(s, l) })
			if carries && r.Silent == silent {
				routers = append(routers, r.ID)
			}
		}
		if s.unfit = len(routers) == 0; !s.unfit {
			s.during(scenario.Event{Kind: scenario.RouterLoss, Router: pick(s.dice, routers...), Loss: loss})
		}
	}
}

func delayAndLoss(s *stage) {
	l := s.drawLink(plain)
	s.hurt(l)
	s.slow(l)
}

// someFlows spoils one member of a hidden bundle, so that the link as a whole
// loses 3% or more.
func someFlows(s *stage) {
	e := s.hurt(s.drawLink(plain))
	e.FlowShare = pick(s.dice, 0.125, 0.25, 0.5)
	e.Loss = pick(s.dice, plainLoss/e.FlowShare, 0.5, 1)
}

// rerouted moves traffic some seconds from the fault's start, and hurts a link
// whose load that changes.
func rerouted(fromS, toS float64) func(*stage) {
	return func(s *stage) {
		before := s.survey
		for range 10 {
			s.net.Events, s.survey = nil, before
			move := s.raiseCost(s.drawLink(plain), round(s.onset+s.between(fromS, toS), 2))
			s.resurvey(move.AtS + 1)
			moved := s.fitting(plain, func(s *stage, l survey.Link) bool {
				was, is := before.Use(l).Probes, s.use(l).Probes
				return is > 1.2*was || is < 0.8*was
			})
			if len(moved) > 0 {
				s.hurt(pick(s.dice, moved...))
				return
			}
		}
		s.unfit = true
	}
}

// drained takes traffic off the faulty link, as an operator or a routing protocol would.
func drained(s *stage) {
	l := s.drawLink(plain)
	s.hurt(l)
	s.raiseCost(l, s.onset+round(s.between(20, 45), 2))
}

// rehashed shuffles the flows at the router before a faulty branch.
func rehashed(fromS, toS float64) func(*stage) {
	return func(s *stage) {
		l := s.drawLink(plain, playing(branchOf16|nestedBranch|parallel))
		if s.unfit {
			return
		}
		s.hurt(l)
		path := s.use(l).Flows[0].Forward
		at := slices.Index(path, l)
		for _, upstream := range path[max(0, at-1) : at+1] {
			near, _ := s.ends(upstream)
			s.add(scenario.Event{Kind: scenario.Rehash, Router: near.ID, AtS: s.onset + round(s.between(fromS, toS), 2)})
		}
	}
}

// lasting runs long enough for a careless baseline to learn the fault as normal.
func lasting(s *stage) {
	e := s.hurt(s.drawLink(plain))
	s.onset += 300
	e.UntilS += 300
}

func relapse(s *stage) {
	l := s.drawLink(plain)
	s.hurt(l)
	s.onset += faultS + round(s.between(10, 70), 2)
	s.hurt(l)
}
