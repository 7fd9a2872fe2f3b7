// Package express serves one kind of small HTTP/1.1 request for a fraction of what net/http spends on it.
//
// For each request net/http starts a goroutine to notice a hang-up, stops it again, and makes a context and several maps.
// A Lane takes over a connection that has made such a request, and gives the next ones to the same handler without all that.
//
// It knows one exact form. At the first request that departs from it, the connection goes back to net/http with
// that request unread. So the two cannot disagree on where a request ends. journal/cost-of-a-batch.md has the figures.
package express

import (
	"bufio"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"
)

// Form is the request that a Lane serves: a POST with a Content-Length.
type Form struct {
	Path    string
	MaxBody int64
	// Headers are the canonical names that it may have, besides Host and Content-Length. None may change how a request is read or answered.
	Headers []string
}

// Lane serves the connections that it has taken from a server.
//
// The handler must not keep the request, and its answer is sent whole once it returns. The request's context does not end when the client hangs up.
type Lane struct {
	server *http.Server
	form   Form
	line   []byte

	mu     sync.Mutex
	open   map[net.Conn]bool
	closed bool
}

// contextKey holds the context of a connection, which unlike a request's never ends.
type contextKey struct{}

// New must come before the server serves. The server needs its read, write and idle timeouts, ConnContext and ConnState.
func New(server *http.Server, form Form) *Lane {
	form.Headers = slices.Concat(framing, form.Headers)
	mark := server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if back := asReturned(c); back != nil {
			return mark(back.ctx, c)
		}
		ctx = mark(ctx, c)
		return context.WithValue(ctx, contextKey{}, ctx)
	}
	return &Lane{server: server, form: form, line: []byte("POST " + form.Path + " HTTP/1.1\r\n"), open: map[net.Conn]bool{}}
}

// Take is for a handler that has read the whole of a request, and written its whole answer with a Content-Length.
// If the request has the lane's form, Take serves the connection for as long as the next ones do.
func (l *Lane) Take(w http.ResponseWriter, r *http.Request) {
	if _, taken := w.(*exchange); taken || !l.fits(r) {
		return
	}
	control := http.NewResponseController(w)
	if control.Flush() != nil {
		return
	}
	hijacked, buffered, err := control.Hijack()
	if err != nil {
		return
	}
	c := asReturned(hijacked)
	if c == nil {
		c = &conn{Conn: hijacked, ctx: r.Context().Value(contextKey{}).(context.Context)}
	}
	c.putBack(buffered.Reader)
	if l.serve(c, r) {
		c.giveBack(l.server)
	}
}

func (l *Lane) fits(r *http.Request) bool {
	for name := range r.Header {
		if !slices.Contains(l.form.Headers, name) {
			return false
		}
	}
	return r.Proto == "HTTP/1.1" && r.Method == http.MethodPost && r.RequestURI == l.form.Path && r.ContentLength >= 0 && r.ContentLength <= l.form.MaxBody
}

// serve reports whether the connection is still open, with a request for net/http.
func (l *Lane) serve(c *conn, first *http.Request) (open bool) {
	defer func() { l.leave(c.Conn, open) }()
	if !l.enter(c.Conn) {
		return false
	}
	in := bufio.NewReader(c)
	x := newExchange(c.ctx, first, len(l.form.Headers))
	for {
		l.server.ConnState(c.Conn, http.StateIdle)
		// Deadlines fail only on a dead connection, which the next read finds.
		_ = c.SetReadDeadline(time.Now().Add(l.server.IdleTimeout))
		if _, err := in.Peek(1); err != nil {
			return false
		}
		l.server.ConnState(c.Conn, http.StateActive)
		now := time.Now()
		_ = c.SetReadDeadline(now.Add(l.server.ReadTimeout))
		_ = c.SetWriteDeadline(now.Add(l.server.WriteTimeout))
		if !l.readHead(in, x) {
			c.putBack(in)
			return true
		}
		l.server.Handler.ServeHTTP(x, x.request)
		if !x.finish(c.Conn, l.server.WriteTimeout) {
			return false
		}
	}
}

func (l *Lane) enter(c net.Conn) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.open[c] = true
	return !l.closed
}

func (l *Lane) leave(c net.Conn, open bool) {
	state := http.StateHijacked
	if !open {
		state = http.StateClosed
		c.Close()
	}
	l.server.ConnState(c, state)
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, c)
}

// Close closes the lane's connections, which the server's own Close does not know of.
func (l *Lane) Close() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.closed = true
	for c := range l.open {
		c.Close()
	}
}
