package ledger

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"hopscope/internal/ledger/replica"
)

const readTimeout = replica.ReadTicks * replica.TickEvery

// readRound is the reads that one question to the leader answers.
type readRound struct {
	done  chan struct{}
	index uint64

	round uint64
	ticks int
}

// ReadBarrier returns once the state machine has every entry that was committed
// before the call, and gives the index that it waited for. Without a quorum it
// fails with ErrNoQuorum after 1.5 s in which the process ran. Only ctx bounds the wait for the state machine.
func (l *Ledger) ReadBarrier(ctx context.Context) (uint64, error) {
	l.mu.Lock()
	if l.nextRead == nil {
		l.nextRead = &readRound{done: make(chan struct{})}
	}
	read := l.nextRead
	l.mu.Unlock()
	l.read.Raise()
	ticker := time.NewTicker(replica.TickEvery)
	defer ticker.Stop()
	for range replica.ReadTicks {
		select {
		case <-read.done:
			return read.index, l.applied.wait(ctx, l.done, read.index)
		case <-ticker.C:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-l.done:
			return 0, ErrClosed
		}
	}
	return 0, fmt.Errorf("%w: %s", ErrNoQuorum, cmp.Or(l.status.Load().Waiting, "the leader could not reach a majority"))
}

func (r *run) startRead(core *replica.Core) {
	r.mu.Lock()
	read := r.nextRead
	r.nextRead = nil
	r.mu.Unlock()
	if read != nil {
		read.round = core.StartRead()
		r.reads = append(r.reads, read)
	}
}

func (r *run) finishReads(answers []replica.Read) {
	for _, answer := range answers {
		for len(r.reads) > 0 && r.reads[0].round <= answer.Round {
			r.reads[0].index = answer.Index
			close(r.reads[0].done)
			r.reads = r.reads[1:]
		}
	}
}

func (r *run) expireReads() {
	r.reads = slices.DeleteFunc(r.reads, func(read *readRound) bool {
		read.ticks++
		return read.ticks > replica.ReadTicks
	})
}
