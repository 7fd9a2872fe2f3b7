package alias

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
)

// Question asks the router that answers from Addr whether it holds each of Others.
type Question struct {
	// Site has flows that meet Addr.
	Site   string
	Addr   netip.Addr
	Others []netip.Addr
	// Doubted is set if the graph leaves any of them open. Otherwise the question only checks it.
	Doubted bool
}

const (
	// maxAsked bounds the pairs in one round of questions, and maxOthers those in one question.
	maxAsked, maxOthers = 4096, 16
	// maxDeaf routers that may be one are asked in vain, before the rest are taken to be as deaf.
	maxDeaf = 4
)

// findings are the outcomes of tests, by address.
type findings struct {
	deaf []bool
	// asked holds each pair that has an outcome, the lower first. same lists those found to be one router.
	asked map[[2]node]bool
	same  [][2]node
}

func pairOf(a, b node) [2]node { return [2]node{min(a, b), max(a, b)} }

// addTests sets addresses against each other where a test says so. That outweighs a test which joins them.
func (g *graph) addTests(views []*View) {
	g.deaf, g.asked = make([]bool, len(g.addrs)), map[[2]node]bool{}
	for _, v := range views {
		for _, t := range v.Tests {
			a, known := g.find(t.Addr)
			if known && t.Finding == evidence.Deaf {
				g.deaf[a] = true
			}
			b, both := g.find(t.Other)
			if !known || !both {
				continue
			}
			switch g.asked[pairOf(a, b)] = true; t.Finding {
			case evidence.SameRouter:
				g.same = append(g.same, pairOf(a, b))
			case evidence.OtherRouter:
				g.sights[a].foes, g.sights[b].foes = append(g.sights[a].foes, b), append(g.sights[b].foes, a)
			}
		}
	}
	slices.SortFunc(g.same, func(a, b [2]node) int { return slices.Compare(a[:], b[:]) })
}

// joinTested must come before any join that is only inferred.
func (r *resolver) joinTested() {
	for _, pair := range r.same {
		if x, y := r.of[pair[0]], r.of[pair[1]]; !r.knownApart(x, y) {
			r.join(x, y)
		}
	}
	for n, x := range r.of {
		r.known[n] = x.members[0]
	}
}

// questions has one member of each likely router asked about the others. sure names each address's sure router.
func (r *resolver) questions(sure []netip.Addr) (questions []Question) {
	asked := 0
	for x := range r.all {
		if len(x.members) == 1 || asked >= maxAsked {
			continue
		}
		if q := r.question(slices.Sorted(slices.Values(x.members)), sure); len(q.Others) > 0 {
			questions, asked = append(questions, q), asked+len(q.Others)
		}
	}
	return questions
}

func (r *resolver) question(members []node, sure []netip.Addr) (q Question) {
	var deaf []netip.Addr
	for _, n := range members {
		if r.deaf[n] && !slices.Contains(deaf, sure[n]) {
			deaf = append(deaf, sure[n])
		}
	}
	asker := noMate
	for _, n := range members {
		if r.addrs[n].Is4() && !slices.Contains(deaf, sure[n]) && r.seenBy[n] != (SiteSet{}) {
			asker = n
			break
		}
	}
	if asker == noMate || len(deaf) >= maxDeaf {
		return q
	}
	// One address speaks for all that are known to share its router.
	spoken := map[node]bool{r.known[asker]: true}
	for _, n := range members {
		spoken[r.known[n]] = spoken[r.known[n]] || r.asked[pairOf(asker, n)]
	}
	for _, n := range members {
		if !spoken[r.known[n]] && len(q.Others) < maxOthers {
			spoken[r.known[n]], q.Others, q.Doubted = true, append(q.Others, r.addrs[n]), q.Doubted || sure[n] != sure[asker]
		}
	}
	sites := slices.Collect(r.seenBy[asker].all)
	q.Site, q.Addr = r.sites[sites[Mark(r.addrs[asker])>>1%uint32(len(sites))]], r.addrs[asker]
	return q
}
