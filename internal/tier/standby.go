package tier

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Two lost nodes of five nearly always hold both copies of something. So each busy site shard has a standby: a third node that
// keeps a recent snapshot and the items since, and runs nothing. journal/lost-shards.md has the other options.
const (
	// A shard that keeps under standbyCores busy is rebuilt from a checkpoint in a few seconds.
	standbyCores = 0.03
	// A standby takes a new snapshot once it would have standbyReplay of work to repeat.
	standbyReplay = 5 * time.Second
)

// Standbys returns the shards that a node should stand by for.
// With three hosts or fewer there are none: to lose both copies is then to lose most of them.
func (b *Book) Standbys(addr string) (set Set) {
	hosts := b.hosts(All())
	if len(hosts) <= Copies+1 {
		return 0
	}
	for _, id := range Askable() {
		if b.Shards[id].Cores >= standbyCores && b.standbyOf(id, hosts) == addr {
			set |= 1 << id
		}
	}
	return set
}

// standbyOf deals the shards that would be lost together to the other hosts in turn, so that they are loaded side by side.
func (b *Book) standbyOf(id ID, hosts []string) string {
	own := b.hosts([]ID{id})
	others := slices.DeleteFunc(slices.Clone(hosts), func(addr string) bool { return slices.Contains(own, addr) })
	if len(others) == 0 {
		return ""
	}
	// A shard that has lost a copy needs the standby that it has.
	kept := slices.IndexFunc(others, func(addr string) bool { return b.Nodes[addr].Standby.Has(id) })
	if len(own) < Copies && kept >= 0 {
		return others[kept]
	}
	turn := xxhash.Sum64String(strings.Join(own, ",")) % uint64(len(others))
	for earlier := range id {
		if slices.Equal(b.hosts([]ID{earlier}), own) {
			turn++
		}
	}
	return others[turn%uint64(len(others))]
}

// hosts lists the nodes that hold a copy of any of these shards, in order.
func (b *Book) hosts(ids []ID) (addrs []string) {
	for _, id := range ids {
		for _, h := range b.Shards[id].Hosts {
			addrs = append(addrs, h.Addr)
		}
	}
	slices.Sort(addrs)
	return slices.Compact(addrs)
}

// work is about what one copy does in so long.
func (l *Line) work(span time.Duration) time.Duration {
	return time.Duration(l.Cores * float64(span))
}

// StandbyDue reports whether a standby's snapshot of that age is too old.
func (l *Line) StandbyDue(age time.Duration) bool { return l.work(age) >= standbyReplay }

// Detached returns the item with bytes of its own. Kept as it is, it would hold the whole message that brought it, and its decoding.
func (it *Item) Detached() *Item {
	kept := *it
	kept.Batch = bytes.Clone(it.Batch)
	kept.Addition = nil
	if o := it.Output; o != nil {
		kept.Output = &Output{
			Shard: o.Shard, Generation: o.Generation, Lineage: o.Lineage, Seq: o.Seq, Cut: o.Cut,
			Schema: o.Schema, Data: bytes.Clone(o.Data), SeriesBytes: o.SeriesBytes,
			Results: o.Results, Probes: o.Probes, Unplaced: o.Unplaced,
		}
	}
	return &kept
}
