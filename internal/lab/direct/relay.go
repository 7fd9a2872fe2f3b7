package direct

import (
	"context"
	"fmt"
	"net/rpc"
	"sync"
	"sync/atomic"
	"time"
)

// gatherFor is the pause between a busy relay's calls. It bounds their number, at a small cost beside a step of 25 ms.
const gatherFor = 2 * time.Millisecond

// relay takes the errands of all of a keeper's parts to one other keeper, many in a call.
type relay struct {
	from *Keeper
	to   int
	// alive ends, with the cause, when the other keeper is lost.
	alive context.Context
	fail  context.CancelCauseFunc
	// finished says that the other keeper's parts have.
	finished atomic.Bool

	wake   chan struct{}
	mu     sync.Mutex
	queued []*piece
}

// piece is what one lane needs of one keeper.
type piece struct {
	Errand
	granted []bool
	done    chan struct{}
}

// Relayed is a keeper's answer to another.
type Relayed struct {
	Granted []bool
	// Stalled is as in Request, for each of its parts in order.
	Stalled  []time.Duration
	Finished bool
}

func newRelay(from *Keeper, to int) *relay {
	alive, fail := context.WithCancelCause(from.open)
	return &relay{from: from, to: to, alive: alive, fail: fail, wake: make(chan struct{}, 1)}
}

// needed reports whether the other keeper may yet ask for tokens. r may be nil.
func (r *relay) needed() bool { return r != nil && r.alive.Err() == nil && !r.finished.Load() }

func (r *relay) send(p *piece) {
	p.done = make(chan struct{})
	r.mu.Lock()
	r.queued = append(r.queued, p)
	r.mu.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *relay) await(ctx context.Context, p *piece) error {
	select {
	case <-p.done:
		return nil
	case <-r.alive.Done():
		return context.Cause(r.alive)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// run calls even with nothing to ask, to hear of the other keeper's parts.
func (r *relay) run(client *rpc.Client) {
	for {
		select {
		case <-r.wake:
		case <-time.After(pollEvery):
		case <-r.alive.Done():
			return
		}
		r.mu.Lock()
		pieces := r.queued
		r.queued = nil
		r.mu.Unlock()
		if err := r.carry(client, pieces); err != nil {
			r.fail(fmt.Errorf("lost the keeper at %s: %w", r.from.mesh.Keepers[r.to], err))
			return
		}
		if len(pieces) > 1 {
			time.Sleep(gatherFor)
		}
	}
}

func (r *relay) carry(client *rpc.Client, pieces []*piece) error {
	var all Errand
	for _, p := range pieces {
		all.Tokens, all.Handovers = append(all.Tokens, p.Tokens...), append(all.Handovers, p.Handovers...)
	}
	asked, answer := r.from.roll.now(), new(Relayed)
	if err := call(r.alive, client, "Relay", &all, answer); err != nil {
		return err
	}
	if err := checkAnswers(answer.Granted, &all); err != nil {
		return err
	}
	r.from.roll.hearOf(r.to, asked, answer.Stalled)
	r.finished.Store(answer.Finished)
	for _, p := range pieces {
		p.granted, answer.Granted = answer.Granted[:len(p.Tokens)], answer.Granted[len(p.Tokens):]
		close(p.done)
	}
	return nil
}
