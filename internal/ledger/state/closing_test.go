package state

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAVerdictThatIsClosedByHandStaysClosedWhileTheSolverLags(t *testing.T) {
	s, open := New(), linkVerdict(verdict.Named, "100.64.0.2", 0)
	s.Version = entryVersion
	s.Committed.Verdicts = s.follow([]verdict.Verdict{open})
	if s.closeByHand("v-404", "ops", "") || !s.closeByHand(open.ID, "ops", "fibre replaced") || s.closeByHand(open.ID, "ops", "") {
		t.Fatal("only an open verdict can be closed, and only once")
	}
	s.Committed.Verdicts = s.follow([]verdict.Verdict{open})
	got := s.Committed.Verdicts[0]
	if got.Open() || got.ReasonCode != verdict.ClosedByHand || got.Closed.Note != "fibre replaced" || got.Links != nil || len(got.LastNamed.Links) != 1 {
		t.Errorf("the verdict is %+v", got)
	}
	if len(s.Changes) != 2 || len(s.closedByHand()) != 1 {
		t.Errorf("%d changes, and %d closings for the solver", len(s.Changes), len(s.closedByHand()))
	}
}

func TestARepairThatWasOnItsWayDoesNotUndoAClose(t *testing.T) {
	s, open := New(), linkVerdict(verdict.Named, "100.64.0.2", 0)
	s.Version = entryVersion
	s.Committed.Verdicts = s.follow([]verdict.Verdict{open})
	s.closeByHand(open.ID, "ops", "fibre replaced")
	if got := s.follow([]verdict.Verdict{linkVerdict(verdict.Cleared, "100.64.0.2", 0)})[0]; got.Closed == nil {
		t.Errorf("the verdict is %+v", got)
	}
}

func TestACloseKeepsTheWitnessesUntilTheSolverHasHeardOfIt(t *testing.T) {
	s, open := New(), linkVerdict(verdict.Named, "100.64.0.2", 0)
	s.Version, open.Record = entryVersion, &verdict.Record{Revised: at(1)}
	s.Committed.Verdicts = s.follow([]verdict.Verdict{open})
	s.closeByHand(open.ID, "ops", "")
	s.Committed.Verdicts = s.follow([]verdict.Verdict{open})
	if heir := s.Bequeath(1).Verdicts[0]; heir.Open() || heir.Record == nil {
		t.Errorf("a new solver inherits %+v", heir)
	}
	open.Close(verdict.ClosedByHand, verdict.Closing{At: at(2)})
	if heard := s.follow([]verdict.Verdict{open})[0]; heard.Record != nil {
		t.Error("the record outlasts the solver's own close")
	}
}
