// Package owner works out which network runs each router.
//
// An AS list says who numbered an address. A router answers from the link that the probe came in on,
// and a link between two networks is numbered by one of them, most often the provider. So a customer's
// border router answers from its provider's addresses, and is known by what lies behind it.
package owner

import (
	"cmp"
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

// Name fills in the networks of the routers that a verdict names, or named last.
// An undetermined one has them itself only if it has lost its name for want of fresh proof.
func (m Map) Name(v *verdict.Verdict, list List) {
	if m.name(v, list); v.LastNamed == nil {
		return
	}
	last := verdict.Verdict{Place: v.LastNamed.Place, Evidence: v.Evidence}
	m.name(&last, list)
	if v.LastNamed = (&verdict.LastNamed{Place: last.Place, ASNs: last.ASNs, At: v.LastNamed.At}); v.KeepsPlace() {
		v.ASNs, v.Bystanders, v.Networks, v.Owners, v.Doubts = last.ASNs, last.Bystanders, last.Networks, last.Owners, last.Doubts
	}
}

func (m Map) name(v *verdict.Verdict, list List) {
	addrs := v.Routers
	if len(addrs) == 0 {
		for _, l := range v.Links {
			addrs = append(addrs, l.Near, l.Far)
		}
	}
	v.ASNs, v.Bystanders, v.Networks, v.Owners, v.Doubts = nil, nil, nil, nil, nil
	for _, addr := range addrs {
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
	if at := slices.IndexFunc(v.Owners, func(o verdict.Owner) bool { return isHome(o.ASN, v, list) }); at >= 0 {
		v.Owners = slices.Concat(v.Owners[:at], v.Owners[at+1:], v.Owners[at:at+1])
	}
}

// isHome reports whether the probes that suffer leave from a network.
func isHome(asn uint32, v *verdict.Verdict, list List) bool {
	return v.Evidence != nil && slices.ContainsFunc(v.Evidence.Flows, func(f verdict.FlowEvidence) bool {
		n, _ := list(f.Src.Addr())
		return f.Crosses && n.ASN == asn
	})
}
