package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"hopscope/internal/model/api"
)

const (
	// A node gets a few of the usual answer times, within these bounds, before
	// the next one is asked as well. Growing with the answer time keeps an
	// overloaded cluster from getting every request several times.
	minPatience = 700 * time.Millisecond
	maxPatience = 4 * time.Second
	// A running node answers or refuses within this time.
	refusalTime = 2 * time.Second
)

// attempt is a call's request to one node.
type attempt[T any] struct {
	node   string
	cancel context.CancelCauseFunc
	// sent is set once all of the request has left.
	sent atomic.Bool
	// advanced is when more of a long answer last came, or nil.
	advanced atomic.Pointer[time.Time]
	// passedOver is set if the next node was asked because this one was slow.
	passedOver bool

	// These may be read once it has been delivered.
	value T
	err   error
	took  time.Duration
}

// asker makes one attempt. It calls advance each time that a good piece of the answer has come.
type asker[T any] func(ctx context.Context, node string, advance func()) (T, error)

// contest is one call's attempts.
type contest[T any] struct {
	nodes   *rota
	timeout time.Duration
	ask     asker[T]
	running []*attempt[T]
	ended   chan *attempt[T]
}

// race asks the nodes in turn, moving on when one fails or is slow. A slow node
// is not abandoned: the first answer from any of them wins. On success the
// caller must call release, which ends the winner's context.
func race[T any](ctx context.Context, nodes *rota, timeout, firstPatience time.Duration, ask asker[T]) (value T, release func(), err error) {
	if ctx.Err() != nil {
		return value, nil, context.Cause(ctx)
	}
	order, patience := nodes.next(time.Now())
	c := contest[T]{nodes: nodes, timeout: timeout, ask: ask, ended: make(chan *attempt[T], len(order))}
	defer c.leave(ctx)
	timer := time.NewTimer(patience)
	defer timer.Stop()
	var failures failures
	var latest *attempt[T]
	// Once a node has refused, silent ones are not worth the whole timeout.
	asked, overdue, arriving := 0, false, false
	for len(failures.causes) < len(order) && (!overdue || failures.refusal == nil) {
		if arriving {
			timer.Reset(patience)
		} else if asked < len(order) {
			latest = c.start(ctx, order[asked])
			switch asked++; asked {
			case len(order):
				timer.Reset(patience + refusalTime)
			case 1:
				timer.Reset(max(patience, firstPatience))
			default:
				timer.Reset(patience)
			}
		}
		select {
		case a := <-c.ended:
			c.finish(a)
			if a.err == nil {
				nodes.answered(order[0], a.node, a.took, time.Now())
				stop := context.AfterFunc(ctx, func() { a.cancel(context.Cause(ctx)) })
				return a.value, func() { stop(); a.cancel(nil) }, nil
			}
			a.cancel(nil)
			arriving = false
			if failures.add(a.node, a.err) || isBusy(a.err) && !nodes.mayRetry(time.Now()) {
				nodes.answered(order[0], a.node, a.took, time.Now())
				return value, nil, a.err
			}
		case <-timer.C:
			// Another copy of a long answer would only share the link with this one.
			arriving = c.advancedWithin(patience)
			overdue = asked == len(order) && !arriving
			latest.passedOver = asked < len(order) && !arriving
		case <-ctx.Done():
			return value, nil, context.Cause(ctx)
		}
	}
	if isBusy(failures.refusal) {
		nodes.retriedInVain(time.Now())
	}
	return value, nil, failures.err()
}

func (c *contest[T]) start(ctx context.Context, node string) *attempt[T] {
	ctx, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	a := &attempt[T]{node: node, cancel: cancel}
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { a.sent.Store(true) }})
	c.running = append(c.running, a)
	go func() {
		began := time.Now()
		limit := time.AfterFunc(c.timeout, func() { cancel(fmt.Errorf("no answer in %v", c.timeout)) })
		a.value, a.err = c.ask(ctx, node, func() {
			a.advanced.Store(new(time.Now()))
			limit.Reset(c.timeout)
		})
		limit.Stop()
		a.took = time.Since(began)
		c.ended <- a
	}()
	return a
}

func (c *contest[T]) advancedWithin(span time.Duration) bool {
	return slices.ContainsFunc(c.running, func(a *attempt[T]) bool {
		at := a.advanced.Load()
		return at != nil && time.Since(*at) < span
	})
}

func (c *contest[T]) finish(a *attempt[T]) {
	c.running = slices.DeleteFunc(c.running, func(other *attempt[T]) bool { return other == a })
	if a.passedOver && a.err == nil {
		c.nodes.retriedInVain(time.Now())
	}
}

// leave lets the requests that have been sent run to their answers, unless those are long or the caller has called them off.
// To cancel one closes its connection, and a busy node is made busier by the handshake for the next.
func (c *contest[T]) leave(ctx context.Context) {
	if len(c.running) == 0 {
		return
	}
	left := slices.Clone(c.running)
	for _, a := range left {
		if !a.sent.Load() || a.advanced.Load() != nil || errors.Is(ctx.Err(), context.Canceled) {
			a.cancel(nil)
		}
	}
	limit := time.AfterFunc(defaultTimeout, func() {
		for _, a := range left {
			a.cancel(nil)
		}
	})
	go func() {
		defer limit.Stop()
		for range left {
			a := <-c.ended
			c.finish(a)
			a.cancel(nil)
		}
	}()
}

// failures collects why nodes gave no answer.
type failures struct {
	causes []string
	// refusal is the last that was about its node alone.
	refusal error
}

// add reports whether err is the cluster's answer, which no other node would change.
func (f *failures) add(node string, err error) bool {
	if refused, ok := errors.AsType[*api.Error](err); ok {
		if refused.Code != api.NoQuorum && !refused.ThisNode {
			return true
		}
		f.refusal = err
	}
	f.causes = append(f.causes, node+": "+err.Error())
	return false
}

// isBusy reports whether a node has refused for its own load.
func isBusy(err error) bool {
	refused, ok := errors.AsType[*api.Error](err)
	return ok && refused.ThisNode
}

func (f *failures) err() error {
	if f.refusal != nil {
		return f.refusal
	}
	slices.Sort(f.causes)
	return fmt.Errorf("%w (%s)", ErrUnreachable, strings.Join(f.causes, "; "))
}

// ErrUnreachable means that no node answered at all.
var ErrUnreachable = errors.New("no node answered")

// Backoff is how long to wait after err, the given failure in a row, counting
// from 1. It is never less than the cluster asked for, and has jitter so that
// a fleet does not come back in step.
func Backoff(err error, failure int) time.Duration {
	wait := 50 * time.Millisecond << min(failure, 4)
	if refused, ok := errors.AsType[*api.Error](err); ok && refused.RetryAfterMs > 0 {
		wait = min(refused.RetryAfter(), time.Minute)
	}
	return wait + rand.N(wait/4)
}
