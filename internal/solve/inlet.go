package solve

import "slices"

// A router may drop what it forwards from one link, as a bad line card does, and still answer probes that come by it.
// Its next link then seems to hurt only the flows that came that way, as it would if the router's addresses were wrongly joined.

// inletBefore returns the link into a rival's router, if the harm follows that link and only the router's own replies clear it.
func (v *view) inletBefore(next *rival, all []*rival) *rival {
	if next == nil || next.Kind >= router || next.prior() > -v.Bracket {
		return nil
	}
	c := next.first()
	if c.ttl < 3 || c.path[c.ttl-1].hole() || c.path[c.ttl-2].hole() {
		return nil
	}
	// Flows that come from the same router under another address are likelier on a branch beside it.
	beside := keep(v.others, func(w *witness) bool {
		ttl := w.meet(c.path[c.ttl-1].Kin)
		return ttl > 0 && ttl < len(w.path)-1 && !w.path[ttl-1].hole() && w.path[ttl-1].Kin != c.path[c.ttl-2].Kin && w.path[ttl+1].Kin == c.path[c.ttl].Kin
	})
	if total(beside)[next.cell] > -v.Witness {
		return nil
	}
	before := func(x crossing) bool { return x.witness == c.witness && x.ttl == c.ttl-1 && x.sure }
	return first(all, func(r *rival) bool {
		return r.Kind == arrival && r.weighed && r.byFlows < v.Witness && r.outdone < v.Witness && slices.ContainsFunc(r.on, before)
	})
}
