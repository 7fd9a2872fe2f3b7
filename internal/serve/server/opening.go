package server

import (
	"context"
	"log/slog"
	"net/http"
	"time"

	"hopscope/internal/model/api"
)

// Reading a large data directory takes seconds. The port is served all the while,
// since a node that cannot answer a read must still refuse it in time.

var errOpening = api.Errorf(api.NoQuorum, api.StillOpening)

// arrivalKey marks the context of a request that had to wait for the node to open.
type arrivalKey struct{}

func (n *Node) newWebServer() *http.Server {
	return &http.Server{
		Handler:     http.HandlerFunc(n.serveOnceOpen),
		ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, IdleTimeout: 2 * time.Minute,
		MaxHeaderBytes: smallBody,
		// It would otherwise log every stranger's failed handshake.
		ErrorLog: slog.NewLogLogger(n.log.Handler(), slog.LevelDebug),
	}
}

func (n *Node) serveOnceOpen(w http.ResponseWriter, r *http.Request) {
	select {
	case <-n.running:
		n.mux.ServeHTTP(w, r)
		return
	default:
	}
	if r.URL.Path == pathHealth {
		writeHealthy(w)
		return
	}
	arrived := context.WithValue(r.Context(), arrivalKey{}, time.Now())
	select {
	case <-n.running:
		n.mux.ServeHTTP(w, r.WithContext(arrived))
	case <-time.After(herdTimeout):
		// A peer's stream has no end for the server to wait for.
		w.Header().Set("Connection", "close")
		n.refuse(w, r, errOpening)
	}
}

// With herd reads waiting, as when a fleet returns to a node that has just started, each
// has spent much of its 2 s on a handshake. So further ones wait only for herdTimeout.
// So do all while the data is opened: a call that began just before the start has spent 1 s on a lost SYN.
const (
	herd        = 256
	herdTimeout = 400 * time.Millisecond
)

// A node that hears no majority has no election to outlast. It refuses after cutOffTimeout,
// so that a call which lost a second in connecting is still answered within 2 s.
const cutOffTimeout = 750 * time.Millisecond

func (n *Node) hearsMajority() bool {
	voters, heard := 0, 0
	for _, m := range n.ledger.Status().Members {
		if m.Voter {
			if voters++; m.Reachable {
				heard++
			}
		}
	}
	return 2*heard > voters
}

// awaitQuorum bounds a read's wait, counting any time that it has waited for the node to open.
func (n *Node) awaitQuorum(ctx context.Context) (_ context.Context, done func()) {
	arrival, waited := ctx.Value(arrivalKey{}).(time.Time)
	if !waited {
		arrival = time.Now()
	}
	timeout := quorumTimeout
	if n.reading.Add(1) > herd && !n.clocks.caughtUp.Load() {
		timeout = herdTimeout
	}
	ctx, cancel := context.WithDeadline(ctx, arrival.Add(timeout))
	early := time.AfterFunc(cutOffTimeout, func() {
		if ctx.Err() == nil && !n.hearsMajority() {
			cancel()
		}
	})
	return ctx, func() {
		early.Stop()
		cancel()
		n.reading.Add(-1)
	}
}
