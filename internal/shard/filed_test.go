package shard

import (
	"reflect"
	"testing"
	"time"

	"hopscope/internal/model/evidence"
)

func TestSeriesGetTheEarlyLossesOfAFlowThatLeftTheMap(t *testing.T) {
	imported := func(order ...int) *summing {
		s := newSumming(t)
		good, start := s.trace(1, "1.1 2.1"), s.now.Add(-3*time.Hour)
		good.Recorded, good.Flows[0].Agent, good.Flows[0].Site, good.Traces[0].Time = true, "a", "ams", start
		bad := good
		for step := range time.Duration(360) {
			at := start.Add(step * 10 * time.Second)
			good.Probes = append(good.Probes, evidence.Probes{Flow: 1, Time: at, Sent: 1, RTTs: []time.Duration{time.Millisecond}})
			bad.Probes = append(bad.Probes, evidence.Probes{Flow: 1, Time: at.Add(time.Hour), Sent: 1})
		}
		for _, i := range order {
			s.Add([]*evidence.Batch{&good, &bad}[i], 0, Everywhere)
			s.wait(20 * 60)
			s.restore()
		}
		return s
	}
	if want, got := imported(0, 1).cells, imported(1, 0).cells; len(want) == 0 || !reflect.DeepEqual(got, want) {
		t.Errorf("the %d series differ if the losses come first", len(want))
	}
}
