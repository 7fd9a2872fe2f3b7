package chart

import (
	"net/netip"
	"runtime"
	"slices"
	"sync"

	"hopscope/internal/model/alias"
	"hopscope/internal/shard/topo"
)

// View sums up a map's paths for the resolver of aliases, in one pass over its flows.
func View(m *topo.Map) *alias.View {
	v := viewers.Get().(*viewer)
	*v = viewer{
		m: m, addrs: zeroed(v.addrs, len(m.Addrs)), steps: zeroed(v.steps, len(m.Links)), lastHop: zeroed(v.lastHop, len(m.Dests)),
		shared: map[[2]topo.AddrID]topo.DestID{}, gateways: map[topo.IP]topo.AddrID{},
	}
	defer func() {
		v.m = nil
		viewers.Put(v)
	}()
	for id := range v.steps {
		v.steps[id].far = m.Links[id].Far
	}
	for flows := range slices.Chunk(m.Flows, warmAhead) {
		v.warm(flows)
		for i := range flows {
			if f := &flows[i]; f.Agent != 0 && f.Site != 0 && f.Path.Len > 0 {
				v.add(f)
			}
		}
	}
	return v.finish()
}

// warmAhead is how many flows are best fetched together.
const warmAhead = 32

// warm fetches what add will touch. In loops that only read, the waits for memory overlap.
func (v *viewer) warm(flows []topo.Flow) {
	var sum uint64
	for i := range flows {
		p := &flows[i].Path
		sum += uint64(p.Len) + uint64(p.Link[11]) + uint64(p.TTL[0]) + uint64(p.Back[0]) + p.Tunnel + uint64(flows[i].Tuple.DstPort)
	}
	for i := range flows {
		for _, id := range flows[i].Path.Links() {
			sum += uint64(v.steps[id].Flows) + uint64(v.steps[id].far)
		}
	}
	for i := range flows {
		for _, id := range flows[i].Path.Links() {
			a := &v.addrs[v.steps[id].far]
			sum += uint64(a.Beyond[3]) + a.Back[0][0]
		}
	}
	runtime.KeepAlive(sum)
}

// step is an alias.Step by the map's ids.
type step struct {
	Sites alias.SiteSet
	Flows uint32
	far   topo.AddrID
	// measured steps had an answer at both ends. The others were filled in, perhaps from the resolver's own result.
	measured bool
}

// viewers keeps the tables, which are far larger than a view.
var viewers = sync.Pool{New: func() any { return new(viewer) }}

func zeroed[T any](table []T, n int) []T {
	table = slices.Grow(table[:0], n)[:n]
	clear(table)
	return table
}

// viewer holds a view's entries by the map's ids.
type viewer struct {
	m     *topo.Map
	addrs []alias.Address
	steps []step
	// lastHop is the first address met before each destination, and shared has a destination for each pair met so.
	lastHop []topo.AddrID
	shared  map[[2]topo.AddrID]topo.DestID
	// gateways has each source's first hop, or 0 if it has several.
	gateways map[topo.IP]topo.AddrID
}

func (v *viewer) add(f *topo.Flow) {
	p, site := &f.Path, int(f.Site)-1
	mark := alias.Mark(f.Tuple.Dst.Addr())
	answered := func(i int) bool { return f.Recorded || p.Back[i] != 0 }
	for i, id := range p.Links() {
		s := &v.steps[id]
		s.Flows++
		s.Sites.Add(site)
		a := &v.addrs[s.far]
		a.Beyond.Add(mark)
		if i > 0 && answered(i-1) && answered(i) {
			s.measured = true
		}
		// From inside a tunnel, replies go wherever the probe was going first.
		if p.Back[i] != 0 && p.Tunnel>>(p.TTL[i]-1)&1 == 0 {
			a.Back.Add(site, p.Back[i])
		}
	}
	if p.TTL[0] == 1 {
		v.addGateway(f.Tuple.Src, v.m.Links[p.Link[0]].Far)
	}
	last := v.m.LastRouter(p)
	// An answer from just past the gateway may be a firewall's, in any destination's name.
	if last == 0 || p.TTL[p.Len-1] == 1 || !answered(int(p.Len)-1) {
		return
	}
	v.addrs[last].SampleHost(f.Tuple.Dst.Addr())
	switch first := v.lastHop[f.Dest]; first {
	case 0:
		v.lastHop[f.Dest] = last
	case last:
	default:
		v.shared[[2]topo.AddrID{first, last}] = f.Dest
	}
}

func (v *viewer) addGateway(src topo.IP, id topo.AddrID) {
	if known, ok := v.gateways[src]; !ok {
		v.gateways[src] = id
	} else if known != id {
		v.gateways[src] = 0
	}
}

func (v *viewer) finish() *alias.View {
	for src, id := range v.gateways {
		v.addrs[id].Hosts = append(v.addrs[id].Hosts, src.Addr())
	}
	for pair, dest := range v.shared {
		for _, id := range pair {
			v.addrs[id].Hosts = append(v.addrs[id].Hosts, v.m.Dests[dest].IP.Addr())
		}
	}
	measured := 0
	for i := range v.steps {
		if v.steps[i].measured {
			measured++
		}
	}
	view := &alias.View{Addrs: slices.Grow([]alias.Address(nil), len(v.addrs)-1), Steps: slices.Grow([]alias.Step(nil), measured)}
	for _, site := range v.m.Sites[1:] {
		view.Sites = append(view.Sites, site.Name)
	}
	// index is one more than an address's place in the view.
	index := make([]uint32, len(v.addrs))
	for _, s := range v.steps {
		switch far, site := s.far, v.m.Addrs[s.far].Site; {
		case s.Flows == 0 || index[far] != 0:
		case site != 0:
			view.Gateways = append(view.Gateways, alias.Gateway{Addr: v.m.Addr(far), Site: v.m.Sites[site].Name})
		default:
			a := v.addrs[far]
			slices.SortFunc(a.Hosts, netip.Addr.Compare)
			a.Addr, a.Hosts = v.m.Addr(far), slices.Compact(a.Hosts)
			view.Addrs = append(view.Addrs, a)
			index[far] = uint32(len(view.Addrs))
		}
	}
	for id, s := range v.steps {
		if l := &v.m.Links[id]; s.measured && l.Hidden == 0 && index[l.Near] != 0 && index[l.Far] != 0 {
			view.Steps = append(view.Steps, alias.Step{Near: index[l.Near] - 1, Far: index[l.Far] - 1, Flows: s.Flows, Sites: s.Sites})
		}
	}
	return view
}
