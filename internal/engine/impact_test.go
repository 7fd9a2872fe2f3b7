package engine_test

import (
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab/even"
	"hopscope/internal/model/verdict"
)

func TestRecordingsAloneGiveAnImpact(t *testing.T) {
	t.Parallel()
	e := engine.New(engine.Config{})
	for now, batch := range even.Record(lasting(t), rich) {
		e.Add(batch, 0)
		for _, v := range e.Cut(now).Verdicts {
			if v.State == verdict.Named && v.Impact != nil && v.Impact.TrafficShare > 0 && v.Impact.Sites > 0 {
				return
			}
		}
	}
	t.Error("no named verdict has an impact")
}

func TestAnImpactStandsStillOnceImportsStop(t *testing.T) {
	t.Parallel()
	e, share := engine.New(engine.Config{}), func(a verdict.Answer) (most float64) {
		for _, v := range a.Verdicts {
			if v.Impact != nil {
				most = max(most, v.Impact.TrafficShare)
			}
		}
		return most
	}
	var last verdict.Answer
	for now, batch := range even.Record(lasting(t), rich) {
		e.Add(batch, 0)
		last = e.Cut(now)
	}
	for after := time.Second; after < 2*time.Minute; after += time.Second {
		if got := share(e.Cut(last.Watermark.Add(after))); share(last) == 0 || got > 1.2*share(last) {
			t.Fatalf("it was %.3f of traffic, and %v later is %.3f", share(last), after, got)
		}
	}
}
