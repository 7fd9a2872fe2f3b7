package report

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"hopscope/internal/model/verdict"
)

// Place says where a fault lies, starting with a preposition.
func Place(p verdict.Place) string {
	links := chains(p.Links)
	switch p.Scope {
	case verdict.ScopeLink:
		return "on link " + List(links)
	case verdict.ScopeRouter:
		return "at router " + List(p.Routers)
	case verdict.ScopeReturnPath:
		return "on the way back from " + cmp.Or(List(p.Prefixes), "other sites") + " to " + List(p.Sites)
	case verdict.ScopeDestination:
		return "at destination " + List(p.Prefixes)
	}
	switch {
	case len(links) == 0 && len(p.Routers) == 0:
		return "at site " + List(p.Sites)
	case len(links) == 0:
		return "beyond router " + List(p.Routers)
	case bothWays(p.Links) && p.Links[0].Near == p.Links[1].Far:
		return "on link " + strings.ReplaceAll(links[0], " -> ", " <-> ")
	case bothWays(p.Links):
		return fmt.Sprintf("on link %s, or back to %s", links[0], p.Links[1].Far)
	}
	return "in the segment " + List(links)
}

// bothWays reports whether the links are the two directions of one. Near may be any
// address of its router, so they are also known by far ends that make up a /31.
func bothWays(links []verdict.Link) bool {
	if len(links) != 2 {
		return false
	}
	a, b := links[0], links[1]
	return a.Near == b.Far && a.Far == b.Near || a.HiddenHops+b.HiddenHops == 0 && verdict.Mates(a.Far)[0] == b.Far
}

// chains writes links that follow each other as one path. A way back starts another.
func chains(links []verdict.Link) (texts []string) {
	for i, l := range links {
		mayBeBack := len(links) == 2 && slices.Contains(verdict.Mates(l.Near), l.Far)
		if i > 0 && l.Near == links[i-1].Far && l.Far != links[i-1].Near && !mayBeBack {
			texts[len(texts)-1] += onward(l)
		} else {
			texts = append(texts, Link(l))
		}
	}
	return texts
}

// Link gives a link's ends in the direction that traffic goes.
func Link(l verdict.Link) string {
	if !l.Near.IsValid() {
		return "the agent" + onward(l)
	}
	return l.Near.String() + onward(l)
}

// OwnEnds gives the addresses on one of some links itself, or "" if it has them already or spans silent routers.
// A router mostly answers from the link that a probe came in on, so a link's near address lies on the link before it.
func OwnEnds(links []verdict.Link, at int) string {
	l := links[at]
	isMirror := slices.Contains(links[:at], verdict.Link{Near: l.Far, Far: l.Near})
	if l.HiddenHops > 0 || !l.Near.IsValid() || !l.Far.IsValid() || isMirror {
		return ""
	}
	mates := verdict.Mates(l.Far)
	if slices.Contains(mates, l.Near) {
		return ""
	}
	bits := l.Far.BitLen()
	near := fmt.Sprintf("%s if it is a /%d", mates[0], bits-1)
	if len(mates) > 1 {
		near += fmt.Sprintf(", or %s if a /%d", mates[1], bits-2)
	}
	return fmt.Sprintf("Look for the link that has %s at its far end. Its near end is %s. %s is likely another interface of that router.", l.Far, near, l.Near)
}

func onward(l verdict.Link) string {
	switch l.HiddenHops {
	case 0:
		return fmt.Sprint(" -> ", l.Far)
	case 1:
		return fmt.Sprint(" -> (silent hop) -> ", l.Far)
	}
	return fmt.Sprintf(" -> (%d silent hops) -> %s", l.HiddenHops, l.Far)
}

// Where is the verdict's place, or says that it has none.
func Where(v *verdict.Verdict) string {
	if v.Scope == "" {
		return "at no known place"
	}
	return Place(v.Place)
}

// Flow gives the fields that pick a flow's branch.
func Flow(f verdict.FlowEvidence) string {
	text := fmt.Sprintf("%s %s -> %s", f.Proto, f.Src, f.Dst)
	if f.Label != 0 {
		text += fmt.Sprintf(" flow label %#x", f.Label)
	}
	return text
}

// Hop gives an address as traceroute does.
func Hop(addr netip.Addr) string {
	if !addr.IsValid() {
		return "*"
	}
	return addr.String()
}

// NamedHops marks the hops of a flow's path that a place names: its routers, or else both ends of its links
// and the silent hops between them. Router gives one address for all that are known to be one router's.
func NamedHops(p verdict.Place, f verdict.FlowEvidence, router func(netip.Addr) netip.Addr) []bool {
	if len(p.Routers) > 0 {
		named := make([]bool, len(f.Path))
		for i, addr := range f.Path {
			named[i] = slices.Contains(p.Routers, addr)
		}
		return named
	}
	named := hopsOn(p.Links, f.Path, func(l verdict.Link, near netip.Addr) bool { return router(l.Near) == router(near) })
	if !f.Crosses || slices.Contains(named, true) {
		return named
	}
	// It crosses somewhere, so a near router answers it from an address that is not known to be its.
	// But a link's way back is listed by the same two addresses, and some other link leads into the first.
	return hopsOn(p.Links, f.Path, func(l verdict.Link, _ netip.Addr) bool {
		back := slices.IndexFunc(p.Links, func(other verdict.Link) bool { return other.Near == l.Far && other.Far == l.Near })
		return !slices.Contains(f.Path, l.Near) && (back < 0 || back > slices.Index(p.Links, l))
	})
}

func hopsOn(links []verdict.Link, path []netip.Addr, startsAt func(verdict.Link, netip.Addr) bool) []bool {
	named, near := make([]bool, len(path)), -1
	for i, addr := range path {
		if !addr.IsValid() {
			continue
		}
		if near >= 0 && slices.ContainsFunc(links, func(l verdict.Link) bool { return l.Far == addr && startsAt(l, path[near]) }) {
			for hop := near; hop <= i; hop++ {
				named[hop] = true
			}
		}
		near = i
	}
	return named
}

// Suspects lists the likeliest places of an undetermined verdict, or returns "".
func Suspects(v *verdict.Verdict) string {
	const most = 2
	var texts []string
	for _, p := range v.Candidates[:min(len(v.Candidates), most)] {
		texts = append(texts, Place(p))
	}
	if len(v.Candidates) > most {
		texts = append(texts, Plural(len(v.Candidates)-most, "more place", "more places"))
	}
	return strings.Join(texts, ", or ")
}
