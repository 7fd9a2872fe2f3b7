package tier

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// settle places until nothing changes, with every new copy ready at once. It returns each node's load.
func settle(t *testing.T, b *Book, up []Node) map[string]float64 {
	t.Helper()
	for range 200 {
		p := b.Place(up, Stalls{}, epoch, true)
		if p == nil {
			load := map[string]float64{}
			for _, s := range b.Describe() {
				if len(s.Nodes) != min(Copies, len(up)) || len(s.Leaving) > 0 {
					t.Fatalf("%+v", s)
				}
				for _, addr := range s.Nodes {
					load[addr] += max(0.1, s.Cores)
				}
			}
			return load
		}
		for id, hosts := range p.Hosts {
			was := b.Shards[id].Hosts
			alive := func(h Host) bool {
				return b.Ready(id, h) && slices.ContainsFunc(up, func(n Node) bool { return n.Addr == h.Addr })
			}
			if kept := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return indexOf(was, h.Addr) < 0 }); len(kept) < min(Copies, len(slices.DeleteFunc(slices.Clone(was), func(h Host) bool { return !alive(h) }))) {
				t.Fatalf("%v went from %+v to %+v, and gave up a warm copy too soon", id, was, hosts)
			}
		}
		b.place(p.Hosts)
		for _, n := range up {
			b.Nodes[n.Addr] = Presence{Ready: everyShard, Version: b.Version, Draining: b.Nodes[n.Addr].Draining, Fitness: b.Nodes[n.Addr].Fitness}
		}
	}
	t.Fatal("the placement never settled")
	return nil
}

func TestPlacementFollowsMembersAndLoad(t *testing.T) {
	b := &Book{Nodes: map[string]Presence{}}
	for i := range b.Shards {
		b.Shards[i].Cores = 0.1
	}
	b.Shards[Solver].Cores /= solverCores
	up := []Node{{Addr: "v0", Voter: true}, {Addr: "v1", Voter: true}, {Addr: "v2", Voter: true}}
	expect := func(when string, nodes int, most float64) {
		t.Helper()
		if load := settle(t, b, up); len(load) != nodes || slices.Max(slices.Collect(maps.Values(load))) > most {
			t.Errorf("%s: %v", when, load)
		}
	}
	expect("on three voters", 3, 1.21)
	for i := range 8 {
		up = append(up, Node{Addr: fmt.Sprint("w", i)})
	}
	expect("with eight workers", 8, 0.51)
	b.Shards[1].Cores, b.Shards[2].Cores = 0.7, 0.7
	expect("with two busy shards", 8, 0.81)
	b.Nodes["w0"] = Presence{Draining: true, Ready: everyShard, Version: b.Version}
	expect("with one drained", 7, 0.91)
	up = up[:5]
	expect("with one worker left that is willing", 4, 1.55)
	up = up[:1]
	expect("alone", 1, 2.91)
}

// busyCluster has five nodes that keep 1.3 cores busy each.
func busyCluster(t *testing.T) (*Book, []Node) {
	b := &Book{Nodes: map[string]Presence{}}
	for i := range b.Shards {
		b.Shards[i].Cores = 0.2
	}
	b.Shards[Solver].Cores /= solverCores
	var up []Node
	for i := range 5 {
		up = append(up, Node{Addr: fmt.Sprint(i), Voter: true})
	}
	settle(t, b, up)
	return b, up
}

func (b *Book) setFitness(addr string, f Fitness) {
	p := b.Nodes[addr]
	p.Fitness = f
	b.Nodes[addr] = p
}

func TestASlowNodeGivesUpSomeShardsAndTakesThemBack(t *testing.T) {
	b, up := busyCluster(t)
	for _, n := range up {
		b.setFitness(n.Addr, Fitness{Cores: 4})
	}
	even := settle(t, b, up)["0"]
	for _, slow := range []Fitness{{Cores: 4, Slowness: 2, Strained: true}, {Cores: 2}} {
		b.setFitness("0", slow)
		if load := settle(t, b, up)["0"]; load < 0.4*even || load > 0.7*even {
			t.Errorf("as %+v it has %.1f, and had %.1f", slow, load, even)
		}
		b.setFitness("0", Fitness{Cores: 4})
		if load := settle(t, b, up)["0"]; load < 0.8*even {
			t.Errorf("well again it has %.1f, and had %.1f", load, even)
		}
	}
}

func TestOverloadEarnsNoThirdCopies(t *testing.T) {
	b, up := busyCluster(t)
	if p := b.Place(up, Stalls{Stuck: everyShard}, epoch, true); p == nil || len(p.Hosts) != 1 {
		t.Errorf("with cores to spare, one shard is rescued at a time: %+v", p)
	}
	for _, h := range b.Shards[0].Hosts {
		b.setFitness(h.Addr, Fitness{Strained: true})
	}
	if p := b.Place(up, Stalls{Stuck: 1}, epoch, false); p != nil {
		t.Errorf("with its hosts strained: %+v", p)
	}
	for _, n := range up {
		b.setFitness(n.Addr, Fitness{Strained: true})
	}
	b.Shards[0].Cores = 1
	if p := b.Place(up, Stalls{Stuck: everyShard, Overdue: everyShard}, epoch, true); p != nil {
		t.Errorf("with every node strained: %+v", p)
	}
}

func TestTheSolverWeighsNoMoreCoresThanANodeHas(t *testing.T) {
	b, up := busyCluster(t)
	b.Shards[Solver].Cores = 0.6
	for _, n := range up {
		b.setFitness(n.Addr, Fitness{Cores: 1})
	}
	for addr, load := range settle(t, b, up) {
		if load < 1.3 || load > 1.7 {
			t.Errorf("%s has %.1f", addr, load)
		}
	}
}

func TestTheLeadLeavesABusySolverWhichStays(t *testing.T) {
	b, up := busyCluster(t)
	solvers := slices.Clone(b.Shards[Solver].Hosts)
	for leader := range up {
		for i := range up {
			up[i].Leads = i == leader
		}
		settle(t, b, up)
		if now := b.Shards[Solver].Hosts; !slices.Equal(now, solvers) {
			t.Errorf("the solver went from %v to %v", solvers, now)
		}
		better := b.BetterLeaders(up)
		solves := func(addr string) bool { return indexOf(solvers, addr) >= 0 }
		if solves(up[leader].Addr) != (len(better) == 3) || slices.ContainsFunc(better, solves) {
			t.Errorf("%s leads, the solver is on %v, and these should lead: %v", up[leader].Addr, solvers, better)
		}
	}
}

func TestBalanceMovesNoBusySolverAndFillsNoFullNode(t *testing.T) {
	b, up := busyCluster(t)
	solvers := slices.Clone(b.Shards[Solver].Hosts)
	full := up[slices.IndexFunc(up, func(n Node) bool { return indexOf(solvers, n.Addr) < 0 })].Addr
	before := settle(t, b, up)[full]
	b.setFitness(full, Fitness{Full: true})
	b.setFitness(solvers[0].Addr, Fitness{Slowness: 8})
	b.Shards[Solver].Cores = 0.5
	if after := settle(t, b, up)[full]; after > before {
		t.Errorf("the full node went from %.1f to %.1f", before, after)
	}
	if now := b.Shards[Solver].Hosts; !slices.Equal(now, solvers) {
		t.Errorf("the solver went from %v to %v", solvers, now)
	}
}
