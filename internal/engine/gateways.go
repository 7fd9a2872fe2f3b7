package engine

import (
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// partGateways makes a router of its own of each gateway whose address several sites use.
// It stays so when the others have gone, since a trial would lose its place.
func partGateways(routers, before map[netip.Addr]seam.Router, views []*alias.View) {
	users := map[netip.Addr][]netip.Addr{}
	for _, view := range views {
		for _, g := range view.Gateways {
			users[g.Addr] = append(users[g.Addr], seam.LocaleOf(g.Site).Own(g.Addr))
		}
	}
	for _, all := range users {
		// A site may be in several views, by its ways back.
		several := slices.ContainsFunc(all, func(own netip.Addr) bool { return own != all[0] })
		for _, own := range all {
			if several || before[own].ID.IsValid() {
				routers[own] = seam.Router{ID: own, Kin: own}
			}
		}
	}
}

// limitGateways gives such gateways the limit that the planner has found at their address.
func limitGateways(limits map[netip.Addr]float32, routers map[netip.Addr]seam.Router) {
	private := false
	for addr := range limits {
		private = private || addr.IsPrivate()
	}
	if !private {
		return
	}
	for own := range routers {
		if limit, found := limits[seam.Plain(own)]; found {
			limits[own] = limit
		}
	}
}

var ownAddr = regexp.MustCompile(`(?:::ffff:)?([0-9a-f:.]+)%[0-9a-f]+`)

func plainText(text string) string {
	if !strings.Contains(text, "%") {
		return text
	}
	return ownAddr.ReplaceAllString(text, "$1")
}

// showPlainly takes the sites off a verdict's addresses. It changes nothing that the solver may share.
func showPlainly(v *verdict.Verdict) {
	v.Place, v.Candidates = plainPlace(v.Place), mapped(v.Candidates, plainPlace)
	if v.LastNamed != nil {
		v.LastNamed = &verdict.LastNamed{Place: plainPlace(v.LastNamed.Place), At: v.LastNamed.At}
	}
	if v.Evidence != nil {
		e := *v.Evidence
		e.Flows, e.Rivals, v.Evidence = mapped(e.Flows, plainFlow), mapped(e.Rivals, plainRival), &e
	}
}

func plainPlace(p verdict.Place) verdict.Place {
	p.Routers = distinct(mapped(p.Routers, seam.Plain))
	p.Links = distinct(mapped(p.Links, func(l verdict.Link) verdict.Link {
		l.Near, l.Far = seam.Plain(l.Near), seam.Plain(l.Far)
		return l
	}))
	return p
}

func plainFlow(f verdict.FlowEvidence) verdict.FlowEvidence {
	f.Path = mapped(f.Path, seam.Plain)
	return f
}

func plainRival(r verdict.Rival) verdict.Rival {
	r.Place, r.What, r.Why = plainPlace(r.Place), plainText(r.What), plainText(r.Why)
	if r.Direction != nil {
		d := *r.Direction
		plainPair := func(pair [2]verdict.FlowEvidence) [2]verdict.FlowEvidence {
			return [2]verdict.FlowEvidence{plainFlow(pair[0]), plainFlow(pair[1])}
		}
		d.Pairs, d.Borrowed = mapped(d.Pairs, plainPair), mapped(d.Borrowed, plainPair)
		r.Direction = &d
	}
	return r
}

func mapped[T any](list []T, change func(T) T) []T {
	list = slices.Clone(list)
	for i := range list {
		list[i] = change(list[i])
	}
	return list
}

// distinct drops repeats in place.
func distinct[T comparable](list []T) []T {
	seen := map[T]bool{}
	return slices.DeleteFunc(list, func(item T) (again bool) {
		again, seen[item] = seen[item], true
		return again
	})
}
