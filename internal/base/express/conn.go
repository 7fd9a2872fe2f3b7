package express

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"slices"
)

// conn is a connection that passes between net/http and a lane, with what the last reader had read ahead.
type conn struct {
	net.Conn
	ctx    context.Context
	unread []byte
}

// secureConn tells net/http of the handshake.
type secureConn struct{ *conn }

func (c secureConn) ConnectionState() tls.ConnectionState {
	return c.Conn.(*tls.Conn).ConnectionState()
}

// asReturned is nil for a connection that has never been in a lane.
func asReturned(c net.Conn) *conn {
	if secure, is := c.(secureConn); is {
		return secure.conn
	}
	plain, _ := c.(*conn)
	return plain
}

func (c *conn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// NetConn returns the connection underneath, as a tls.Conn does.
func (c *conn) NetConn() net.Conn { return c.Conn }

// CloseWrite lets net/http get a refusal through to a client that is still sending.
func (c *conn) CloseWrite() error {
	if half, can := c.Conn.(interface{ CloseWrite() error }); can {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

func (c *conn) putBack(in *bufio.Reader) {
	ahead, _ := in.Peek(in.Buffered())
	c.unread = slices.Concat(ahead, c.unread)
}

// giveBack has the server accept the connection again.
func (c *conn) giveBack(server *http.Server) {
	l := &returning{addr: c.LocalAddr(), waiting: c}
	if _, secure := c.Conn.(*tls.Conn); secure {
		l.waiting = secureConn{c}
	}
	_ = server.Serve(l) // It ends at the second Accept, or before the first if the server is closed.
	if l.waiting != nil {
		c.Close()
	}
}

// returning is a listener with one connection.
type returning struct {
	addr    net.Addr
	waiting net.Conn
}

func (l *returning) Accept() (net.Conn, error) {
	c := l.waiting
	if c == nil {
		return nil, net.ErrClosed
	}
	l.waiting = nil
	return c, nil
}

func (l *returning) Close() error   { return nil }
func (l *returning) Addr() net.Addr { return l.addr }
