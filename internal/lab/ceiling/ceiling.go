// Package ceiling works out, from the truth, the narrowest honest claim about a fault. Two faults
// look the same if they hurt the same probes, of all that the fleet could send on its flows at any TTL.
// A solver is not told the ways back, and has only so many probes, so this is an upper bound.
package ceiling

import (
	"cmp"
	"net/netip"
	"slices"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
)

// thinRate is the steady probes a second under which 3% loss takes over 20 s to show.
const thinRate = 35

// Ceiling knows a network's routes at one time.
type Ceiling struct {
	*marks
	graph *survey.Graph
}

// New follows every probe that a fleet could send at a time.
func New(w *Fleet, atS float64) *Ceiling { return &Ceiling{gather(w, atS), w.Graph} }

// Annotate gives each fault of a report its ceiling, under the routes that hold soon after it starts.
func Annotate(w *Fleet, judge *score.Judge, report *score.Report) {
	const soonS = 15
	byEra := map[float64]*Ceiling{}
	for i := range report.Faults {
		f, era := &report.Faults[i], 0.0
		for _, e := range w.Scenario.Events {
			for _, change := range []float64{e.AtS, e.UntilS} {
				if reroutes(&e) && change <= f.Event.AtS+soonS {
					era = max(era, change)
				}
			}
		}
		if byEra[era] == nil {
			byEra[era] = New(w, era)
		}
		f.Ceiling = byEra[era].Of(&f.Event, judge)
	}
}

// Touched reports whether any probe or reply crosses a link.
func (c *Ceiling) Touched(l survey.Link) bool { return c.links[l].mark != 0 }

// Forwards reports whether a router forwards any probe or reply.
func (c *Ceiling) Forwards(router int) bool { return c.routers[router] != 0 }

// Of returns the ceiling of a fault on a link or a router.
func (c *Ceiling) Of(e *scenario.Event, judge *score.Judge) *score.Ceiling {
	if e.Kind == scenario.RouterLoss {
		return c.ofRouter(e, judge)
	}
	var best *score.Ceiling
	for _, l := range c.graph.Affected(e) {
		if one := c.ofLink(l, e, judge); best == nil || one.Nameable && !best.Nameable || one.Single && !best.Single {
			best = one
		}
	}
	return best
}

func (c *Ceiling) ofLink(l survey.Link, e *scenario.Event, judge *score.Judge) *score.Ceiling {
	u := &c.links[l]
	if u.perSecond == 0 {
		return &score.Ceiling{Cause: "no flow crosses it"}
	}
	result := c.narrowest(u.mark, e, judge)
	if result.Traffic = u.traffic * cmp.Or(e.FlowShare, 1); result.Nameable {
		result.Cause = c.hardest(l)
		// Such a router's address does not say which of several links a probe came by.
		_, far := c.graph.Ends(l)
		result.Single = result.Single && (!c.answersByLinkOut(far) || !c.parallel(l))
	}
	return result
}

func (c *Ceiling) ofRouter(e *scenario.Event, judge *score.Judge) *score.Ceiling {
	router, traffic, perSecond := c.graph.Router(e.Router), 0.0, 0.0
	for _, l := range c.graph.Out(router) {
		in := &c.links[l.Reverse()]
		traffic, perSecond = traffic+in.traffic, perSecond+in.perSecond
	}
	if perSecond == 0 {
		return &score.Ceiling{Cause: "no flow crosses it"}
	}
	result := c.narrowest(c.routers[router], e, judge)
	if result.Single, result.Traffic = false, min(1, traffic); !result.Nameable {
		return result
	}
	switch r := &c.graph.Scenario.Routers[router]; {
	case !r.Transit:
		result.Cause = "a router at an end"
	case result.Cause == wayBack:
	case r.Silent || r.Tunnel:
		result.Cause = "a hidden router"
	default:
		result.Cause = "a router"
	}
	return result
}

const wayBack = "a way back that no trace shows"

// twin is a fault that looks like the one in question, and the step of a trace that covers it, if any.
type twin struct {
	event scenario.Event
	step  verdict.Link
}

func (c *Ceiling) twins(m mark, like *scenario.Event) (twins []twin) {
	sc := c.graph.Scenario
	for l := range survey.Link(len(c.links)) {
		if c.links[l].mark == m {
			near, _ := c.graph.Ends(l)
			e := scenario.Event{AtS: like.AtS, UntilS: like.UntilS, Kind: scenario.LinkLoss, Link: sc.Links[l.Index()].ID, From: sc.Routers[near].ID}
			twins = append(twins, twin{e, c.links[l].step})
			if back := c.links[l.Reverse()].step; !c.links[l].traced() {
				twins[len(twins)-1].step = verdict.Link{Near: back.Far, Far: back.Near, HiddenHops: back.HiddenHops}
			}
		}
	}
	for router := 0; like.Kind != scenario.LinkDelay && router < len(c.routers); router++ {
		if c.routers[router] == m {
			var best use
			for _, l := range c.graph.Out(router) {
				best.narrow(c.links[l].step)
				best.narrow(c.links[l.Reverse()].step)
			}
			twins = append(twins, twin{scenario.Event{AtS: like.AtS, UntilS: like.UntilS, Kind: scenario.RouterLoss, Router: sc.Routers[router].ID}, best.step})
		}
	}
	return twins
}

// narrowest finds a claim that is right for every fault with a mark.
func (c *Ceiling) narrowest(m mark, e *scenario.Event, judge *score.Judge) *score.Ceiling {
	if e.Kind != scenario.LinkDelay && slices.Contains(c.ends, m) {
		return &score.Ceiling{Cause: "the same as a sick end"}
	}
	twins := c.twins(m, e)
	if !slices.ContainsFunc(twins, c.traced) {
		return &score.Ceiling{Nameable: true, Cause: wayBack, Claim: string(verdict.ScopeReturnPath)}
	}
	claim := verdict.Place{Scope: verdict.ScopeSegment}
	for _, t := range twins {
		if !t.step.Near.IsValid() {
			return &score.Ceiling{Cause: "the same as a way back that no trace shows"}
		}
		if len(claim.Links) == 0 || judge.Covers(&claim, &t.event) == score.FalseBlame {
			claim.Links = append(claim.Links, c.ownAddress(t))
		}
	}
	result := &score.Ceiling{Claim: judge.Names(&claim)}
	for _, t := range twins {
		switch judge.Covers(&claim, &t.event) {
		case score.Vague:
			result.Cause = "it spreads over too many routers"
			return result
		case score.FalseBlame:
			result.Cause = "no link between two addresses holds it"
			return result
		}
	}
	result.Nameable, result.Single = true, len(claim.Links) == 1
	return result
}

func (c *Ceiling) traced(t twin) bool {
	if t.event.Link == "" {
		return t.step.Near.IsValid()
	}
	return c.links[c.graph.Affected(&t.event)[0]].traced()
}

// ownAddress ends a step at the twin's own link, where the far router answers from another.
func (c *Ceiling) ownAddress(t twin) verdict.Link {
	if owner, ok := c.graph.Owner(t.step.Far); ok && t.event.Link != "" && c.answersByLinkOut(owner) {
		l := c.graph.Affected(&t.event)[0]
		if _, far := c.graph.Ends(l); far == owner {
			t.step.Far = c.graph.FarAddr(l, t.step.Far)
		}
	}
	return t.step
}

func (c *Ceiling) answersByLinkOut(router int) bool {
	r := &c.graph.Scenario.Routers[router]
	return r.ReplyFrom == scenario.Egress && r.ReplyAddr == netip.Addr{} && !r.Silent && !r.Tunnel
}

// parallel reports whether probes cross another link between the same routers.
func (c *Ceiling) parallel(l survey.Link) bool {
	near, far := c.graph.Ends(l)
	return slices.ContainsFunc(c.graph.Out(near), func(other survey.Link) bool {
		_, to := c.graph.Ends(other)
		return other != l && to == far && c.links[other].traced()
	})
}

// hardest names the first of the known difficulties that a link has.
func (c *Ceiling) hardest(l survey.Link) string {
	near, far := c.graph.Ends(l)
	u, from, to := &c.links[l], &c.graph.Scenario.Routers[near], &c.graph.Scenario.Routers[far]
	switch {
	case !u.traced():
		return wayBack
	case !u.whole:
		return "sprayed"
	case u.perSecond < thinRate:
		return "few probes"
	case c.parallel(l) && (to.Silent || to.Tunnel || to.ReplyAddr.IsValid() || c.answersByLinkOut(far)):
		return "diluted among parallel links"
	case from.Tunnel || to.Tunnel:
		return "in a hidden tunnel"
	case from.Silent || to.Silent:
		return "beside a silent router"
	case !u.siblings && !u.oneWay && u.retraced:
		return "no siblings or one-way flows, but retraced"
	case !u.siblings && !u.oneWay:
		return "no siblings or one-way flows"
	case c.answersByLinkOut(near) || c.answersByLinkOut(far):
		return "beside a router that answers from the link out"
	case from.LabelSwitched || to.LabelSwitched:
		return "in an MPLS tunnel"
	case from.SymmetricHash:
		return "symmetric hashing"
	}
	return "open"
}
