package tier

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"hopscope/internal/lab/gen"
	"hopscope/internal/model/verdict"
)

func TestASolverThatSkipsARepairDoesNotNameTheFaultAgain(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 1)
	fly := s.fleet(gen.Schedule{Faults: 1, HoldS: 20})
	s.flyUntil(fly, "a name", s.named)
	s.save()
	old := must(RestoreCopy(Solver, s.shop, must(ReadSnapshot(bytes.NewReader(s.checkpoint), Solver))))
	open := func() bool {
		return slices.ContainsFunc(s.State.Latest().Verdicts, func(v verdict.Verdict) bool { return v.State != verdict.Cleared })
	}
	s.flyUntil(fly, "the repair", func() bool { return !open() })
	s.Book.Shards[Solver].Cores = 2
	if !s.Book.Skip(old) {
		t.Fatal("a busy solver replays the log")
	}
	s.nodes[0].copies[Solver], s.mayStray = old, true
	lost := s.now
	s.flyUntil(fly, "answers again", func() bool { return open() || s.State.Latest().Time > lost.Add(15*time.Second) })
	if open() {
		t.Errorf("after the repair, the verdicts are %+v", s.State.Latest().Verdicts)
	}
}

func TestALostSolverIsNotBroughtBackOnTheLeader(t *testing.T) {
	for leader := range 4 {
		b, up := loaded(t, 4, 0.1, 0.9)
		up = but(up, b.Shards[Solver].Hosts[0].Addr)
		up[leader].Leads = true
		_, held := b.Shards[Solver].Host(up[leader].Addr)
		mend(b, up, true)
		if _, holds := b.Shards[Solver].Host(up[leader].Addr); holds != held || len(b.Shards[Solver].Hosts) != Copies {
			t.Errorf("%s leads, and the solver is on %+v", up[leader].Addr, b.Shards[Solver].Hosts)
		}
	}
}
