package server

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/ledger"
	"hopscope/internal/tier"
)

// seemBusy has every node take a shard for one that keeps so many cores busy.
func (c cluster) seemBusy(id tier.ID, cores float64) {
	for _, m := range c {
		m.host.Inspect(func(b *tier.Book) { b.Shards[id].Cores = cores })
	}
}

func TestAShardThatLosesBothCopiesGoesOnFromItsStandby(t *testing.T) {
	c, f := startCluster(t, 5, Config{Ledger: ledger.Config{Retain: time.Hour}}), feed{t: t}
	var lost, left cluster
	eventually(t, "a standby for every site shard", func() bool {
		f.send(c)
		var kept tier.Set
		for _, id := range tier.Askable() {
			c.seemBusy(id, 0.06)
		}
		c[0].host.Inspect(func(b *tier.Book) {
			lost, left = nil, nil
			for _, m := range c {
				kept |= b.Nodes[m.addr].Standby
				if _, holds := b.Shards[0].Host(m.addr); holds {
					lost = append(lost, m)
				} else {
					left = append(left, m)
				}
			}
		})
		return len(lost) == tier.Copies && !slices.ContainsFunc(tier.Askable(), func(id tier.ID) bool { return !kept.Has(id) })
	})
	for range 40 {
		f.send(c)
	}
	for _, m := range lost {
		m.stop()
	}
	for range 40 {
		f.send(left)
	}
	f.check(left)
	var started, differed uint64
	for _, m := range left {
		started += m.host.StandbysStarted()
		differed += m.host.Differed()
	}
	if started == 0 || differed > 0 {
		t.Errorf("%d standbys started, and %d copies differed", started, differed)
	}
}

func TestALeaderYieldsOnlyToTheNodesThatItIsGiven(t *testing.T) {
	c := startCluster(t, 3, Config{})
	leader, others := c.leader()
	eventually(t, "the lead to pass", func() bool {
		for _, m := range []*member{leader, others[0]} {
			m.ledger.Yield([]string{others[1].addr}, "a test")
		}
		return others[1].IsLeader()
	})
}
