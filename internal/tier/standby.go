package tier

import (
	"bytes"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
)

// Two lost nodes of five nearly always hold both copies of something. So each busy site shard has a standby: a third node that
// keeps a recent snapshot and the items since, and runs nothing. journal/lost-shards.md has the other options.
const (
	// A shard that keeps under standbyCores busy is rebuilt from a checkpoint in a few seconds.
	standbyCores = 0.03
	// A standby takes a new snapshot once it would have standbyReplay of work to repeat.
	standbyReplay = 2500 * time.Millisecond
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

// standbyOf draws by hash, so that a move of one copy leaves the other standbys where they are.
func (b *Book) standbyOf(id ID, hosts []string) (standby string) {
	var best uint64
	for _, addr := range hosts {
		_, holds := b.Shards[id].Host(addr)
		draw := xxhash.Sum64String(id.String() + addr)
		if !holds && draw >= best {
			standby, best = addr, draw
		}
	}
	return standby
}

// hosts lists the nodes that hold a copy of any of these shards.
func (b *Book) hosts(ids []ID) (addrs []string) {
	for _, id := range ids {
		for _, h := range b.Shards[id].Hosts {
			if !slices.Contains(addrs, h.Addr) {
				addrs = append(addrs, h.Addr)
			}
		}
	}
	return addrs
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
