package owner

import (
	"net/netip"
	"slices"

	"hopscope/internal/base/table"
	"hopscope/internal/model/alias"
	"hopscope/internal/model/verdict"
)

// The map shows only the paths that flows take now, so a drain takes away what showed who runs a router.
// A verdict therefore keeps its networks until its place changes, the list does, or the map shows more than it did.

// Traced lists the addresses that a Map was worked out from, in order.
type Traced []netip.Addr

// TracedIn returns the addresses in some views.
func TracedIn(views []*alias.View) (all Traced) {
	var seen table.ByAddr[bool]
	add := func(addr netip.Addr) {
		if !seen.Get(addr) {
			seen.Set(addr, true)
			all = append(all, addr)
		}
	}
	for _, view := range views {
		for i := range view.Addrs {
			add(view.Addrs[i].Addr)
		}
		for _, g := range view.Gateways {
			add(g.Addr)
		}
	}
	slices.SortFunc(all, netip.Addr.Compare)
	return all
}

// Kept holds the networks that verdicts were last given. It is never changed.
type Kept []attribution

type attribution struct {
	ID               string
	Links            []verdict.Link
	Routers          []netip.Addr
	ASNs, Bystanders []uint32
	Networks         []string
	Owners           []verdict.Owner
	Doubts           []verdict.Doubt
	// Numbered is what the list said of each address, and Untraced are the listed ones that no path showed.
	Numbered []numbering
	Untraced []netip.Addr
	// Relisted is set if the list has changed since.
	Relisted bool
}

type numbering struct {
	ASN   uint32
	Alone bool
}

// Name fills in the networks of the routers that each verdict names, or named last, and returns what to keep for the next answer.
// An undetermined one has them itself only if it has lost its name for want of fresh proof, or is placed in one or two.
func (k Kept) Name(verdicts []verdict.Verdict, m Map, traced Traced, list List) (next Kept) {
	for i := range verdicts {
		v := &verdicts[i]
		a := m.attribute(v, list)
		if len(a.Numbered) == 0 {
			continue
		}
		for j, addr := range addresses(a.Links, a.Routers) {
			if _, seen := slices.BinarySearchFunc(traced, addr, netip.Addr.Compare); !seen && a.Numbered[j].ASN != 0 && !a.Numbered[j].Alone {
				a.Untraced = append(a.Untraced, addr)
			}
		}
		if old := k.find(&a); old != nil && !a.replaces(old) {
			a = *old
		}
		a.give(v)
		next = append(next, a)
	}
	return next
}

// Inherit adds the networks that some verdicts were published with.
func (k Kept) Inherit(verdicts []verdict.Verdict, list List) Kept {
	for i := range verdicts {
		if a := attributionOf(&verdicts[i], list); len(a.Owners) > 0 && k.find(&a) == nil {
			k = append(slices.Clip(k), a)
		}
	}
	return k
}

// Relisted notes a change of the list. Any entry may bear on a router, by way of its neighbours.
func (k Kept) Relisted() Kept {
	k = slices.Clone(k)
	for i := range k {
		k[i].Relisted = true
	}
	return k
}

// find returns what was kept for the same verdict and place, if the list still numbers that place alike.
func (k Kept) find(a *attribution) *attribution {
	for i := range k {
		if old := &k[i]; old.ID == a.ID && slices.Equal(old.Links, a.Links) && slices.Equal(old.Routers, a.Routers) && slices.Equal(old.Numbered, a.Numbered) {
			return old
		}
	}
	return nil
}

func (a *attribution) replaces(old *attribution) bool {
	switch {
	case len(a.Untraced)+len(old.Untraced) > 0:
		return len(a.Untraced) < len(old.Untraced)
	case a.guesses() == old.guesses() && slices.Equal(a.ASNs, old.ASNs) && len(a.ASNs) > 0:
		return true
	}
	return old.Relisted || a.guesses() < old.guesses()
}

func (a *attribution) guesses() int {
	if len(a.ASNs) == 0 {
		return len(a.Doubts) + 1
	}
	return len(a.Doubts)
}

// attribute works out the networks of a verdict's place from the map as it is.
func (m Map) attribute(v *verdict.Verdict, list List) attribution {
	fresh := verdict.Verdict{ID: v.ID, Place: *placeOf(v), Evidence: v.Evidence}
	m.name(&fresh, list)
	if v.IsPlaced() && !m.holdsWhole(&fresh, list) {
		fresh = verdict.Verdict{ID: v.ID, Place: fresh.Place}
	}
	return attributionOf(&fresh, list)
}

// mostPlacedNetworks may be paged for a fault that has no name: those on the two sides of a border.
const mostPlacedNetworks = 2

// holdsWhole reports whether a stretch surely lies in its few networks. Each link is judged alone, since the others may not show all that its holes hide.
func (m Map) holdsWhole(v *verdict.Verdict, list List) bool {
	hides := func(l verdict.Link) bool {
		alone := &verdict.Verdict{Place: verdict.Place{Links: []verdict.Link{l}}}
		return m.Of(l.Near, list).ASN == 0 || m.Of(l.Far, list).ASN == 0 || m.mayHideANetwork(alone, list)
	}
	third := func(d verdict.Doubt) bool { return !slices.Contains(v.ASNs, d.ASN) }
	return len(v.ASNs) <= mostPlacedNetworks && !slices.ContainsFunc(v.Links, hides) && !slices.ContainsFunc(v.Doubts, third)
}

func attributionOf(v *verdict.Verdict, list List) attribution {
	p := placeOf(v)
	a := attribution{ID: v.ID, Links: p.Links, Routers: p.Routers, ASNs: v.ASNs, Bystanders: v.Bystanders, Networks: v.Networks, Owners: v.Owners, Doubts: v.Doubts}
	for _, addr := range addresses(p.Links, p.Routers) {
		n, _ := list(addr)
		a.Numbered = append(a.Numbered, numbering{n.ASN, n.Prefix.IsSingleIP()})
	}
	return a
}

func (a *attribution) give(v *verdict.Verdict) {
	if last := v.LastNamed; last != nil {
		if v.LastNamed = (&verdict.LastNamed{Place: last.Place, ASNs: a.ASNs, At: last.At}); !v.KeepsPlace() {
			a = new(attribution)
		}
	}
	v.ASNs, v.Bystanders, v.Networks, v.Owners, v.Doubts = a.ASNs, a.Bystanders, a.Networks, a.Owners, a.Doubts
	// Flows cross a named place, so the next map will have it. Any other rests on the list alone.
	for _, addr := range a.Untraced {
		if doubt := (verdict.Doubt{Router: addr}); v.KeepsPlace() && !slices.Contains(v.Doubts, doubt) {
			v.Doubts = append(slices.Clip(v.Doubts), doubt)
		}
	}
}

// placeOf returns the place that a verdict names, named last, or is placed on.
func placeOf(v *verdict.Verdict) *verdict.Place {
	switch {
	case v.LastNamed != nil:
		return &v.LastNamed.Place
	case v.IsPlaced():
		return &v.Candidates[0]
	}
	return &v.Place
}

// addresses returns those of a place's routers.
func addresses(links []verdict.Link, routers []netip.Addr) (addrs []netip.Addr) {
	if len(routers) > 0 {
		return routers
	}
	for _, l := range links {
		addrs = append(addrs, l.Near, l.Far)
	}
	return addrs
}
