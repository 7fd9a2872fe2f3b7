package scavenger

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"syscall"
	"time"

	"hopscope/internal/base/wait"
)

// leastWrite spares the connection many small records.
const leastWrite = 8 << 10

// Send writes a response's body, which leaves by conn. Where the kernel tells nothing of conn, it does not give way.
func Send(ctx context.Context, w http.ResponseWriter, conn net.Conn, body []byte) error {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, _ := conn.(syscall.Conn)
	var window window
	for len(body) > 0 {
		size := int64(len(body))
		if s, known := read(socket); known {
			room := window.room(s, time.Now())
			if room < min(size, leastWrite) {
				if !wait.Sleep(ctx, max(s.baseRTT/32, time.Millisecond/4)) {
					return ctx.Err()
				}
				continue
			}
			size = min(size, room)
		}
		if _, err := w.Write(body[:size]); err != nil {
			return err
		}
		if err := http.NewResponseController(w).Flush(); err != nil {
			return err
		}
		body = body[size:]
	}
	return nil
}
