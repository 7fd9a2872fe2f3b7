// Package recording reads and writes files of evidence: Hopscope's own JSON
// Lines, and the output of RIPE Atlas, scamper and mtr.
package recording

import (
	"math"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// noTime stands in where a tool gives no time. Any guess, such as the file's date,
// could let an old report make a read fresh.
const noTime clock.Time = 0

// Record is one trace or one probes record, with its flow. Its refs mean nothing.
type Record struct {
	Def evidence.FlowDef
	// IsTrace says which of Trace and Probes holds.
	IsTrace bool
	Trace   evidence.Trace
	Probes  evidence.Probes

	digest api.RecordID
	// former is the other digests that earlier releases gave it.
	former []api.RecordID
}

// Time is when the record was measured.
func (r *Record) Time() clock.Time {
	if r.IsTrace {
		return r.Trace.Time
	}
	return r.Probes.Time
}

// Dated reports whether Time was measured. Hopscope's own records may well start at 0.
func (r *Record) Dated() bool { return r.Time() != noTime || !r.Def.Loose }

func (r *Record) results() uint64 {
	if r.IsTrace {
		return r.Trace.Results()
	}
	return uint64(r.Probes.Sent)
}

func (r *Record) validate() error {
	if err := r.Def.Validate(); err != nil {
		return err
	}
	if r.IsTrace {
		return r.Trace.Validate()
	}
	return r.Probes.Validate()
}

// Batcher gathers records into a recorded batch. The zero value is ready.
type Batcher struct {
	batch evidence.Batch
	refs  map[evidence.FlowDef]evidence.Ref
	hops  []evidence.Hop
	rtts  []time.Duration
}

// Add copies a record into the batch.
func (b *Batcher) Add(r *Record) {
	def := r.Def
	def.Ref = 0
	ref, known := b.refs[def]
	if !known {
		if b.refs == nil {
			b.refs = map[evidence.FlowDef]evidence.Ref{}
		}
		ref = evidence.Ref(len(b.refs))
		b.refs[def] = ref
		def.Ref = ref
		b.batch.Flows = append(b.batch.Flows, def)
	}
	if r.IsTrace {
		trace := r.Trace
		b.hops = append(b.hops, trace.Hops...)
		trace.Flow, trace.Hops = ref, tail(b.hops, len(trace.Hops))
		b.batch.Traces = append(b.batch.Traces, trace)
		return
	}
	probes := r.Probes
	b.rtts = append(b.rtts, probes.RTTs...)
	probes.Flow, probes.RTTs = ref, tail(b.rtts, len(probes.RTTs))
	b.batch.Probes = append(b.batch.Probes, probes)
}

func tail[T any](s []T, n int) []T { return s[len(s)-n : len(s) : len(s)] }

// Len is the number of records in the batch.
func (b *Batcher) Len() int { return len(b.batch.Traces) + len(b.batch.Probes) }

// Batch returns the batch, which holds until Reset.
func (b *Batcher) Batch() *evidence.Batch {
	b.batch.Recorded = true
	return &b.batch
}

// Reset empties the batch and keeps its memory.
func (b *Batcher) Reset() {
	b.batch = evidence.Batch{Flows: b.batch.Flows[:0], Traces: b.batch.Traces[:0], Probes: b.batch.Probes[:0]}
	b.hops, b.rtts = b.hops[:0], b.rtts[:0]
	clear(b.refs)
}

// The conversions clamp to just outside what is valid, so that validation, and
// not overflow, decides about a wild value.

func fromSeconds(s float64) clock.Time {
	return clock.FromSeconds(min(max(s, -1), evidence.MaxTime.Seconds()))
}

func fromMs(ms float64) time.Duration {
	return time.Duration(math.Round(min(max(ms*1e6, -1), float64(2*evidence.MaxRTT))))
}
