package tier

import (
	"slices"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
)

const (
	// SlowestPace stays under the gap between cuts that passes for an outage.
	SlowestPace = 8 * time.Second
	// The solver rests for one part in so many of each step. It rests longer while its twin has to catch up, or its node has
	// no core to spare, but only until cuts are state.SlowCutInterval apart.
	briefRestParts, longRestParts = 8, 2
	// A twin on a machine that is this much slower would not catch up in the longer rests either.
	tooSlowToWaitFor = 1.5
)

// A Pacer times each cut so that its reports reach the solver just as that is free.
// One that came sooner would queue, and each queued cut delays every order. It follows the log, but is no part of the state.
type Pacer struct {
	// cutAt is when the last cut came, and reported counts the cuts that every site shard has reported.
	cutAt    clock.Time
	reported uint64
	// counting is how long the shards took over the last of those.
	counting time.Duration
	// The solver began its last step at began, and ended it at ended.
	began, ended clock.Time
}

// Note takes each item, once the book has applied it.
func (p *Pacer) Note(b *Book, it *Item, now clock.Time) {
	switch {
	case it.Cut != nil:
		p.cutAt = now
	case it.Output == nil:
	case it.Output.Shard == Solver:
		p.ended = now
		if b.Owed(Solver) > 0 {
			p.began = now
		}
	case b.reported() != p.reported:
		p.reported = b.reported()
		if p.reported == b.Cuts {
			p.counting = now.Sub(p.cutAt)
		}
		if b.Owed(Solver) == 1 {
			p.began = now
		}
	}
}

// Due reports whether the solver is ready for a cut that is made now. A quick one always is.
func (p *Pacer) Due(b *Book, now clock.Time) bool {
	step := b.Shards[Solver].Usual
	if step+step/longRestParts <= state.CutInterval || now.Sub(p.cutAt) >= SlowestPace {
		return true
	}
	switch unsolved := b.Cuts - b.Shards[Solver].Seq; {
	case unsolved == 0:
		step = min(step, p.ended.Sub(p.began))
	case unsolved > 1, b.Owed(Solver) == 0:
		return false
	}
	return now >= p.began.Add(step+b.solverRest(step)-p.counting)
}

func (b *Book) solverRest(step time.Duration) time.Duration {
	pressed := func(h Host) bool {
		node := b.Nodes[h.Addr]
		leftBehind := node.Slowness >= tooSlowToWaitFor && AuthorOf(h.Addr) != b.Shards[Solver].Author
		return !leftBehind && (!b.Ready(Solver, h) || node.Strained)
	}
	rest := step / briefRestParts
	if slices.ContainsFunc(b.Shards[Solver].Hosts, pressed) {
		rest = max(rest, min(step/longRestParts, state.SlowCutInterval-step))
	}
	return rest
}
