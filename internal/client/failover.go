package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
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

type outcome[T any] struct {
	index int
	value T
	err   error
	took  time.Duration
}

// race asks the nodes in turn, moving on when one fails or is slow. A slow node
// is not abandoned: the first answer from any of them wins. On success the
// caller must call release, which ends the winner's context.
func race[T any](ctx context.Context, nodes *rota, timeout, firstPatience time.Duration, ask func(context.Context, string) (T, error)) (value T, release func(), err error) {
	order, patience := nodes.next(time.Now())
	outcomes := make(chan outcome[T], len(order))
	var cancels []context.CancelCauseFunc
	winner, ended := -1, make([]bool, len(order))
	defer func() {
		for i, cancel := range cancels {
			switch {
			case i == winner:
			case ended[i]:
				cancel(nil)
			default:
				// Cancelling closes the connection, and a busy node is made busier by the handshake for the next.
				time.AfterFunc(refusalTime, func() { cancel(nil) })
			}
		}
	}()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	var failures failures
	// Once a node has said that there is no quorum, silent ones are not worth the whole timeout.
	overdue := false
	for len(failures.causes) < len(order) && (!overdue || failures.noQuorum == nil) {
		if index := len(cancels); index < len(order) {
			attemptCtx, cancel := context.WithCancelCause(ctx)
			cancels = append(cancels, cancel)
			switch len(cancels) {
			case len(order):
				timer.Reset(patience + refusalTime)
			case 1:
				timer.Reset(max(patience, firstPatience))
			default:
				timer.Reset(patience)
			}
			go func() {
				began := time.Now()
				limit := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no answer in %v", timeout)) })
				value, err := ask(attemptCtx, order[index])
				limit.Stop()
				outcomes <- outcome[T]{index, value, err, time.Since(began)}
			}()
		}
		select {
		case o := <-outcomes:
			if ended[o.index] = true; o.err == nil {
				winner = o.index
				nodes.answered(order[0], order[winner], o.took, time.Now())
				return o.value, func() { cancels[winner](nil) }, nil
			}
			if failures.add(order[o.index], o.err) {
				nodes.answered(order[0], order[o.index], o.took, time.Now())
				return value, nil, o.err
			}
		case <-timer.C:
			overdue = len(cancels) == len(order)
		case <-ctx.Done():
			return value, nil, context.Cause(ctx)
		}
	}
	return value, nil, failures.err()
}

// failures collects why nodes gave no answer.
type failures struct {
	causes   []string
	noQuorum error
}

// add reports whether err is the cluster's answer, which no other node would change.
func (f *failures) add(node string, err error) bool {
	if refused, ok := errors.AsType[*api.Error](err); ok {
		if refused.Code != api.NoQuorum {
			return true
		}
		f.noQuorum = err
	}
	f.causes = append(f.causes, node+": "+err.Error())
	return false
}

func (f *failures) err() error {
	if f.noQuorum != nil {
		return f.noQuorum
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
