package shard

import (
	"cmp"
	"net/netip"
	"slices"

	"hopscope/internal/shard/topo"
)

// flowsPerLink is about how many flows of a link are read for their loss, which bounds the time that inference waits.
const flowsPerLink = 32

// network is what the map has of one AS, in order.
type network struct {
	links []topo.LinkID
	dests []topo.DestID
}

func (e *exposer) networksAsked() map[uint32]*network {
	networks := map[uint32]*network{}
	for _, subject := range e.question.Subjects {
		if subject.ASN != 0 {
			networks[subject.ASN] = new(network)
		}
	}
	of := func(addr netip.Addr) *network {
		if asn, moved := e.question.Owners[addr]; moved {
			return networks[asn]
		}
		listed, _ := e.lists.Network(addr)
		return networks[listed.ASN]
	}
	for id := range topo.LinkID(len(e.topo.Links)) {
		l := &e.topo.Links[id]
		for _, n := range slices.Compact([]*network{of(e.topo.Addr(l.Near)), of(e.topo.Addr(l.Far))}) {
			if n != nil {
				n.links = append(n.links, id)
			}
		}
	}
	for id := topo.DestID(1); int(id) < len(e.topo.Dests); id++ {
		if n := of(e.topo.Dests[id].IP.Addr()); n != nil {
			n.dests = append(n.dests, id)
		}
	}
	return networks
}

// inNetwork reports whether a flow crosses the subject's AS or ends in it, if there is one.
func (r *reading) inNetwork(f *topo.Flow) bool {
	if r.subject.ASN == 0 {
		return true
	}
	n := r.networks()[r.subject.ASN]
	_, ends := slices.BinarySearch(n.dests, f.Dest)
	return ends || slices.ContainsFunc(f.Path.Links(), func(l topo.LinkID) bool {
		_, crosses := slices.BinarySearch(n.links, l)
		return crosses
	})
}

// links returns those that all of the subject's addresses, its subnet and its AS fit.
func (r *reading) links() (ids []topo.LinkID) {
	q := &r.subject
	switch at := cmp.Or(q.Near, q.Addr); {
	case q.Near.IsValid() && q.Far.IsValid():
		// Two routers may pass for one because their links end at the same address.
		ids = r.linksAcross(q.Near, q.Far)
		isExact := func(id topo.LinkID) bool { return r.topo.Addr(r.topo.Links[id].Near) == q.Near }
		if r.Exact = slices.ContainsFunc(ids, isExact); r.Exact {
			ids = slices.DeleteFunc(ids, func(id topo.LinkID) bool { return !isExact(id) })
		}
	case q.Far.IsValid():
		ids = r.linksInto(q.Far)
	case at.IsValid():
		for _, id := range r.topo.FindAddrs(nil, at) {
			ids = slices.Concat(ids, r.topo.In(id), r.topo.Out(id))
		}
	case q.ASN != 0:
		ids = slices.Clone(r.networks()[q.ASN].links)
	default:
		for id := range topo.LinkID(len(r.topo.Links)) {
			ids = append(ids, id)
		}
	}
	return slices.DeleteFunc(ids, func(id topo.LinkID) bool { return !r.fits(id) })
}

func (r *reading) fits(id topo.LinkID) bool {
	q, near, far := &r.subject, r.topo.Addr(r.topo.Links[id].Near), r.topo.Addr(r.topo.Links[id].Far)
	if q.ASN != 0 {
		if _, in := slices.BinarySearch(r.networks()[q.ASN].links, id); !in {
			return false
		}
	}
	return (!q.Addr.IsValid() || q.Addr == near || q.Addr == far) && (!q.Subnet.IsValid() || q.Subnet.Contains(far))
}

// readPlace finds a witness for each of the subject's links, and for each destination in its AS.
func (r *reading) readPlace() {
	for _, id := range r.links() {
		carries, fresh := r.sample(r.topo.LinkFlows(id))
		l := &r.topo.Links[id]
		if carries && l.Near != 0 {
			name := uint32(r.chart.Name(r.chart.Key(id)))
			r.Links[name] = r.Links[name] || fresh
		}
		for _, place := range slices.Concat(r.index.byLink[id], r.index.byReverse[id]) {
			r.MayBe[place]++
		}
	}
	if r.subject.ASN != 0 && !r.subject.Traffic && !r.AtHop {
		for _, dest := range r.networks()[r.subject.ASN].dests {
			carries, _ := r.sample(r.topo.DestFlows(dest))
			r.HasHosts = r.HasHosts || carries
		}
	}
}

// sample reports whether any of the flows is the subject's, and whether one of those has fresh replies.
func (r *reading) sample(flows []topo.FlowID) (carries, fresh bool) {
	q, stride := &r.subject, len(flows)/flowsPerLink+1
	for i, id := range flows {
		f, picked := &r.topo.Flows[id], i%stride == 0
		if carries && fresh && !picked || q.Site != "" && r.topo.Sites[f.Site].Name != q.Site || q.Prefix.IsValid() && !r.lists.within(q.Prefix, f.Tuple.Dst.Addr()) {
			continue
		}
		vouches := r.witness(id)
		if !q.Traffic && r.listed(id) && (picked || vouches) {
			r.meet(id)
		}
		carries, fresh = carries || r.listed(id), fresh || vouches
	}
	return carries, fresh
}
