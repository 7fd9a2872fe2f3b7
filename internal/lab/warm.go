package lab

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/proc"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// Warm is what a run carried and cost from its first event on, which leaves out the cold start.
type Warm struct {
	From    clock.Time
	Seconds float64
	Counted uint64
	// Nodes and Rig are processor time. The rig is the agents and any router processes.
	Nodes, Rig time.Duration
	// Ages has the watermark's age at each read that was served, and Refused counts the others.
	Ages    []time.Duration
	Refused int
}

// Age returns a quantile of the watermark's age.
func (w *Warm) Age(q float64) time.Duration {
	if len(w.Ages) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(w.Ages))[int(q*float64(len(w.Ages)-1))].Round(time.Millisecond)
}

func (w *Warm) write(out io.Writer) {
	if w.Counted == 0 {
		return
	}
	fmt.Fprintf(out, "in the %.0f s from the first event: %.0f results/s; the rig used %.1f cores", w.Seconds, float64(w.Counted)/w.Seconds, w.Rig.Seconds()/w.Seconds)
	if w.Nodes > 0 {
		fmt.Fprintf(out, ", and the nodes %.1f, or %.2f CPU-s per million", w.Nodes.Seconds()/w.Seconds, w.Nodes.Seconds()/float64(w.Counted)*1e6)
	}
	fmt.Fprintf(out, "\nwatermark's age then: p50 %v, p99 %v, oldest %v; %d of %d reads refused\n",
		w.Age(0.5), w.Age(0.99), w.Age(1), w.Refused, w.Refused+len(w.Ages))
}

// reading is the run's totals at one moment.
type reading struct {
	watermark, at clock.Time
	counted       uint64
	nodes, rig    time.Duration
}

// readAt takes a reading at a time. Its watermark is 0 if the cluster does not answer.
func (r *liveRun) readAt(ctx context.Context, at clock.Time) reading {
	if !wait.Sleep(ctx, at.Sub(clock.Now())) {
		return reading{}
	}
	got := reading{at: clock.Now(), nodes: proc.CPU(r.nodes), rig: proc.CPU(r.fleets) + proc.CPU(r.routers)}
	if s, err := status(ctx, r.client, http.MethodGet, api.PathStatus); err == nil {
		got.watermark, got.counted = clock.Now().Add(-age(s.Watermark)), s.ResultsCounted
	}
	return got
}

// measure fills in what lies between two readings. Results are counted up to the
// watermark, whose age varies, so their rate is taken over its advance.
func (w *Warm) measure(from, to reading) {
	if from.watermark == 0 || to.watermark <= from.watermark {
		return
	}
	w.Seconds, w.Nodes, w.Rig = to.at.Sub(from.at).Seconds(), to.nodes-from.nodes, to.rig-from.rig
	w.Counted = uint64(float64(to.counted-from.counted) * w.Seconds / to.watermark.Sub(from.watermark).Seconds())
}

func firstEvent(sc *scenario.Scenario) time.Duration {
	first := sc.DurationS
	for _, e := range sc.Events {
		first = min(first, e.AtS)
	}
	return scenario.Seconds(first)
}
