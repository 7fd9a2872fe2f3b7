package engine

import (
	"cmp"
	"encoding/binary"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// Hosts seldom move, and to find them all reads every flow. So a directory lasts this long for each of its prefixes, up to directoryLasts.
const directoryPerPrefix, directoryLasts = 250 * time.Microsecond, 2 * time.Minute

// It is outgrown once it misplaces one in so many of a survey's flows, as while a map is young. It then lasts a part of its time.
const outgrownBy, outgrownPart = 20, 8

// A Directory says behind which last routers each prefix lies, so that a survey need only find the sites and routers
// that a fault comes between. It serves the surveys of all faults at once.
type Directory struct {
	lists *shard.Lists
	// Hosts with the same homes make a group.
	groups [][]shard.Node
	hosts  map[topo.IP]int32
	// prefixes are in the order of a list of rows.
	prefixes []groupedPrefix
	outgrown atomic.Bool
}

type groupedPrefix struct {
	netip.Prefix
	group int32
}

// Directory finds the homes of all hosts whose paths speak for the time since a fault began.
func (l Lookup) Directory(since clock.Time) *Directory {
	everywhere := []netip.Prefix{netip.PrefixFrom(netip.IPv4Unspecified(), 0), netip.PrefixFrom(netip.IPv6Unspecified(), 0)}
	known := make(homes, len(l.Atlas.lists.Targets))
	known.add(l.goals(&shard.Question{Prefixes: everywhere, OnlyHosts: true, Since: since}))
	d := &Directory{lists: l.Atlas.lists, hosts: make(map[topo.IP]int32, len(known)), prefixes: make([]groupedPrefix, 0, len(known))}
	numbers, key := map[string]int32{}, []byte{}
	for dest, goals := range known {
		group := homesOf(goals)
		if group == nil {
			continue
		}
		slices.Sort(group)
		key = key[:0]
		for _, home := range group {
			key = binary.LittleEndian.AppendUint64(key, uint64(home))
		}
		number, numbered := numbers[string(key)]
		if !numbered {
			number = int32(len(d.groups))
			numbers[string(key)], d.groups = number, append(d.groups, group)
		}
		d.hosts[dest] = number
		for _, prefix := range d.lists.Watched(dest.Addr()) {
			d.prefixes = append(d.prefixes, groupedPrefix{prefix, number})
		}
	}
	slices.SortFunc(d.prefixes, func(a, b groupedPrefix) int { return cmp.Or(a.Addr().Compare(b.Addr()), a.Bits()-b.Bits()) })
	return d
}

// Serves reports whether a directory of some age will do for a look.
func (d *Directory) Serves(l Lookup, age time.Duration) bool {
	if d == nil {
		return false
	}
	lasts := min(time.Duration(len(d.prefixes))*directoryPerPrefix, directoryLasts)
	if d.outgrown.Load() {
		lasts /= outgrownPart
	}
	// A list is replaced, and never changed.
	then, now := d.lists.Targets, l.Atlas.lists.Targets
	same := len(then) == len(now) && (len(now) == 0 || &then[0] == &now[0])
	return same && age < lasts
}

// groupOf returns that of a flow's host, unless the flow shows that it has moved.
func (d *Directory) groupOf(g shard.Goal) (group int32, known bool) {
	group, known = d.hosts[g.Dest]
	return group, known && (g.Gap > 0 || g.Last == 0 || slices.Contains(d.groups[group], g.Last))
}

// addBehind adds the traffic from the sites that reach each home to all prefixes behind it.
func (d *Directory) addBehind(set *affected.Set, byHome map[shard.Node]affected.Sites, others int) {
	byGroup, count := make([]affected.Sites, len(d.groups)), 0
	for i, group := range d.groups {
		for _, home := range group {
			byGroup[i] = byGroup[i].Or(byHome[home])
		}
	}
	for i := range d.prefixes {
		count += min(len(byGroup[d.prefixes[i].group]), 1)
	}
	set.Grow(count + others)
	for i := range d.prefixes {
		if p := &d.prefixes[i]; byGroup[p.group] != "" {
			set.Add(byGroup[p.group], p.Prefix, false)
		}
	}
}
