package rollup

import (
	"math"
	"runtime"
	"slices"

	"hopscope/internal/base/flat"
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
)

// Row sums the flows that share something, in one slot. It is given out long before the map frees its ID.
type Row struct {
	Slot series.Slot
	ID   uint32
	Kind kind
	Cell series.Cell
}

// rowID is one more than a row's place.
type rowID uint32

func rowHash(slot series.Slot, k kind, id uint32) uint32 {
	return flat.Hash(uint64(slot)<<32|uint64(id), uint64(k), 0)
}

func (r *Row) hash() uint32 { return rowHash(r.Slot, r.Kind, r.ID) }

func (r *Rollup) add(slot series.Slot, k kind, id uint32, cell *series.Cell) {
	hash := rowHash(slot, k, id)
	found := r.index.Find(hash, func(at rowID) bool {
		row := &r.Rows[at-1]
		return row.Slot == slot && row.ID == id && row.Kind == k
	})
	if found != 0 {
		r.Rows[found-1].Cell.Add(*cell)
		return
	}
	r.Rows = topo.Grown(r.Rows, len(r.Rows)+1)
	r.Rows[len(r.Rows)-1] = Row{slot, id, k, *cell}
	r.index.Add(hash, rowID(len(r.Rows)))
}

// WarmPaths fetches what paying some flows will touch. In loops that only read, the waits for memory overlap.
func (r *Rollup) WarmPaths(ids []topo.FlowID) {
	var sum uint32
	rows := r.guessed[:0]
	for _, id := range ids {
		flow := &r.m.Flows[id]
		for _, sums := range r.Sums {
			if int(id) >= len(sums) || sums[id].Sent == 0 {
				continue
			}
			rows = append(rows, rowID(rowHash(sums[id].Slot, ofDest, uint32(flow.Dest))))
			for _, l := range flow.Path.Links() {
				rows = append(rows, rowID(rowHash(sums[id].Slot, ofLink, uint32(l))))
				sum += uint32(r.m.Links[l].Far)
			}
		}
	}
	for i, hash := range rows {
		rows[i] = r.index.Guess(uint32(hash))
	}
	for i := 0; i < len(rows) && len(r.Rows) > 0; i++ {
		row := &r.Rows[max(rows[i], 1)-1]
		sum += row.ID + uint32(row.Cell.Added)
	}
	r.guessed = rows
	runtime.KeepAlive(sum)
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
	outward, whole := cell(s.Lost-s.Back), cell(s.Lost)
	for _, l := range links {
		r.add(s.Slot, ofLink, uint32(l), &outward)
	}
	if s.Echo {
		return
	}
	flow := &r.m.Flows[id]
	r.add(s.Slot, ofDest, uint32(flow.Dest), &whole)
	r.add(s.Slot, ofSite, uint32(flow.Site), &whole)
	var room [topo.MaxLinks + 1]uint32
	crossed := append(room[:0], r.destNetwork(flow.Dest))
	for _, l := range links {
		if asn := r.networkOf(r.m.Links[l].Far); !slices.Contains(crossed, asn) {
			crossed = append(crossed, asn)
		}
	}
	for _, asn := range crossed {
		if asn != 0 {
			r.add(s.Slot, ofNetwork, asn, &whole)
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

// sourceNetwork remembers only the last, since traces come in runs of one agent.
func (r *Rollup) sourceNetwork(src topo.IP) uint32 {
	if src != r.source {
		r.source, r.sourceASN = src, r.lists.ASN(src.Addr())
	}
	return r.sourceASN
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
	r.index.Remove(row.hash(), rowID(i+1))
	if i+1 < len(r.Rows) {
		r.index.Renumber(last.hash(), rowID(len(r.Rows)), rowID(i+1))
	}
	r.Rows[i] = last
	r.Rows = r.Rows[:len(r.Rows)-1]
}

// reindex also lets go of the room that the rows no longer need.
func (r *Rollup) reindex() {
	r.Rows, r.index = slices.Clone(r.Rows), flat.Index[rowID]{}
	r.index.Reserve(len(r.Rows))
	for i := range r.Rows {
		r.index.Add(r.Rows[i].hash(), rowID(i+1))
	}
}

func (r *Rollup) key(row *Row) series.Key {
	switch row.Kind {
	case ofLink:
		link := &r.m.Links[row.ID]
		return series.LinkKey(r.m.Addr(link.Near), r.m.Addr(link.Far))
	case ofDest:
		return series.PrefixKey(r.prefix(topo.DestID(row.ID)))
	case ofSite:
		return series.SiteKey(r.m.Sites[row.ID].Name)
	default:
		return series.Network.Of(row.ID)
	}
}
