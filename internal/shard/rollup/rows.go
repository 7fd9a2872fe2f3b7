package rollup

import (
	"math"
	"runtime"
	"slices"

	"hopscope/internal/model/series"
	"hopscope/internal/shard/topo"
)

// A kind says what a row's ID numbers.
type kind uint8

const (
	ofLink kind = iota
	ofDest
	ofSite
	ofNetwork
	kinds
)

// Row sums the flows that share something, in one slot. It is given out long before the map frees its ID.
type Row struct {
	Slot series.Slot
	ID   uint32
	Kind kind
	Cell series.Cell
}

func (r *Row) place() uint64 { return uint64(r.Slot)<<32 | uint64(r.ID) }

func (r *Rollup) indexOf(k kind) map[uint64]int32 {
	if r.index[k] == nil {
		r.index[k] = map[uint64]int32{}
	}
	return r.index[k]
}

// add returns where the row's sum is.
func (r *Rollup) add(row Row) int32 {
	index := r.indexOf(row.Kind)
	if i, found := index[row.place()]; found {
		r.Rows[i].Cell.Add(row.Cell)
		return i
	}
	index[row.place()], r.Rows = int32(len(r.Rows)), append(r.Rows, row)
	return int32(len(r.Rows) - 1)
}

// addToLast first tries the last row of a link or a destination, which spares most look-ups in a large map.
func (r *Rollup) addToLast(row *Row) {
	last := &r.lastRows[row.Kind]
	if int(row.ID) >= len(*last) {
		*last = topo.Grown(*last, int(row.ID)+1)
	}
	if i := int((*last)[row.ID]); i < len(r.Rows) && r.Rows[i].Kind == row.Kind && r.Rows[i].place() == row.place() {
		r.Rows[i].Cell.Add(row.Cell)
	} else {
		(*last)[row.ID] = r.add(*row)
	}
}

// warmFlows fetches what pay will touch. In loops that only read, the waits for memory overlap.
func (r *Rollup) warmFlows(flows []topo.Flow) {
	var sum uint32
	for i := range flows {
		sum += uint32(flows[i].Dest) + uint32(flows[i].Path.Link[10])
	}
	for i := range flows {
		sum += r.warmLinks(flows[i].Path.Links())
	}
	runtime.KeepAlive(sum)
}

func (r *Rollup) warmLinks(links []topo.LinkID) (sum uint32) {
	last := r.lastRows[ofLink]
	for _, l := range links {
		sum += uint32(r.m.Links[l].Far)
		if int(l) < len(last) && int(last[l]) < len(r.Rows) {
			sum += r.Rows[last[l]].ID
		}
	}
	return sum
}

func microseconds(ms float32) int64 { return int64(math.Round(float64(ms) * 1000)) }

// pay empties a flow's sum into the rows of some links, and of its ends and networks.
func (r *Rollup) pay(id topo.FlowID, sum *Sum, links []topo.LinkID) {
	s := *sum
	if *sum = (Sum{}); s.Sent == 0 {
		return
	}
	s.AddedMs += r.inbornDelay(id, &s) * float32(s.Timed)
	cell := func(lost uint32) series.Cell {
		return series.Cell{
			Sent: uint64(s.Sent), Lost: uint64(lost), Untimed: uint64(s.Sent - min(s.Sent, lost+s.Timed)),
			RTT: microseconds(s.RTTMs), Added: microseconds(s.AddedMs),
		}
	}
	runtime.KeepAlive(r.warmLinks(links))
	outward, whole := Row{Slot: s.Slot, Kind: ofLink, Cell: cell(s.Lost - s.Back)}, cell(s.Lost)
	for _, l := range links {
		outward.ID = uint32(l)
		r.addToLast(&outward)
	}
	if s.Echo {
		return
	}
	flow := &r.m.Flows[id]
	r.addToLast(&Row{s.Slot, uint32(flow.Dest), ofDest, whole})
	r.add(Row{s.Slot, uint32(flow.Site), ofSite, whole})
	var room [topo.MaxLinks + 1]uint32
	crossed := append(room[:0], r.destNetwork(flow.Dest))
	for _, l := range links {
		if asn := r.networkOf(r.m.Links[l].Far); !slices.Contains(crossed, asn) {
			crossed = append(crossed, asn)
		}
	}
	for _, asn := range crossed {
		if asn != 0 {
			r.add(Row{s.Slot, asn, ofNetwork, whole})
		}
	}
}

// network is that of an address, once it has been looked up.
type network struct {
	asn   uint32
	known bool
}

func (r *Rollup) networkOf(addr topo.AddrID) uint32 {
	return r.lookUp(&r.networks, int(addr), &r.m.Addrs[addr].IP)
}

func (r *Rollup) destNetwork(dest topo.DestID) uint32 {
	return r.lookUp(&r.destNetworks, int(dest), &r.m.Dests[dest].IP)
}

func (r *Rollup) lookUp(networks *[]network, id int, ip *topo.IP) uint32 {
	if id >= len(*networks) {
		*networks = topo.Grown(*networks, id+1)
	}
	n := &(*networks)[id]
	if !n.known {
		*n = network{r.lists.ASN(ip.Addr()), true}
	}
	return n.asn
}

// send goes through so many rows. Those of a slot that is not over hold only flows that have just been traced,
// which are the ones in trouble, and so wait for the rest.
func (r *Rollup) send(rows int) {
	for ; rows > 0 && r.Unsent > 0; rows-- {
		if r.Unsent--; r.Rows[r.Unsent].Slot.Start() < r.Round.Start() {
			r.giveOut(r.Unsent)
		}
	}
	for len(r.Rows) > mostRows {
		r.giveOut(len(r.Rows) - 1)
	}
	if r.Unsent = min(r.Unsent, len(r.Rows)); cap(r.Rows) > mostRows && len(r.Rows) < mostRows/16 {
		r.reindex()
	}
}

// giveOut moves a row into the block, and the last into its place.
func (r *Rollup) giveOut(i int) {
	row, last := r.Rows[i], r.Rows[len(r.Rows)-1]
	r.block.Add(row.Slot, r.key(&row), &row.Cell)
	r.Rows[i], r.index[last.Kind][last.place()] = last, int32(i)
	r.Rows = r.Rows[:len(r.Rows)-1]
	delete(r.index[row.Kind], row.place())
}

// reindex also lets go of the room that the rows no longer need.
func (r *Rollup) reindex() {
	r.Rows, r.index = slices.Clone(r.Rows), [kinds]map[uint64]int32{}
	for i := range r.Rows {
		r.indexOf(r.Rows[i].Kind)[r.Rows[i].place()] = int32(i)
	}
}

func (r *Rollup) key(row *Row) series.Key {
	switch row.Kind {
	case ofLink:
		link := &r.m.Links[row.ID]
		return series.LinkKey(r.m.Addr(link.Near), r.m.Addr(link.Far))
	case ofDest:
		return series.PrefixKey(r.lists.Prefix(r.m.Dests[row.ID].IP.Addr()))
	case ofSite:
		return series.SiteKey(r.m.Sites[row.ID].Name)
	default:
		return series.Network.Of(row.ID)
	}
}
