package server

import (
	"cmp"
	"context"
	"net/http"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

// A sender that gives no lower bound for its request's time still has one: over HTTP/1, it sent the
// request after it had the last answer on that connection. That tells a slow clock from a delay.
type lastAckKey struct{}

// looseBound is about the time between two batches. A clock that seems less slow is dated better by its quickest requests.
const looseBound = 2 * time.Second

func withLastAck(connection context.Context) context.Context {
	return context.WithValue(connection, lastAckKey{}, new(clock.Time))
}

// boundByLastAck supplies the lower bound, given cluster time as of a request that has yet to be answered.
func boundByLastAck(r *http.Request, from *api.Sender, now clock.Time) {
	last, _ := r.Context().Value(lastAckKey{}).(*clock.Time)
	if last == nil || r.ProtoMajor != 1 {
		return
	}
	if from.NotBefore == 0 && from.Clock != 0 && now.Sub(from.Clock) > looseBound {
		from.NotBefore = cmp.Or(*last, api.NotYetHeard)
	}
	*last = now
}
