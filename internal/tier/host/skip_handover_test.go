package host

import (
	"log/slog"
	"testing"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

func TestASolverThatHasJustHandedOverDoesNotSkipAgain(t *testing.T) {
	h := New(Config{Log: slog.New(slog.DiscardHandler)})
	h.book.Generation = 1
	h.book.Shards[tier.Solver] = tier.Line{Cores: 2, Cut: clock.Time(time.Hour)}
	r := newRunner(t.Context(), h, tier.Solver)
	r.copy = tier.NewCopy(tier.Solver, h.Shop)
	handover := &tier.Birth{Heritage: state.Heritage{Generation: 1}, Keeps: tier.ReadAll}
	if err := r.copy.Take(&tier.Item{Index: 1, Birth: handover}); err != nil {
		t.Fatal(err)
	}
	if r.skipIfAlone(); r.copy.Unsound != nil {
		t.Errorf("before its first ruling: %v", r.copy.Unsound)
	}
}
