package server

import (
	"container/list"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"

	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/tier/host"
)

const (
	maxConnections = 65_536
	// spareFiles are left for the ledger, which stops if it cannot open a file.
	spareFiles = 256
)

// uninterrupted are the paths of other nodes' streams, and of orders that take long.
var uninterrupted = []string{ledger.PathPrefix, host.PathPrefix, api.PathNodes, api.PathShards, api.PathDrain, api.PathRecover}

// connections bounds the open connections. At the limit it closes the one that has waited
// longest for a request, or the oldest request if those are more. So neither silent
// clients nor ones that watch, or stall, can shut out the rest.
type connections struct {
	limit int

	mu sync.Mutex
	// open holds each connection's place in idle or in busy, or nil if it may not be closed.
	open       map[net.Conn]*list.Element
	idle, busy list.List
}

func newConnections() *connections {
	c := &connections{limit: maxConnections, open: map[net.Conn]*list.Element{}}
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) == nil && files.Cur < maxConnections+spareFiles {
		c.limit = max(int(files.Cur)-spareFiles, int(files.Cur)/2)
	}
	return c
}

type connKey struct{}

func connOf(r *http.Request) net.Conn { return r.Context().Value(connKey{}).(net.Conn) }

// bound applies the limit to a server that has its handler.
func (c *connections) bound(web *http.Server) {
	serve := web.Handler
	web.ConnState = c.track
	web.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return withLastAck(context.WithValue(ctx, connKey{}, conn))
	}
	web.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if slices.ContainsFunc(uninterrupted, func(path string) bool { return strings.HasPrefix(r.URL.Path, path) }) {
			c.spare(connOf(r))
		}
		serve.ServeHTTP(w, r)
	})
}

// spare keeps a connection open until its request has ended.
func (c *connections) spare(conn net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.delist(conn)
}

func (c *connections) delist(conn net.Conn) {
	if place := c.open[conn]; place != nil {
		// A list ignores a place that is in another.
		c.idle.Remove(place)
		c.busy.Remove(place)
		c.open[conn] = nil
	}
}

func (c *connections) track(conn net.Conn, state http.ConnState) {
	evicted := c.note(conn, state)
	// Closing the TLS layer would wait to say goodbye.
	if secure, ok := evicted.(*tls.Conn); ok {
		evicted = secure.NetConn()
	}
	if evicted != nil {
		evicted.Close()
	}
}

func (c *connections) note(conn net.Conn, state http.ConnState) (evicted net.Conn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.delist(conn)
	switch state {
	case http.StateNew, http.StateIdle:
		c.open[conn] = c.idle.PushBack(conn)
	case http.StateActive:
		c.open[conn] = c.busy.PushBack(conn)
	default:
		delete(c.open, conn)
	}
	if state == http.StateNew && len(c.open) > c.limit {
		crowd := &c.idle
		if c.busy.Len() >= c.idle.Len() {
			crowd = &c.busy
		}
		evicted = crowd.Remove(crowd.Front()).(net.Conn)
		delete(c.open, evicted)
	}
	return evicted
}
