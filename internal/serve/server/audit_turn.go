package server

import (
	"context"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
)

// hangUpPatience is how long a busy node may take to see that an audit's caller has gone.
const hangUpPatience = 2 * time.Second

// auditTurn lets one audit run at a time. One whose caller has hung up takes a while to stop, and the next waits for that.
type auditTurn struct {
	running atomic.Pointer[runningAudit]
}

type runningAudit struct {
	calledOff <-chan struct{}
	ended     chan struct{}
}

func (t *auditTurn) begin(ctx context.Context) (end func(), _ error) {
	own := &runningAudit{ctx.Done(), make(chan struct{})}
	for !t.running.CompareAndSwap(nil, own) {
		if other := t.running.Load(); other != nil {
			if err := other.await(ctx); err != nil {
				return nil, err
			}
		}
	}
	return func() {
		t.running.Store(nil)
		close(own.ended)
	}, nil
}

func (a *runningAudit) await(ctx context.Context) error {
	patience, cancel := wait.Running(ctx, hangUpPatience)
	defer cancel()
	select {
	case <-a.ended:
	case <-a.calledOff:
	case <-patience.Done():
		return api.Errorf(api.Conflict, "this node is already being audited")
	}
	select {
	case <-a.ended:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
