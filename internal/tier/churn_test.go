package tier

import (
	"math/rand/v2"
	"slices"
	"testing"

	"hopscope/internal/model/api"
)

func churn(b *Book, members []Node, dead *[5]bool, random *rand.Rand) {
	i := random.IntN(len(members))
	n, said := &members[i], b.Nodes[members[i].Addr]
	switch random.IntN(12) {
	case 0:
		n.Absent = true
	case 1, 2:
		dead[i] = n.Absent
	case 3, 4:
		dead[i], n.Absent = false, false
	case 5:
		said.Draining, said.Strained = random.IntN(4) == 0, random.IntN(4) == 0
	case 6:
		_, _ = b.move(&Move{ID(random.IntN(Count)), api.Move{To: n.Addr}}, epoch-2*epoch/3)
	default:
		if !n.Absent {
			said.Ready, said.Version, said.Standby = everyShard, b.Version, b.Standbys(n.Addr)
		}
	}
	b.Nodes[n.Addr] = said
}

// Nodes blink, die, return, drain and strain at random, while copies take their time to load and an operator moves them.
func TestNoPlacementDropsTheLastRunningCopyAndEveryTwinComesBack(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 0))
		b, members := loaded(t, 4, []float64{0.01, 0.1, 0.25}[seed%3], 0.8)
		var dead [5]bool
		runs := func(id ID, h Host) bool {
			i := slices.IndexFunc(members, func(n Node) bool { return n.Addr == h.Addr })
			return b.Ready(id, h) && !dead[i] && !members[i].Absent
		}
		for step := range 150 {
			churn(b, members, &dead, random)
			var up []Node
			for i, n := range members {
				if !dead[i] {
					up = append(up, n)
				}
			}
			p := b.Place(up, Stalls{Shorthanded: len(up) < len(members)}, epoch, true)
			if p == nil {
				continue
			}
			for id, hosts := range p.Hosts {
				running := func(h Host) bool { return h.Since > 0 && runs(id, h) }
				if was := b.Shards[id].Hosts; slices.ContainsFunc(was, running) && !slices.ContainsFunc(hosts, running) {
					t.Fatalf("seed %d, step %d: %v went from %+v to %+v, among %+v", seed, step, id, was, hosts, up)
				}
			}
			b.place(p.Hosts)
		}
		for i := range members {
			members[i].Absent = false
			b.Nodes[members[i].Addr] = Presence{Fitness: Fitness{Cores: 4}}
		}
		if single := mend(b, members, true); len(single) > 0 || slices.ContainsFunc(b.Shards[:], func(l Line) bool { return len(l.Hosts) > Copies }) {
			t.Fatalf("seed %d: with every node well, the shards are %+v", seed, b.Describe())
		}
	}
}
