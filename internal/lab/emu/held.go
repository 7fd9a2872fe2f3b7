package emu

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/base/parallel"
)

// HoldLimited makes the walker keep every packet whose fate depends on a
// token bucket, until Settle and AnswerHeld. Walkers can then run in parallel and still give
// the same results on every run.
func (w *Walker) HoldLimited() { w.holding = true }

// turn is a held question's place in the order of arrival.
type turn struct {
	at     time.Duration
	dice   dice
	walker *Walker
	index  int
}

// settlers is how many parts Settle divides the routers into. A packet needs only the buckets of the router that it is at.
const settlers = 32

// hold keeps a question for Settle.
func (w *Walker) hold(q question, at time.Duration) {
	turns := &w.turns[q.trip.router%settlers]
	*turns, w.held = append(*turns, turn{at, q.trip.dice, w, len(w.held)}), append(w.held, q)
}

// Settle shares the tokens among the packets that the walkers hold, in order of
// arrival. They must be flushed, and no other goroutine may be using them.
func (n *Network) Settle(walkers []*Walker, cores int) {
	// Fewer packets than this are not worth waking a core for.
	const perCore = 256
	held := 0
	for _, w := range walkers {
		held += len(w.held)
	}
	parallel.Each(min(cores, 1+held/perCore), settlers, func(_, part int) {
		turns := n.turns[part][:0]
		for _, w := range walkers {
			turns, w.turns[part] = append(turns, w.turns[part]...), w.turns[part][:0]
		}
		slices.SortFunc(turns, func(a, b turn) int {
			if a.at != b.at {
				return cmp.Compare(a.at, b.at)
			}
			return cmp.Compare(a.dice, b.dice)
		})
		for _, t := range turns {
			q := &t.walker.held[t.index]
			q.refused = !q.granted()
		}
		n.turns[part] = turns
	})
}

// AnswerHeld sends on what Settle allowed. Walkers can do this side by side. A
// probe that has passed a policer may be held again.
func (w *Walker) AnswerHeld(deliver Deliver) {
	w.deliver = deliver
	w.answering, w.held = w.held, w.answering[:0]
	for _, q := range w.answering {
		switch {
		case q.refused:
			w.release(q.trip)
		case q.trip.policed:
			w.waiting = append(w.waiting, q.trip)
		default:
			w.answer(q)
			w.release(q.trip)
		}
		if len(w.waiting) >= convoySize {
			w.Flush()
		}
	}
	w.Flush()
}
