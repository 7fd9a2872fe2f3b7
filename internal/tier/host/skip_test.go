package host

import (
	"log/slog"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

func TestASolverThatIsFarBehindSkipsOnlyOnceNoTwinRules(t *testing.T) {
	h := New(Config{Log: slog.New(slog.DiscardHandler)})
	h.book.Shards[tier.Solver] = tier.Line{Cores: 2, Seq: 240, Cut: clock.Time(time.Minute)}
	r := newRunner(t.Context(), h, tier.Solver)
	r.copy = tier.NewCopy(tier.Solver, h.Shop)
	r.copy.Seq, r.copy.Time = 1, 1
	h.ruledAt = time.Now().Add(time.Hour)
	if r.skipIfAlone(); r.copy.Listening {
		t.Fatal("it skips beside a twin")
	}
	h.ruledAt = time.Now().Add(-2 * aloneAfter)
	if r.skipIfAlone(); !r.copy.Listening {
		t.Error("it replays a minute")
	}
}
