// Package rounds lets a server read some of its connections all together, on a beat.
//
// Waking an idle process costs several times what a small request does, and Go's own
// poller wakes it for each. Requests that will wait for a group commit anyway lose
// nothing by waiting in the kernel. journal/waking-up.md has the figures.
package rounds

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"
)

// Every is the time between two beats.
const Every = 10 * time.Millisecond

// Until returns the time to the next moment that lies phase after a beat. Beats follow the
// wall clock, so machines whose clocks agree work in step. Others lose half a beat.
func Until(phase time.Duration) time.Duration {
	return Every - time.Duration(time.Now().Add(-phase).UnixNano())%Every
}

// Listener wraps a listener of TCP connections for Serve. TLS goes on top.
type Listener struct{ net.Listener }

// Accept returns a connection that acts as any other until it is enrolled.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, ok := accepted.(*net.TCPConn); ok {
		c := &conn{Conn: tcp}
		c.via.Store(new(socket(tcp)))
		return c, nil
	}
	return accepted, err
}

// Serve is server.Serve for a listener whose connections may be enrolled.
func Serve(server *http.Server, l net.Listener) error {
	track, mark := server.ConnState, server.ConnContext
	server.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if mark != nil {
			ctx = mark(ctx, c)
		}
		return context.WithValue(ctx, connKey{}, unwrap(c))
	}
	server.ConnState = func(c net.Conn, state http.ConnState) {
		// Between two requests, nothing reads or writes.
		if own := unwrap(c); own != nil && state == http.StateIdle && own.wanted.Load() {
			own.move()
		}
		if track != nil {
			track(c, state)
		}
	}
	return server.Serve(l)
}

// Enrol has the later requests on this one's connection wait for a beat, while there are others to share it with.
func Enrol(r *http.Request) {
	if c, _ := r.Context().Value(connKey{}).(*conn); c != nil && r.ProtoMajor == 1 {
		c.wanted.Store(true)
	}
}

type connKey struct{}

func unwrap(c net.Conn) *conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	own, _ := c.(*conn)
	return own
}

// socket is the part of a connection that changes hands.
type socket interface {
	Read([]byte) (int, error)
	Write([]byte) (int, error)
	Close() error
	CloseWrite() error
	SetReadDeadline(time.Time) error
	SetWriteDeadline(time.Time) error
}

type conn struct {
	net.Conn // for its addresses, once it has moved
	via      atomic.Pointer[socket]
	wanted   atomic.Bool
	closed   atomic.Bool
}

func (c *conn) socket() socket { return *c.via.Load() }

// move leaves the connection as it is if the system has no descriptor to spare.
func (c *conn) move() {
	tcp, unmoved := c.socket().(*net.TCPConn)
	if !unmoved {
		return
	}
	polled, err := adopt(tcp)
	if err != nil {
		return
	}
	c.via.Store(&polled)
	tcp.Close()
	if c.closed.Load() {
		polled.Close()
	}
}

func (c *conn) Read(p []byte) (int, error)         { return c.socket().Read(p) }
func (c *conn) Write(p []byte) (int, error)        { return c.socket().Write(p) }
func (c *conn) CloseWrite() error                  { return c.socket().CloseWrite() }
func (c *conn) SetReadDeadline(t time.Time) error  { return c.socket().SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(t time.Time) error { return c.socket().SetWriteDeadline(t) }

func (c *conn) SetDeadline(t time.Time) error {
	if err := c.SetReadDeadline(t); err != nil {
		return err
	}
	return c.SetWriteDeadline(t)
}

// SyscallConn fails once the connection has moved.
func (c *conn) SyscallConn() (syscall.RawConn, error) {
	if tcp, unmoved := c.socket().(*net.TCPConn); unmoved {
		return tcp.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *conn) Close() error {
	c.closed.Store(true)
	return c.socket().Close()
}
