package host

import (
	"context"
	"fmt"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/tier"
)

// While copies of a shard differ, the one that speaks may be the spoilt one. So answers name nothing new and end nothing until a replay has decided.
// A handover that overrules a copy drops the verdicts that were never committed.
const (
	// A dispute lapses after disputeLasts, so that one whose node has died holds nothing up.
	disputeLasts      = 2 * time.Second
	disputeAgainAfter = disputeLasts / 4
	// longestDispute is for a replay that hangs.
	longestDispute = state.StaleAfter
)

// dispute keeps telling the log that the copy dissents, until settle.
// A copy that lately had its turn waits for overruleEvery, or a faulty node would hold back every name.
func (r *runner) dispute() {
	if r.settle(); !r.disputedAt.IsZero() && time.Since(r.disputedAt) < overruleEvery {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, longestDispute)
	done := make(chan struct{})
	r.disputedAt, r.endDispute = time.Now(), func() { cancel(); <-done }
	r.host.jobs.Go(func() {
		defer close(done)
		for again := true; again; again = wait.Sleep(ctx, disputeAgainAfter) {
			r.host.propose(tier.Command{Disputed: &r.id}.Entry(0))
		}
	})
}

func (r *runner) settle() {
	if r.endDispute != nil {
		r.endDispute()
		r.endDispute = nil
	}
}

// undecided refuses a checkpoint while a copy here dissents, unless the disk needs one.
// It would hold the twin's snapshot, and a replay from that can only agree with the twin.
func (h *Host) undecided() error {
	for _, id := range tier.All() {
		if r := h.runner(id); r != nil && r.dissents.Load() && !h.ledger.Status().WantCheckpoint {
			return fmt.Errorf("the copies of %v differ, and a replay has yet to decide", id)
		}
	}
	return nil
}

// awaitCopies lets only one checkpoint get ahead of a copy here, which may yet dissent. One that stays behind soon loads again.
func (h *Host) awaitCopies(ctx context.Context) error {
	for _, id := range tier.All() {
		r := h.runner(id)
		if r == nil || !r.current.Load() {
			continue
		}
		for r.unreached.Load() > 0 && r.current.Load() && r.ctx.Err() == nil && !h.ledger.Status().WantCheckpoint {
			if !wait.Sleep(ctx, 5*time.Millisecond) {
				return ctx.Err()
			}
		}
		r.unreached.Add(1)
		r.push(task{visit: func(*tier.Copy) { r.unreached.Add(-1) }})
	}
	return nil
}

// noteDisputes needs mu.
func (h *Host) noteDisputes(it *tier.Item) {
	for id := range h.disputes {
		if it.Disputed.Has(tier.ID(id)) {
			h.disputes[id] = time.Now()
		} else if it.Settled.Has(tier.ID(id)) {
			h.disputes[id] = time.Time{}
		}
	}
}

func (h *Host) disputed() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.ContainsFunc(h.disputes[:], func(at time.Time) bool { return time.Since(at) < disputeLasts })
}
