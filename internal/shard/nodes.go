package shard

import (
	"cmp"
	"net/netip"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/shard/topo"
)

// nodeTable is what questions need of each address on the map. It is kept until the aliases, the lists or the addresses' ids change.
type nodeTable struct {
	// routers, kin and networks run beside the map's addresses.
	routers  []Node
	kin      []netip.Addr
	networks []uint32
	addrs    map[Node][]topo.AddrID
	// reuses is the map's, when the table was begun.
	reuses uint64
}

// nodes returns the table, with the addresses that are new since the last question.
func (s *Shard) nodes() *nodeTable {
	if s.named == nil || s.named.reuses != s.topo.AddrReuses() {
		s.named = &nodeTable{routers: []Node{s.routerNode(0)}, kin: []netip.Addr{s.chart.Router(netip.Addr{})}, networks: make([]uint32, 1), addrs: map[Node][]topo.AddrID{}, reuses: s.topo.AddrReuses()}
	}
	t := s.named
	for id := topo.AddrID(len(t.routers)); int(id) < len(s.topo.Addrs); id++ {
		router := s.routerNode(id)
		t.routers = append(t.routers, router)
		t.kin = append(t.kin, s.chart.Router(s.topo.Addr(id)))
		t.networks = append(t.networks, s.lists.ASN(s.topo.Addr(id)))
		t.addrs[router] = append(t.addrs[router], id)
	}
	return t
}

// kin returns one address for all that may be of an address's router.
func (s *Shard) kin(id topo.AddrID) netip.Addr { return s.nodes().kin[id] }

// routerNode joins only the addresses that are surely one router's, since one of two neighbours can lie past a fault.
func (s *Shard) routerNode(id topo.AddrID) Node {
	addr := s.topo.Addr(id)
	name := cmp.Or(s.Routers[addr].ID, addr).As16()
	// Other sites may use a gateway's address too.
	return Node(xxhash.Sum64(name[:])+xxhash.Sum64String(s.topo.Sites[s.topo.Addrs[id].Site].Name)) | 1
}
