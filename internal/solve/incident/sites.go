package incident

import (
	"cmp"
	"net/netip"
	"slices"
)

// A flow between agents shows nothing once either of its sites has stopped.

// noteFarSites keeps the site that a witness is sent to, since the fleet forgets an agent that stops.
// One that is taken on after that learns it from those that it replaces.
func (g *group) noteFarSites(world *World) {
	known := map[netip.Addr]string{}
	for _, w := range g.Members {
		if w.FarSite == "" && world.SiteAt != nil {
			w.FarSite = world.SiteAt(w.Tuple.Dst)
		}
		if w.FarSite != "" {
			known[w.Tuple.Dst] = w.FarSite
		}
	}
	for _, w := range g.Members {
		w.FarSite = cmp.Or(w.FarSite, known[w.Tuple.Dst])
	}
}

func (w *World) isSilent(site string) bool {
	_, found := slices.BinarySearch(w.Silent, site)
	return found
}

func (w *World) isRetired(site string) bool { return w.Retired != nil && w.Retired(site) }

func (w *World) silent(x *witness) bool { return x.atEitherSite(w.isSilent) }

func (w *World) retired(x *witness) bool { return x.atEitherSite(w.isRetired) }

func (w *witness) atEitherSite(holds func(site string) bool) bool {
	return holds(w.Site) || w.FarSite != "" && holds(w.FarSite)
}

// followRename passes a witness to the agent that has its address now, and reports whether that is another.
// A private address may be in use at several sites, so it changes site only if its own has been retired.
func (w *witness) followRename(world *World) bool {
	if world.Heir == nil || w.Agent == "" {
		return false
	}
	at := w.Site
	if world.isRetired(at) {
		at = ""
	}
	name, site := world.Heir(w.Agent, at, w.Tuple.Src)
	if name == "" || name == w.Agent && site == w.Site || site != w.Site && !world.isRetired(w.Site) {
		return false
	}
	if w.Agent, w.Site, w.FarSite = name, site, ""; w.Home != nil {
		w.Home = new(*w.Home) // A record shares the old one.
		w.Home.Agent, w.Home.Site = name, site
	}
	return true
}

// SentTo reports whether it has witnesses, and nearly all are sent to agents at some of the sites, which are in order.
func (in *Incident) SentTo(sites []string) bool {
	all, there := 0, 0
	for w := range in.witnesses() {
		if _, found := slices.BinarySearch(sites, w.FarSite); found && w.FarSite != "" {
			there++
		}
		all++
	}
	return 4*there > 3*all
}
