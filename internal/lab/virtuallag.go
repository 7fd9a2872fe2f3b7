package lab

import (
	"hopscope/internal/base/parallel"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
)

// laggard runs an engine whose cuts each take Virtual.Lag, beside the agents.
//
// While a cut runs, only its goroutine uses the engine. Agents get the plans
// that were read when the last one ended, so nothing depends on which is quicker.
type laggard struct {
	*virtualRun
	// next is the time of a cut that is due to begin, or 0. running is nil unless one has begun.
	next    clock.Time
	running chan cutResult
	// gathered batches wait for the next cut, and the running one has those taken.
	gathered, taken, spare []*evidence.Batch
	// offers holds, for each agent that has not yet collected it, what is new in its plan.
	offers []offer
}

type offer struct {
	incarnation uint64
	update      plan.Update
}

type cutResult struct {
	answer *verdict.Answer
	crash  error
}

// begin starts a cut if one is due.
func (l *laggard) begin() {
	if l.next == 0 {
		return
	}
	at, batches, done := l.next, l.gathered, make(chan cutResult, 1)
	l.next, l.running, l.taken, l.gathered = 0, done, batches, l.taken[:0]
	go func() {
		l.engine.AddAll(batches)
		answer, crash := l.engine.TryCut(at)
		done <- cutResult{answer, crash}
	}()
}

// wait ends the running cut, if there is one.
func (l *laggard) wait() (result cutResult) {
	if l.running != nil {
		result, l.running, l.spare = <-l.running, nil, append(l.spare, l.taken...)
	}
	return result
}

// gather takes the batches of this step's senders. If a cut ends now, they are answered after it.
func (l *laggard) gather(now clock.Time) {
	for _, h := range l.senders {
		if len(l.spare) == 0 {
			l.spare = append(l.spare, new(evidence.Batch))
		}
		b := l.spare[len(l.spare)-1]
		*b, h.batch = h.batch, *b
		l.gathered, l.spare = append(l.gathered, b), l.spare[:len(l.spare)-1]
	}
	if now.Sub(VirtualStart)%l.Lag != 0 {
		l.acknowledge(now)
	}
}

func (l *laggard) acknowledge(now clock.Time) {
	for _, h := range l.senders {
		o := &l.offers[h.place]
		if o.incarnation != h.incarnation {
			o.update = plan.Update{}
		}
		h.acknowledge(now, o.update)
		o.update = plan.Update{}
	}
	l.senders = l.senders[:0]
}

// cut returns what the cut before this one found. The engine is idle until the next step.
func (l *laggard) cut(now clock.Time) (*verdict.Answer, error) {
	result := l.wait()
	parallel.Each(l.Cores, len(l.uplinks), func(_, i int) {
		h := l.uplinks[i]
		l.offers[i] = offer{h.incarnation, l.engine.Plan(h.name, h.incarnation, h.core.Versions())}
	})
	l.acknowledge(now)
	l.next = now
	return result.answer, result.crash
}

// finish leaves the engine idle, and with every batch.
func (l *laggard) finish() {
	l.wait()
	l.engine.AddAll(l.gathered)
	l.gathered = nil
}
