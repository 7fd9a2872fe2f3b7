package server

import (
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/timing"
	"hopscope/internal/tier"
)

// keptEvents is at least 20 s of a node that holds every shard, at ten cuts a second. It takes up to 1.3 MB.
const keptEvents = 8192

var tripBuckets = []float64{.025, .05, .1, .25, .5, 1, 2.5, 5, 10}

// trip times each cut's way to a ruling: as metrics, and event by event for `lab sample`.
type trip struct {
	arrival, ruling prometheus.Histogram
	done            *prometheus.HistogramVec
	work, wait      *prometheus.CounterVec

	mu     sync.Mutex
	events []timing.Event
	// dropped is how many came before those.
	dropped uint64
}

func newTrip(registry prometheus.Registerer) *trip {
	add := promauto.With(prometheus.WrapRegistererWithPrefix("hopscope_", registry))
	times := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: name, Help: help, Buckets: tripBuckets}
	}
	byShard := []string{"shard"}
	return &trip{
		arrival: add.NewHistogram(times("cut_to_arrival_seconds", "Time from a cut until this node has it.")),
		done:    add.NewHistogramVec(times("cut_to_done_seconds", "Time from a cut until this node's copy of a shard has answered it."), byShard),
		ruling:  add.NewHistogram(times("cut_to_ruling_seconds", "Time from a cut until this node has the solver's ruling on it.")),
		work:    add.NewCounterVec(prometheus.CounterOpts{Name: "shard_work_seconds_total", Help: "Time that this node's copy of a shard has worked."}, byShard),
		wait:    add.NewCounterVec(prometheus.CounterOpts{Name: "shard_wait_seconds_total", Help: "Time that it has waited for a core."}, byShard),
	}
}

// timed dates an event that has just happened.
func (n *Node) timed(e timing.Event) {
	if now, known := n.clocks.now(); known {
		e.Took = now.Sub(e.Cut)
		n.trip.observe(&e)
		n.trip.keep(e)
	}
}

func (t *trip) observe(e *timing.Event) {
	switch {
	case e.Stage == timing.Arrived:
		t.arrival.Observe(e.Took.Seconds())
	case e.Stage == timing.Done:
		t.done.WithLabelValues(e.Shard).Observe(e.Took.Seconds())
		t.work.WithLabelValues(e.Shard).Add(e.Total.Work.Seconds())
		t.wait.WithLabelValues(e.Shard).Add(e.Total.Wait.Seconds())
	case e.Shard == tier.Solver.String():
		t.ruling.Observe(e.Took.Seconds())
	}
}

func (t *trip) keep(e timing.Event) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.events) == 2*keptEvents {
		t.events = slices.Delete(t.events, 0, keptEvents)
		t.dropped += keptEvents
	}
	t.events = append(t.events, e)
}

// read returns the events from a number on. A reader that is ahead knew an earlier run of the node, and gets all.
func (t *trip) read(from uint64) timing.Reading {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := t.dropped + uint64(len(t.events))
	if from > next {
		from = 0
	}
	first := max(from, t.dropped)
	return timing.Reading{Events: slices.Clone(t.events[first-t.dropped:]), Next: next, Missed: first - from}
}

// getTrip looks at no shard, so reading it each second costs a loaded node nothing.
func (n *Node) getTrip(w http.ResponseWriter, r *http.Request, _ auth.Principal) error {
	from, _ := strconv.ParseUint(r.FormValue("from"), 10, 64) // Without it, from the start.
	reading := n.trip.read(from)
	status := n.ledger.Status()
	reading.Leads, reading.Term = status.IsLeader, status.Term
	reading.Pressure, reading.Thinned = n.pressure(), n.admission.mostThinned(clock.Now())
	now, _ := n.clocks.now()
	n.inspect(func(s *state.State) {
		reading.Results, reading.WatermarkAge = s.Acknowledged().Results, now.Sub(s.Latest().Time)
	})

	var acks dto.Metric
	if err := n.metrics.ackSeconds.Write(&acks); err != nil {
		return err
	}
	reading.Batches = acks.GetHistogram().GetSampleCount()
	for _, b := range acks.GetHistogram().GetBucket() {
		within := time.Duration(b.GetUpperBound() * float64(time.Second))
		reading.Acks = append(reading.Acks, timing.Bucket{Within: within, Count: b.GetCumulativeCount()})
	}

	// Off Linux these stay 0, and the times are still good.
	reading.Machine, _ = timing.ReadMachine()
	reading.Process, _ = timing.ReadProcess()
	return WriteJSON(w, reading)
}
