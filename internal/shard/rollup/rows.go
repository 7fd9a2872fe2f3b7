package rollup

import (
	"math"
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

// addToLink first tries the link's last row, which spares most look-ups in a large map.
func (r *Rollup) addToLink(slot series.Slot, link topo.LinkID, c series.Cell) {
	if int(link) >= len(r.lastRows) {
		r.lastRows = topo.Grown(r.lastRows, len(r.m.Links))
	}
	row := Row{slot, uint32(link), ofLink, c}
	if i := int(r.lastRows[link]); i < len(r.Rows) && r.Rows[i].Kind == ofLink && r.Rows[i].place() == row.place() {
		r.Rows[i].Cell.Add(c)
	} else {
		r.lastRows[link] = r.add(row)
	}
}

func microseconds(ms float32) int64 { return int64(math.Round(float64(ms) * 1000)) }

// pay empties a flow's sum into the rows of some links, and of its ends and networks.
func (r *Rollup) pay(id topo.FlowID, sum *Sum, links []topo.LinkID) {
	s := *sum
	if *sum = (Sum{}); s.Sent == 0 {
		return
	}
	cell := func(lost uint32) series.Cell {
		return series.Cell{
			Sent: uint64(s.Sent), Lost: uint64(lost), Untimed: uint64(s.Sent - min(s.Sent, lost+s.Timed)),
			RTT: microseconds(s.RTTMs), Added: microseconds(s.AddedMs),
		}
	}
	outward, whole := cell(s.Lost-s.Back), cell(s.Lost)
	for _, l := range links {
		r.addToLink(s.Slot, l, outward)
	}
	if s.Echo {
		return
	}
	flow := &r.m.Flows[id]
	r.add(Row{s.Slot, uint32(flow.Dest), ofDest, whole})
	r.add(Row{s.Slot, uint32(flow.Site), ofSite, whole})
	var room [topo.MaxLinks + 1]uint32
	crossed := append(room[:0], r.lists.ASN(flow.Tuple.Dst.Addr()))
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
	if int(addr) >= len(r.networks) {
		r.networks = topo.Grown(r.networks, len(r.m.Addrs))
	}
	n := &r.networks[addr]
	if !n.known {
		*n = network{r.lists.ASN(r.m.Addr(addr)), true}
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
