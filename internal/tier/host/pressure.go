package host

import (
	"slices"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

const (
	// FullWait is how long a shard may leave a cut unreported before all its agents are refused. One that is being
	// loaded gets loadingWait: the log holds its evidence meanwhile, but it must be able to catch up.
	FullWait    = 10 * time.Second
	loadingWait = 30 * time.Second
	// A slow solver first gets fewer cuts. Much of its work goes with the evidence, though, and that must stop before reads are stale.
	solverWait = state.StaleAfter
	// A large fleet's solver is always some seconds behind, which must not keep backlogs out for good.
	solverSlack = 15 * time.Second
	// fullBytes of unreported batches, for each two nodes that host, show a flood before any wait does.
	// The first half counts for nothing, since a large fleet sends that much between the cuts of a slow solver.
	fullBytes = 64 << 20
	// lightPressure holds nobody back.
	lightPressure = 0.05
	// A node that has not weighed its backlog for pausedAfter has stood still.
	pausedAfter = 20 * reviewEvery
)

// backlog is what the shards that count have been given and have not reported. Every node sees it in the log, whoever hosts them.
type backlog struct {
	// given sums each shard's batches, and cuts marks each cut that some shard has yet to report.
	given [tier.Count]uint64
	cuts  []mark
	// uncut sums them since the last cut.
	uncut [tier.Count]uint64
	// reported is given as of each shard's last report, and next is its place in cuts.
	reported [tier.Count]uint64
	next     [tier.Count]int
	weighed  time.Time
}

type mark struct {
	cut   clock.Time
	seen  time.Time
	given [tier.Count]uint64
}

func (b *backlog) note(it *tier.Item) {
	if it.Birth != nil {
		*b = backlog{}
	}
	switch o := it.Output; {
	case it.Batch != nil:
		for id := range b.given {
			if it.For.Has(tier.ID(id)) {
				b.given[id] += uint64(len(it.Batch))
				b.uncut[id] += uint64(len(it.Batch))
			}
		}
	case it.Cut != nil:
		b.cuts = append(b.cuts, mark{it.Cut.Time, time.Now(), b.given})
		clear(b.uncut[:])
	case o != nil:
		for i := &b.next[o.Shard]; *i < len(b.cuts) && b.cuts[*i].cut <= o.Cut; *i++ {
			b.reported[o.Shard] = b.cuts[*i].given[o.Shard]
		}
		// The solver is the last to report any cut.
		if done := b.next[tier.Solver]; o.Shard == tier.Solver {
			b.cuts = slices.Delete(b.cuts, 0, done)
			for id := range b.next {
				b.next[id] = max(0, b.next[id]-done)
			}
		}
	}
}

// skipPause takes the time for which the node has stood still out of each wait. An idle cluster would wake up overloaded.
func (b *backlog) skipPause(now time.Time) {
	if stood := now.Sub(b.weighed); !b.weighed.IsZero() && stood > pausedAfter {
		for i := range b.cuts {
			m := &b.cuts[i]
			m.seen = m.seen.Add(min(stood, now.Sub(m.seen)))
		}
	}
	b.weighed = now
}

// pressures holds how far behind each shard is, where 1 is as far as it should ever get. A site shard's includes the solver's.
type pressures [tier.Count]float64

// Pressure is that of the shard that is furthest behind.
func (h *Host) Pressure() float64 { return slices.Max(h.pressures.Load()[:]) }

// PressureOn returns the shard that counts a start of an agent, and its pressure.
// Until that is known, any may have to, and the solver stands for them all.
func (h *Host) PressureOn(agent string, incarnation uint64) (id tier.ID, pressure float64) {
	var known bool
	h.Inspect(func(b *tier.Book) { id, known = b.PlanOf(agent, incarnation) })
	if !known {
		return tier.Solver, h.Pressure()
	}
	return id, h.pressures.Load()[id]
}

// waited is how long a shard has left a cut unreported.
func (b *backlog) waited(id tier.ID) time.Duration {
	if b.next[id] >= len(b.cuts) {
		return 0
	}
	return time.Since(b.cuts[b.next[id]].seen)
}

// weigh needs mu.
func (h *Host) weigh() {
	b := &h.backlog
	b.skipPause(time.Now())
	h.spread.Store(int32(h.book.Spread()))
	var weighed pressures
	if waited := b.waited(tier.Solver); waited > solverSlack {
		weighed[tier.Solver] = waited.Seconds() / solverWait.Seconds()
	}
	var bytes [tier.Count]float64
	var allBytes float64
	for _, id := range tier.Askable() {
		patience := loadingWait
		if slices.ContainsFunc(h.book.Shards[id].Hosts, func(host tier.Host) bool { return h.book.Ready(id, host) }) {
			patience = FullWait
		}
		weighed[id] = max(weighed[tier.Solver], b.waited(id).Seconds()/patience.Seconds())
		bytes[id] = float64(b.given[id]-b.reported[id]) * FullWait.Seconds() / patience.Seconds()
		allBytes += bytes[id]
	}
	// A flood presses on the shard that has most of it, and on the others by their parts.
	if flood := 2*allBytes/fullBytes/float64(h.Spread()) - 1; flood > 0 {
		most := slices.Max(bytes[:])
		for id := range weighed {
			weighed[id] = max(weighed[id], flood*bytes[id]/most)
		}
	}
	h.pressures.Store(&weighed)
}

// Spread is how many ways the work is divided, and at least 1.
func (h *Host) Spread() int { return max(1, int(h.spread.Load())) }

// Busiest is about the largest share of the evidence since the last cut that any one node holds.
func (h *Host) Busiest() float64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	var sum uint64
	for _, bytes := range h.backlog.uncut {
		sum += bytes
	}
	return max(1/float64(h.Spread()), float64(slices.Max(h.backlog.uncut[:]))/float64(sum+1))
}

// Unsolved counts the cuts that the solver has yet to rule on.
func (h *Host) Unsolved() (cuts int) {
	h.Inspect(func(b *tier.Book) { cuts = int(b.Cuts - b.Shards[tier.Solver].Seq) })
	return cuts
}

// ReadyForCut reports whether the solver is ready for a cut that is made now.
func (h *Host) ReadyForCut() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.pacer.Due(h.book, clock.Now())
}
