package engine

import (
	"net/netip"

	"github.com/gaissmai/bart"

	"hopscope/internal/shard"
	"hopscope/internal/shard/topo"
)

// Sight says which watched prefixes have fresh replies. It never changes.
type Sight struct{ fresh bart.Table[bool] }

// Sight returns a function that sums up all prefixes. It asks no shard, so it can run after they are given back.
func (l Lookup) Sight() func() *Sight {
	var fresh []topo.IP
	for _, f := range l.Ask(&shard.Question{Topic: shard.AboutExposure}) {
		fresh = append(fresh, f.Fresh...)
	}
	return func() *Sight { return l.Atlas.sight(fresh, netip.Prefix{}) }
}

// sight covers the prefixes that overlap the given one, or all if that is unset.
func (a *Atlas) sight(fresh []topo.IP, within netip.Prefix) *Sight {
	s := new(Sight)
	for _, t := range a.lists.Targets {
		if !within.IsValid() || within.Overlaps(t.Prefix) {
			s.fresh.Insert(t.Prefix, false)
		}
	}
	for _, dest := range fresh {
		for _, prefix := range a.lists.Watched(dest.Addr()) {
			s.fresh.Insert(prefix, true)
		}
	}
	return s
}

// Count returns how many of the watched prefixes within the given one have fresh replies, and how many have none.
// If it holds none, the one around it stands for it.
func (s *Sight) Count(prefix netip.Prefix) (seen, unseen int) {
	count := func(fresh bool) {
		if fresh {
			seen++
		} else {
			unseen++
		}
	}
	for _, fresh := range s.fresh.Subnets(prefix) {
		count(fresh)
	}
	if fresh, found := s.fresh.LookupPrefix(prefix); found && seen+unseen == 0 {
		count(fresh)
	}
	return seen, unseen
}
