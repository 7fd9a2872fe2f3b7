package archive

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAFirstRoughMeasureIsNotTakenForAFaultThatEased(t *testing.T) {
	measured := func(loss, low float64) func(*verdict.Verdict) {
		return func(v *verdict.Verdict) { v.Loss, v.Evidence = loss, &verdict.Evidence{Low: low, High: 2*loss - low} }
	}
	for _, c := range []struct{ first, low, want float64 }{{0.11, 0.04, 0.05}, {0.11, 0.09, 0.11}, {0.5, 0.04, 0.5}} {
		if got := changed(newCluster(t, 1), measured(c.first, c.low), measured(0.05, 0.04)).Incidents[0].Verdict.Loss; got != c.want {
			t.Errorf("first %v, from %v up: the loss is %v", c.first, c.low, got)
		}
	}
}
