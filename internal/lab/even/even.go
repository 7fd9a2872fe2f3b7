// Package even records a scenario as a simple outside prober would: fixed flows,
// all at one rate, that never react to loss. It shares nothing with the agent,
// so it shows whether inference leans on how the agent schedules probes.
package even

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"time"

	"hopscope/internal/lab/dice"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/offline/recording"
)

// Start is the time of a recording's first record.
const Start = clock.Time(1_799_150_400 * time.Second)

// MinProbeShare is the least share of even probes that a link needs for a
// recording of bounded size to send a dozen flows across it.
const MinProbeShare = 0.002

const (
	packetsPerRecord = 5
	packetGap        = 20 * time.Millisecond
	retraceEvery     = 30 * time.Second
	// One record in hopShare is followed by one aimed at a hop.
	hopShare = 5
	maxTTL   = 40
	// gapLimit unanswered hops in a row end a trace.
	gapLimit = 6
)

// Options shape a recording.
type Options struct {
	// LinkRate is the probes a second across the least probed faulty link.
	LinkRate float64
	// Mirrors adds flows between agents, with one-way counts and mirrored traces.
	Mirrors bool
}

// Record yields a recorded batch for each second of the scenario, with the time
// at which that second ends. A batch holds until the next is asked for.
func Record(sc *scenario.Scenario, opts Options) iter.Seq2[clock.Time, *evidence.Batch] {
	return func(yield func(clock.Time, *evidence.Batch) bool) {
		r := newRecorder(sc, opts)
		for now := Start.Add(time.Second); now <= Start.Add(sc.Duration()); now = now.Add(time.Second) {
			r.batch.Reset()
			r.runUntil(now)
			if !yield(now, r.batch.Batch()) {
				return
			}
		}
	}
}

// Save writes the recording to a file as JSON Lines.
func Save(ctx context.Context, path string, sc *scenario.Scenario, opts Options) error {
	w, err := recording.Create(path)
	if err != nil {
		return err
	}
	for _, batch := range Record(sc, opts) {
		if err = cmp.Or(ctx.Err(), w.Write(batch)); err != nil {
			break
		}
	}
	return errors.Join(err, w.Close())
}

type recorder struct {
	walker *emu.Walker
	random *rand.Rand
	due    agenda
	batch  recording.Batcher
	record recording.Record
}

// task is something done to one flow at a fixed period.
type task struct {
	at     clock.Time
	period time.Duration
	do     func(clock.Time)
}

func newRecorder(sc *scenario.Scenario, opts Options) *recorder {
	r := &recorder{walker: emu.New(sc, Start).Walker(), random: rand.New(rand.NewPCG(dice.Seed(sc.Seed), 4))}
	flows, rate := choose(sc, candidates(sc, opts.Mirrors, r.random), opts.LinkRate)
	period := scenario.Seconds(packetsPerRecord / rate)
	for i, f := range flows {
		first := Start.Add(retraceEvery * time.Duration(i*7919%len(flows)) / time.Duration(len(flows)))
		hops := 0
		r.due = append(r.due,
			task{first, retraceEvery, func(at clock.Time) { hops = r.trace(at, f.def) }},
			task{first.Add(time.Second + time.Duration(r.random.Int64N(int64(period)))), period, func(at clock.Time) {
				r.probe(at, f.def, 0, f.back != nil)
				if hops > 1 && r.random.IntN(hopShare) == 0 {
					r.probe(at, f.def, uint8(1+r.random.IntN(hops-1)), false)
				}
			}})
		if f.back != nil {
			r.due = append(r.due, task{first, retraceEvery, func(at clock.Time) { r.trace(at, *f.back) }})
		}
	}
	heap.Init(&r.due)
	return r
}

func (r *recorder) runUntil(end clock.Time) {
	for len(r.due) > 0 && r.due[0].at < end {
		next := &r.due[0]
		next.do(next.at)
		next.at = next.at.Add(next.period)
		heap.Fix(&r.due, 0)
	}
}

// trace tries each hop twice, and returns the number of hops.
func (r *recorder) trace(at clock.Time, def evidence.FlowDef) int {
	t := evidence.Trace{Time: at, Hops: r.record.Trace.Hops[:0]}
	for ttl, gap := uint8(1), 0; ttl <= maxTTL && gap < gapLimit && !t.Reached; ttl++ {
		sent := at.Add(time.Duration(ttl) * time.Millisecond)
		got := r.walker.Probe(sent, def.Flow, ttl)
		if !got.From.IsValid() {
			got = r.walker.Probe(sent.Add(packetGap), def.Flow, ttl)
		}
		if gap++; got.From.IsValid() {
			gap = 0
		}
		t.Hops, t.Reached = append(t.Hops, evidence.Hop{TTL: ttl, Addr: got.From, RTT: got.RTT.Round(time.Microsecond)}), got.Reached
	}
	r.record.Def, r.record.IsTrace, r.record.Trace = def, true, t
	r.batch.Add(&r.record)
	return len(t.Hops)
}

// probe sends a train of packets that ends at the given time.
func (r *recorder) probe(last clock.Time, def evidence.FlowDef, ttl uint8, oneWay bool) {
	p := evidence.Probes{Time: last, Sent: packetsPerRecord, TTL: ttl, OneWay: oneWay, RTTs: r.record.Probes.RTTs[:0]}
	for i := range time.Duration(packetsPerRecord) {
		got := r.walker.Probe(last.Add((i+1-packetsPerRecord)*packetGap), def.Flow, ttl)
		if got.From.IsValid() {
			p.RTTs = append(p.RTTs, got.RTT.Round(time.Microsecond))
		}
		if oneWay && got.Arrived {
			p.Arrived++
		}
	}
	r.record.Def, r.record.IsTrace, r.record.Probes = def, false, p
	r.batch.Add(&r.record)
}

// agenda is a heap of tasks, soonest first.
type agenda []task

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at < a[j].at }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(t any)        { *a = append(*a, t.(task)) }

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
