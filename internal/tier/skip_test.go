package tier

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"hopscope/internal/lab/gen"
	"hopscope/internal/model/api"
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

func TestAnAuditSaysWhichAnswersASkipHidesFromIt(t *testing.T) {
	t.Parallel()
	s := newSim(t, 1, 1)
	s.runFor(2 * time.Second)
	old := s.load(Solver)
	s.runFor(10 * time.Second)
	s.Book.Shards[Solver].Cores = 2
	if !s.Book.Skip(old) {
		t.Fatal("a busy solver replays the log")
	}
	s.nodes[0].copies[Solver], s.mayStray = old, true
	beforeSkip := s.Book.Shards[Solver].Seq
	s.runFor(5 * time.Second)
	s.save()
	hidden := s.Book.Shards[Solver].Seq
	s.runFor(3 * time.Second)
	afterSave := s.Book.Shards[Solver].Seq - hidden

	var report api.Audit
	audit := NewAudit(NewReplay(t.Context(), Empty(), ReadAll, s.shop), &report)
	for i, entry := range s.log {
		audit.Apply(uint64(i+1), entry)
		if uint64(i+1) == s.saved {
			audit.Adopt(NewReplay(t.Context(), must(ReadCheckpoint(bytes.NewReader(s.checkpoint), ReadAll)), audit.Unchecked(), s.shop))
		}
	}
	audit.Finish(s.State.Summary())
	if len(report.Problems) > 0 || hidden == 0 || report.Unchecked != hidden || report.Reproduced != beforeSkip+afterSave {
		t.Errorf("of %d answers before the skip, %d up to the checkpoint and %d after it, the audit found %+v", beforeSkip, hidden, afterSave, report)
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
