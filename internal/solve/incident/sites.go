package incident

import "slices"

// A flow between agents shows nothing once either of its sites has stopped.

// noteFarSite keeps the site that a witness is sent to, since the fleet forgets an agent that stops.
func (w *witness) noteFarSite(world *World) {
	if w.FarSite == "" && world.SiteAt != nil {
		w.FarSite = world.SiteAt(w.Tuple.Dst)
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
