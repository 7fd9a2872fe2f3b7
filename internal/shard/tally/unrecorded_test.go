package tally

import (
	"maps"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

// losses is a Recorder with one series, for a flow that never moves.
type losses struct {
	Recorder
	step clock.Time
	lost map[clock.Time]uint32
}

func (losses) Warm([]Result)           {}
func (losses) WarmPaths([]topo.FlowID) {}

func (l losses) Count(c *Counted) {
	if c.Lost > 0 {
		l.lost[c.At/l.step] += c.Lost
	}
}

func TestSeriesGetTheLossesThatCameBeforeAnyAnswer(t *testing.T) {
	for step, seconds := range map[time.Duration]int{10 * time.Second: 6 * 3600, time.Minute: 86400, 10 * time.Minute: 7 * 86400} {
		f, got, want := newFork(), losses{step: clock.Time(step), lost: map[clock.Time]uint32{}}, map[clock.Time]uint32{}
		f.Recorder = got
		for at := 10; at < seconds; at += 7 {
			f.AddProbes(f.m.Flows[f.flow].Agent, f.flow, &evidence.Probes{Sent: 2}, second(at))
			want[second(at)/got.step] += 2
		}
		f.Cut(second(seconds))
		f.trace(0, 1)
		f.probe(1, 2)
		if f.Cut(second(seconds + 1)); !maps.Equal(got.lost, want) {
			t.Errorf("steps of %v differ: %d have losses, of %d", step, len(got.lost), len(want))
		}
	}
}
