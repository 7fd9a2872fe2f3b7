package client

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// sockets keeps a process's clients within its file limit. When thousands of them
// try every node at once, they would otherwise leave no descriptor for their spools.
type sockets struct {
	open atomic.Int64
	// From scarce on, a client gives back its idle connections before it dials.
	scarce, most int64
}

var processSockets = sync.OnceValue(func() *sockets {
	files := syscall.Rlimit{Cur: 1 << 20}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) // If it fails, the guess stands.
	limit := int64(min(files.Cur, 1<<20))
	return &sockets{scarce: limit / 2, most: limit * 2 / 3}
})

var errNoSockets = errors.New("this process has too many connections for its file limit")

func (s *sockets) dial(ctx context.Context, network, addr string, closeIdle func()) (net.Conn, error) {
	if s.open.Load() >= s.scarce {
		closeIdle()
	}
	release := sync.OnceFunc(func() { s.open.Add(-1) })
	if s.open.Add(1) > s.most {
		release()
		return nil, errNoSockets
	}
	conn, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, addr)
	if err != nil {
		release()
		return nil, err
	}
	return Counted(conn, release), nil
}

// Counted returns a connection that calls release each time that it is closed.
func Counted(conn net.Conn, release func()) net.Conn { return &countedConn{conn, release} }

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	defer c.release()
	return c.Conn.Close()
}
