package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// Every other rival trusts the map to say which addresses are one router's. A rung is a link as it would be if the map were wrong.
// Without one, the link next to it would take the blame.

// A rung takes at most rungWidth pieces of the map for one link, and lies within rungReach hops of the suspect.
const rungWidth, rungReach = 4, 4

// beyondRungs reports whether a link next to the stretch lies too far from the suspect to have been tried as a rung.
func (b bounds) beyondRungs() bool {
	return b.from > 1 && b.from < b.anchor-rungReach || b.to < len(b.Flow.Hops) && b.to >= b.anchor+rungReach
}

// A step is a flow's leg that ends at ttl.
type step struct {
	*witness
	ttl int
}

func (s step) near() *node { return s.path[s.legs[s.ttl].within.from] }

func (s step) far() *node { return s.path[s.legs[s.ttl].within.to] }

func (s step) section() int32 { return s.legs[s.ttl].section }

// before returns the router from which the flow comes to the step.
func (s step) before() *node {
	return s.path[s.legs[s.legs[s.ttl].within.from].within.from]
}

// byLinkOut reports whether the step's two addresses are those of one link.
func (s step) byLinkOut() bool {
	near, far := s.near().addr, s.far().addr
	return (far.Next() == near || far.Prev() == near) && slices.Contains(verdict.Mates(far), near)
}

// rungs returns one for each distance from the suspect at which no other rival stands for all the flows that suffer.
func (v *view) rungs(rivals []*rival, harm func(*witness) float64) (rungs []*rival) {
	all, hurt := make([]step, 0, len(v.panel)), make([]step, 0, len(v.panel))
	for offset := -rungReach; offset <= rungReach; offset++ {
		all, hurt = all[:0], hurt[:0]
		bad, intoSilence := 0.0, 0.0
		for _, w := range v.panel {
			ttl := w.anchor + offset
			if ttl < 2 || ttl >= len(w.path)-1 {
				continue
			}
			if all = append(all, step{w, ttl}); harm(w) > 0 {
				hurt = append(hurt, step{w, ttl})
				bad, intoSilence = bad+harm(w), intoSilence+harm(w)*oneIf(w.path[ttl].hole() && !w.path[ttl-1].hole())
			}
		}
		if len(hurt) == 0 {
			continue
		}
		width := 1 // Nothing joins a router's addresses when only silence follows it.
		if intoSilence <= 0.8*bad {
			width = v.pieces(hurt)
		}
		if width > rungWidth {
			continue
		}
		others, aliased := v.onSameSteps(all, mostly(hurt, harm))
		oneStep := !slices.ContainsFunc(hurt, func(s step) bool { return s.section() != hurt[0].section() })
		covered := slices.ContainsFunc(rivals, func(r *rival) bool {
			return (r.Kind == fan || r.Kind == exit || r.Kind == funnel && width > 1) && r.bad > 0.999*bad && slices.Contains(r.offsets, offset)
		})
		if (oneStep || covered) && !aliased {
			continue
		}
		r := v.scratch.rival(place{Kind: rung, Offset: offset})
		for _, s := range append(all, others...) {
			r.join(s.witness, s.ttl, true)
		}
		r.width, r.aliased = width+int(oneIf(oneStep || covered)), aliased
		r.locate(harm)
		v.sumPanel(r)
		rungs = append(rungs, r)
	}
	return rungs
}

// mostly returns the likely router that nearly all the harm on some steps comes from, if there is one.
func mostly(hurt []step, harm func(*witness) float64) (router netip.Addr) {
	// A router that is short of replies is a hole in many traces.
	if shown := slices.DeleteFunc(slices.Clone(hurt), func(s step) bool { return s.path[s.ttl-1].hole() }); len(shown) > 0 {
		hurt = shown
	}
	sums, all := map[netip.Addr]float64{}, 0.0
	for _, s := range hurt {
		near := s.near().Kin
		if sums[near], all = sums[near]+harm(s.witness), all+harm(s.witness); sums[near] > sums[router] {
			router = near
		}
	}
	if sums[router] < 0.9*all {
		return netip.Addr{}
	}
	return router
}

// onSameSteps returns the other flows that take one of the panel's steps. It leaves out those that show another address of the given router, or of any
// before a link out, and reports whether any do. They clear nothing: routers whose links meet in a hidden tunnel, or at a router that answers
// from its links out, pass for one.
func (v *view) onSameSteps(panel []step, router netip.Addr) (others []step, aliased bool) {
	taken := zeroed(&v.scratch.taken, len(v.chart.sections.values))
	for _, s := range panel {
		taken[s.section()] = true
	}
	for _, w := range v.others {
		if w.N == 0 {
			continue
		}
		i := slices.IndexFunc(w.legs[1:], func(l leg) bool { return taken[l.section] })
		if i < 0 {
			continue
		}
		s := step{w, i + 1}
		same := func(o step) bool { return o.section() == s.section() && o.near().number == s.near().number }
		alias := (s.near().Kin == router || s.far().Answers == seam.ByLinkOut) && !slices.ContainsFunc(panel, same)
		if !alias || v.isDirect(s) || !v.uses(ruleOwnFlows) {
			others = append(others, s)
		} else {
			aliased = true
		}
	}
	return others, aliased
}

// isDirect reports whether a step hides no tunnel, since the other end of its far address's link is on its near router.
func (c *court) isDirect(s step) bool { return c.router(c.mate(s.far().addr)).ID == s.near().ID }

// pieces counts the groups that some steps fall into. One link's steps hang together,
// since any address of its near router leads to any of its far one's.
func (v *view) pieces(steps []step) (n int) {
	// Each address has a place in these as the router of a near end, as a far end, and as the router before a step.
	const asNear, asFar, asBefore, roles = 0, 1, 2, 3
	addrs := len(v.chart.addrs.values)
	joined, linksOut := zeroed(&v.scratch.joined, roles*addrs), zeroed(&v.scratch.linksOut, addrs)
	root := func(end int32) int32 {
		if joined[end] == 0 {
			joined[end], n = end, n+1
		}
		for joined[end] != end {
			joined[end] = joined[joined[end]]
			end = joined[end]
		}
		return end
	}
	// Where one address after a router is of a link out, so may any be that leads into silence.
	for _, s := range steps {
		linksOut[s.before().kin] = linksOut[s.before().kin] || s.byLinkOut()
	}
	for _, s := range steps {
		near, far := roles*s.near().kin+asNear, roles*s.far().number+asFar
		if linksOut[s.before().kin] && (s.path[s.ttl].hole() || s.byLinkOut()) {
			near = roles*s.before().kin + asBefore // Its address is that of the link out, and so says nothing of which router it is.
		}
		near, far = root(near), root(far)
		if near != far {
			joined[far], n = near, n-1
		}
	}
	return n
}
