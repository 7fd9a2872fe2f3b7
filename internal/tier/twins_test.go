package tier

import (
	"slices"
	"testing"

	"hopscope/internal/model/api"
)

// mend places until nothing changes. Every copy loads at once.
func mend(b *Book, up []Node, mayBalance bool) (single []ID) {
	for range 500 {
		for _, n := range up {
			b.Nodes[n.Addr] = Presence{Ready: everyShard, Version: b.Version, Fitness: b.Nodes[n.Addr].Fitness, Draining: b.Nodes[n.Addr].Draining}
		}
		p := b.Place(up, Stalls{Shorthanded: len(up) < 5}, epoch, mayBalance)
		if p == nil {
			break
		}
		b.place(p.Hosts)
	}
	return slices.DeleteFunc(All(), func(id ID) bool { return len(b.Shards[id].Hosts) >= Copies })
}

func loaded(t *testing.T, cores int, site, solver float64) (*Book, []Node) {
	b, up := busyCluster(t)
	for _, n := range up {
		b.setFitness(n.Addr, Fitness{Cores: cores})
	}
	for _, id := range Askable() {
		b.Shards[id].Cores = site
	}
	b.Shards[Solver].Cores = solver
	settle(t, b, up)
	return b, up
}

func but(up []Node, addr string) []Node {
	return slices.DeleteFunc(slices.Clone(up), func(n Node) bool { return n.Addr == addr })
}

func TestANodeThatComesBackRestoresEveryTwin(t *testing.T) {
	for name, c := range map[string]struct {
		cores                  int
		site, solver, slowness float64
	}{
		"four cores":                {4, 0.2, 0.9, 0},
		"four cores, 60% busy":      {4, 0.27, 0.9, 0},
		"four cores, a little slow": {4, 0.15, 0.9, 1.26},
		"two cores":                 {2, 0.07, 0.6, 0},
	} {
		for node := range 5 {
			b, up := loaded(t, c.cores, c.site, c.solver)
			mend(b, but(up, up[node].Addr), true)
			b.setFitness(up[node].Addr, Fitness{Cores: c.cores, Slowness: c.slowness})
			if single := mend(b, up, true); len(single) > 0 {
				t.Errorf("%s: node %d is back, and %v have no twin", name, node, single)
			}
		}
	}
}

func TestSiteShardsMakeRoomForTheSolversTwin(t *testing.T) {
	b, up := loaded(t, 4, 0.1, 0.9)
	// All copies take 6.8 of the 16 cores that are left.
	if single := mend(b, but(up, b.Shards[Solver].Hosts[0].Addr), true); len(single) > 0 {
		t.Errorf("%v have no twin", single)
	}
}

func TestAShardWithNoTwinCanBeMoved(t *testing.T) {
	b, up := loaded(t, 4, 0.3, 0.9)
	up = up[:3]
	id := mend(b, up, false)[0]
	from := b.Shards[id].Hosts[0].Addr
	must(b.move(&Move{id, api.Move{From: from, To: but(up, from)[0].Addr}}, epoch))
	mend(b, up, false)
	if _, stays := b.Shards[id].Host(from); stays {
		t.Errorf("%v is on %+v", id, b.Shards[id].Hosts)
	}
}

func TestALeavingCopyStaysWhileEveryOtherHostSeemsDown(t *testing.T) {
	b, up := busyCluster(t)
	up[3].Voter, up[4].Voter, up[3].Absent, up[4].Absent = false, false, true, true
	b.Shards[0].Hosts = []Host{{Addr: "0"}, {Addr: "1"}}
	if p := b.Place(up, Stalls{}, epoch, false); p != nil {
		b.place(p.Hosts)
	}
	if indexOf(b.Shards[0].Hosts, "0") < 0 {
		t.Errorf("the shard is on %+v", b.Shards[0].Hosts)
	}
}

func TestTheLeadDoesNotGoToANodeThatIsBeingDrained(t *testing.T) {
	b, up := busyCluster(t)
	for i := range up {
		up[i].Leads = up[i].Addr == b.Shards[Solver].Hosts[0].Addr
	}
	drained := b.BetterLeaders(up)[0]
	b.Nodes[drained] = Presence{Draining: true}
	if slices.Contains(b.BetterLeaders(up), drained) {
		t.Errorf("%s should lead", drained)
	}
}
