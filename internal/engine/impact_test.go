package engine_test

import (
	"testing"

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
