// Package owner works out which network runs each router.
//
// An AS list says who numbered an address. A router answers from the link that the probe came in on,
// and a link between two networks is numbered by one of them, most often the provider. So a customer's
// border router answers from its provider's addresses, and is known by what lies behind it.
package owner

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
)

// List returns the longest entry of the AS list that holds an address.
type List func(netip.Addr) (listfile.Network, bool)

// Holder is the network that runs a router. Its ASN is 0 if that is unknown.
type Holder struct {
	verdict.Owner
	// Or is the likeliest other network, if it is Unsure and one is in sight.
	Or     verdict.Owner
	Unsure bool
	// These are set where traces may enter the network. Upstream lists the networks that any trace shows right before it.
	// Hidden lists those that no trace shows at all, though the list gives them the other end of one of its links.
	Upstream []uint32
	Hidden   []verdict.Owner
}

// Map holds the addresses of which there is more to say than the list does. It is never changed.
type Map map[netip.Addr]Holder

// Of returns the holder of the router that answers from an address.
func (m Map) Of(addr netip.Addr, list List) Holder {
	if h, ok := m[addr]; ok {
		return h
	}
	n, _ := list(addr)
	return Holder{Owner: verdict.Owner{ASN: n.ASN, Name: n.Name}}
}

// Relisted keeps the holders of the addresses that a new list leaves as they were. They stand in until the next Map is worked out.
func (m Map) Relisted(old, now List) Map {
	kept := maps.Clone(m)
	maps.DeleteFunc(kept, func(addr netip.Addr, _ Holder) bool {
		was, _ := old(addr)
		is, _ := now(addr)
		return was != is
	})
	return kept
}

// name fills in the networks of the routers at a verdict's place.
func (m Map) name(v *verdict.Verdict, list List) {
	for _, addr := range addresses(v.Links, v.Routers) {
		h := m.Of(addr, list)
		if at := slices.Index(v.ASNs, h.ASN); at >= 0 {
			v.Owners[at].Name = cmp.Or(v.Owners[at].Name, h.Name)
		} else if h.ASN != 0 {
			v.ASNs, v.Owners = append(v.ASNs, h.ASN), append(v.Owners, h.Owner)
		}
		if doubt := (verdict.Doubt{Router: addr, Owner: h.Or}); h.Unsure && !slices.Contains(v.Doubts, doubt) {
			v.Doubts = append(v.Doubts, doubt)
		}
	}
	m.doubtBorders(v, list)
	for _, o := range m.hiddenNetworks(v, list) {
		if !slices.Contains(v.ASNs, o.ASN) {
			v.ASNs, v.Owners = append(v.ASNs, o.ASN), append(v.Owners, o)
		}
	}
	for _, o := range v.Owners {
		avoids := func(l verdict.Link) bool { return m.Of(l.Near, list).ASN != o.ASN && m.Of(l.Far, list).ASN != o.ASN }
		if len(v.Routers) == 0 && len(v.Owners) > 1 && slices.ContainsFunc(v.Links, avoids) {
			v.Bystanders = append(v.Bystanders, o.ASN)
		}
		if o.Name != "" {
			v.Networks = append(v.Networks, o.Name)
		}
	}
	// Owners are called in order, and on-call staff are in the agents' network themselves.
	if at := slices.IndexFunc(v.Owners, func(o verdict.Owner) bool { return IsHome(o.ASN, v, list) }); at >= 0 {
		v.Owners = slices.Concat(v.Owners[:at], v.Owners[at+1:], v.Owners[at:at+1])
	}
	// Those on either side are still the ones to ask, but the fault is not shown to be theirs.
	if m.mayHideANetwork(v, list) {
		v.ASNs, v.Networks, v.Bystanders = nil, nil, v.ASNs
	}
}

// otherEnd returns the list's entry for the other end of an address's /31, or else of its /30.
func (list List) otherEnd(addr netip.Addr) listfile.Network {
	for _, mate := range verdict.Mates(addr) {
		if n, ok := list(mate); ok {
			return n
		}
	}
	return listfile.Network{}
}

// hiddenNetworks returns those that a verdict's links may cross as tunnels, where they seem to be borders.
func (m Map) hiddenNetworks(v *verdict.Verdict, list List) (hidden []verdict.Owner) {
	for _, l := range v.Links {
		near, far := m.Of(l.Near, list).ASN, m.Of(l.Far, list)
		if len(v.Routers) == 0 && near != far.ASN && list.otherEnd(l.Far).ASN != near {
			hidden = append(hidden, far.Hidden...)
		}
	}
	return hidden
}

// doubtBorders marks each border that may be a whole network, hidden in a tunnel. A link is shown to be one only if the near network
// numbered its far end, an exchange did, or the operator has listed one of its addresses alone.
func (m Map) doubtBorders(v *verdict.Verdict, list List) {
	for _, l := range v.Links {
		near, far := m.Of(l.Near, list).ASN, m.Of(l.Far, list).ASN
		numbered, _ := list(l.Far)
		before, _ := list(l.Near)
		other := list.otherEnd(l.Far)
		backward := slices.Index(v.Links, verdict.Link{Near: l.Far, Far: l.Near, HiddenHops: l.HiddenHops})
		switch {
		case len(v.Routers) > 0, near == far, near == 0, far == 0, backward >= 0 && backward < slices.Index(v.Links, l):
		case numbered.ASN == near, other.ASN == near, other.Prefix.IsSingleIP(), numbered.Prefix.IsSingleIP(), before.Prefix.IsSingleIP(), exchangeName.MatchString(numbered.Name):
		case slices.ContainsFunc(v.Doubts, func(d verdict.Doubt) bool { return d.Router == l.Far }):
		case numbered.ASN == far:
			v.Doubts = append(v.Doubts, verdict.Doubt{Router: l.Far})
		default:
			v.Doubts = append(v.Doubts, verdict.Doubt{Router: l.Far, Owner: verdict.Owner{ASN: numbered.ASN, Name: numbered.Name}})
		}
	}
}

// mayHideANetwork reports whether a segment crosses a border by routers that no trace shows. They may be a third network's,
// unless there is only one and the list says whose it is, or the two networks are seen to be neighbours.
func (m Map) mayHideANetwork(v *verdict.Verdict, list List) bool {
	return len(v.Routers) == 0 && slices.ContainsFunc(v.Links, func(l verdict.Link) bool {
		near, far := m.Of(l.Near, list).ASN, m.Of(l.Far, list)
		last := list.otherEnd(l.Far)
		known := last.ASN == near || last.Prefix.IsSingleIP() && last.ASN == far.ASN || slices.Contains(far.Upstream, near)
		shown := func(o verdict.Link) bool { return o.HiddenHops < l.HiddenHops && (o.Near == l.Near || o.Far == l.Far) }
		// A path between two parts of one network, such as two sites, may leave it and come back by a link that another has numbered.
		numbered, _ := list(l.Far)
		returns := last.ASN != 0 && last.ASN != near || numbered.ASN != 0 && numbered.ASN != near
		return (near != far.ASN || returns) && (l.HiddenHops > 1 || l.HiddenHops == 1 && !known) && !slices.ContainsFunc(v.Links, shown)
	})
}

// IsHome reports whether the probes that suffer leave from a network.
func IsHome(asn uint32, v *verdict.Verdict, list List) bool {
	return v.Evidence != nil && slices.ContainsFunc(v.Evidence.Flows, func(f verdict.FlowEvidence) bool {
		n, _ := list(f.Src.Addr())
		return f.Crosses && n.ASN == asn
	})
}
