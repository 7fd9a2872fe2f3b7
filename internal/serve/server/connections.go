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
	"time"

	"hopscope/internal/client"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/tier/host"
)

const (
	maxConnections = 65_536
	// spareFiles are left for the ledger, which stops if it cannot open a file.
	spareFiles  = 256
	dialTimeout = 3 * time.Second
)

// uninterrupted are the paths of other nodes' streams, and of orders that take long.
var uninterrupted = []string{ledger.PathPrefix, host.PathPrefix, api.PathNodes, api.PathShards, api.PathDrain, api.PathRecover}

// connections bounds the open connections, those to other nodes too. At the limit it closes the one
// that has waited longest for a request, or the oldest request if those are more. So neither silent
// clients nor ones that watch, or stall, can shut out the rest.
type connections struct {
	limit int

	mu sync.Mutex
	// open holds each connection's place in idle or in busy, or nil if it may not be closed.
	open       map[net.Conn]*list.Element
	idle, busy list.List
	// dialed counts the connections to other nodes, which pile up when those are slow.
	dialed int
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
	c.note(conn, state)
	if state == http.StateNew {
		c.makeRoom()
	}
}

func (c *connections) note(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	_, known := c.open[conn]
	if !known && state != http.StateNew {
		// It has made way, and its request has yet to notice.
		return
	}
	c.delist(conn)
	switch state {
	case http.StateNew, http.StateIdle:
		c.open[conn] = c.idle.PushBack(conn)
	case http.StateActive:
		c.open[conn] = c.busy.PushBack(conn)
	default:
		delete(c.open, conn)
	}
}

// makeRoom closes a client's connection if one too many are open.
func (c *connections) makeRoom() {
	evicted := c.evict()
	// Closing the TLS layer would wait to say goodbye.
	if secure, ok := evicted.(*tls.Conn); ok {
		evicted = secure.NetConn()
	}
	if evicted != nil {
		evicted.Close()
	}
}

func (c *connections) evict() net.Conn {
	c.mu.Lock()
	defer c.mu.Unlock()
	crowd := &c.idle
	if c.busy.Len() >= c.idle.Len() {
		crowd = &c.busy
	}
	if len(c.open)+c.dialed <= c.limit || crowd.Len() == 0 {
		return nil
	}
	evicted := crowd.Remove(crowd.Front()).(net.Conn)
	delete(c.open, evicted)
	return evicted
}

// dial connects to another node, in the place of a client if need be.
func (c *connections) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	c.countDialed(1)
	release := sync.OnceFunc(func() { c.countDialed(-1) })
	c.makeRoom()
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, addr)
	if err != nil {
		release()
		return nil, err
	}
	return client.Counted(conn, release), nil
}

func (c *connections) countDialed(change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dialed += change
}
