package scavenger

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"os"
	"syscall"
	"time"

	"hopscope/internal/base/wait"
)

// leastWrite spares the connection many small records.
const leastWrite = 8 << 10

// stallAfter ends a transfer that does not move. However slowly one moves, it goes on.
const stallAfter = 30 * time.Second

// Send writes a response's body, which leaves by conn. Where the kernel tells nothing of conn, it does not give way.
func Send(ctx context.Context, w http.ResponseWriter, conn net.Conn, body []byte) error {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, _ := conn.(syscall.Conn)
	var window window
	control := http.NewResponseController(w)
	for moved := time.Now(); len(body) > 0; {
		size := min(int64(len(body)), 1<<20)
		if s, known := read(socket); known {
			room := window.room(s, time.Now())
			if room < min(size, leastWrite) {
				if !wait.Sleep(ctx, max(s.rtt/32, time.Millisecond/4)) || time.Since(moved) > stallAfter {
					return cmp.Or(ctx.Err(), os.ErrDeadlineExceeded)
				}
				continue
			}
			size = min(size, room)
		}
		moved = time.Now()
		if err := control.SetWriteDeadline(moved.Add(stallAfter)); err != nil {
			return err
		}
		if _, err := w.Write(body[:size]); err != nil {
			return err
		}
		if err := control.Flush(); err != nil {
			return err
		}
		body = body[size:]
	}
	return nil
}
