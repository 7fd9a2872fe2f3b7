package tier

import (
	"bytes"
	"math/bits"
	"slices"
	"testing"
	"time"

	"hopscope/internal/lab/gen"
)

func standingBy(t *testing.T) (*Book, []Node) {
	b, up := busyCluster(t)
	for _, n := range up {
		b.Nodes[n.Addr] = Presence{Ready: everyShard, Version: b.Version, Standby: b.Standbys(n.Addr), Fitness: Fitness{Cores: 4}}
	}
	return b, up
}

func TestWhicheverTwoNodesGoEverySiteShardStartsAtOnce(t *testing.T) {
	for first := range 5 {
		for second := range first {
			b, up := standingBy(t)
			up[first].Absent, up[second].Absent = true, true
			if p := b.Place(up, Stalls{}, epoch, false); p != nil {
				b.place(p.Hosts)
			}
			for _, id := range Askable() {
				left := slices.DeleteFunc(slices.Clone(b.Shards[id].Hosts), func(h Host) bool { return h.Addr == up[first].Addr || h.Addr == up[second].Addr })
				if len(left) == 0 || !b.Ready(id, left[0]) && !b.Nodes[left[0].Addr].Standby.Has(id) {
					t.Errorf("without %d and %d, %v is on %+v", first, second, id, b.Shards[id].Hosts)
				}
			}
		}
	}
}

func TestIdleShardsAndSmallClustersHaveNoStandbys(t *testing.T) {
	b, up := busyCluster(t)
	b.Shards[3].Cores = 0.001
	var all Set
	for _, n := range up {
		all |= b.Standbys(n.Addr)
	}
	if all != everyShard&^(1<<Solver|1<<3) {
		t.Errorf("five nodes stand by for %b", all)
	}
	settle(t, b, up[:3])
	if set := b.Standbys("0") | b.Standbys("1") | b.Standbys("2"); set != 0 {
		t.Errorf("three stand by for %b", set)
	}
}

func TestLostTwinsComeBackOneAtATimeAndOnlyWhereThereIsRoom(t *testing.T) {
	b, up := standingBy(t)
	for i := range b.Shards {
		b.Shards[i].Cores *= 1.5
	}
	fill := func(up []Node) (single int) {
		stalls := Stalls{Shorthanded: len(up) < 5}
		for p := b.Place(up, stalls, epoch, false); p != nil; p = b.Place(up, stalls, epoch, false) {
			b.place(p.Hosts)
			twins := map[string]int{}
			for _, s := range b.Describe() {
				if len(s.Nodes) == Copies && len(s.Loading) > 0 {
					twins[s.Loading[0]]++
				}
			}
			for _, n := range up {
				if twins[n.Addr] > 1 {
					t.Fatalf("%s loads %d twins at once", n.Addr, twins[n.Addr])
				}
				b.Nodes[n.Addr] = Presence{Ready: everyShard, Version: b.Version, Fitness: Fitness{Cores: 4}}
			}
		}
		for _, line := range b.Shards {
			single += Copies - len(line.Hosts)
		}
		return single
	}
	if single := fill(up[:3]); single < 8 || single >= Count {
		t.Errorf("on three nodes, %d shards have no twin", single)
	}
	if single := fill(up); single > 0 {
		t.Errorf("with all five back, %d shards have no twin", single)
	}
}

func TestALostSolverSkipsTheLogAndKeepsItsVerdicts(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 1)
	fly := s.fleet(gen.Schedule{Faults: 1, HoldS: 90})
	s.flyUntil(fly, "some cuts", func() bool { return s.Book.Shards[Solver].Seq > 20 })
	s.save()
	packed := must(ReadSnapshot(bytes.NewReader(s.checkpoint), Solver))
	old := must(RestoreCopy(Solver, s.shop, packed))
	s.flyUntil(fly, "a name", s.named)
	id := s.State.Latest().Verdicts[0].ID
	if s.Book.Skip(old) {
		t.Fatal("an idle solver skips the log")
	}
	s.Book.Shards[Solver].Cores = 2
	if !s.Book.WouldSkip(Solver, bytes.NewReader(packed)) || !s.Book.Skip(old) {
		t.Fatal("a busy solver replays it")
	}
	s.nodes[0].copies[Solver], s.mayStray = old, true
	lost := s.now
	s.flyUntil(fly, "the name again", func() bool { return s.State.Latest().Time > lost.Add(10*time.Second) && s.named() })
	if got := s.State.Latest().Verdicts; len(got) != 1 || got[0].ID != id || s.Book.Generation != old.Generation || old.Unsound != nil {
		t.Errorf("%s became %+v, and the copy is %v", id, got, old.Unsound)
	}
}

func TestShardsThatAreLostTogetherHaveDifferentStandbys(t *testing.T) {
	b, up := busyCluster(t)
	for id := range 6 {
		b.Shards[id].Hosts = []Host{{Addr: "0"}, {Addr: "1"}}
	}
	for _, n := range up[2:] {
		if count := bits.OnesCount32(uint32(b.Standbys(n.Addr) & 0b111111)); count != 2 {
			t.Errorf("%s stands by for %d of 6", n.Addr, count)
		}
	}
}

func TestABusyClusterSeldomMovesShardsUnlessThatRelievesANode(t *testing.T) {
	b, up := busyCluster(t)
	calm := b.BalanceAfter(up)
	b.setFitness("0", Fitness{Strained: true})
	if pressed := b.BalanceAfter(up); calm < 15*time.Second || pressed > 5*time.Second {
		t.Errorf("moves are %v apart, and %v with a node strained", calm, pressed)
	}
}

func TestAShardThatHasLostACopyKeepsItsStandby(t *testing.T) {
	b, up := standingBy(t)
	for id := range b.Shards {
		b.Shards[id].Hosts = slices.DeleteFunc(b.Shards[id].Hosts, func(h Host) bool { return h.Addr == "0" })
	}
	for _, n := range up[1:] {
		for _, id := range Askable() {
			if len(b.Shards[id].Hosts) == 1 && b.Nodes[n.Addr].Standby.Has(id) && !b.Standbys(n.Addr).Has(id) {
				t.Errorf("%s gives up %v", n.Addr, id)
			}
		}
	}
}
