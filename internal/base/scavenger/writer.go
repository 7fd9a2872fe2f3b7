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

// Send writes a response's whole body, as a Writer does.
func Send(ctx context.Context, w http.ResponseWriter, conn net.Conn, body []byte) error {
	_, err := NewWriter(ctx, w, conn).Write(body)
	return err
}

// Writer writes a response's body with the bandwidth that is left over.
type Writer struct {
	ctx    context.Context
	out    http.ResponseWriter
	socket syscall.Conn
	window window
}

// NewWriter is for a response that leaves by conn. Where the kernel tells nothing of conn, it does not give way.
func NewWriter(ctx context.Context, w http.ResponseWriter, conn net.Conn) *Writer {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	socket, _ := conn.(syscall.Conn)
	return &Writer{ctx: ctx, out: w, socket: socket}
}

func (w *Writer) Write(body []byte) (sent int, _ error) {
	control := http.NewResponseController(w.out)
	for sent < len(body) {
		size, err := w.awaitRoom(min(int64(len(body)-sent), 1<<20))
		if err != nil {
			return sent, err
		}
		if err := control.SetWriteDeadline(time.Now().Add(stallAfter)); err != nil {
			return sent, err
		}
		if _, err := w.out.Write(body[sent:][:size]); err != nil {
			return sent, err
		}
		if err := control.Flush(); err != nil {
			return sent, err
		}
		sent += int(size)
	}
	return sent, nil
}

// awaitRoom returns how many of the wanted bytes may be written.
func (w *Writer) awaitRoom(wanted int64) (int64, error) {
	for began := time.Now(); ; {
		s, known := read(w.socket)
		if !known {
			return wanted, nil
		}
		room := w.window.room(s, time.Now())
		if room >= min(wanted, leastWrite) {
			return min(wanted, room), nil
		}
		if !wait.Sleep(w.ctx, max(s.rtt/32, time.Millisecond/4)) || time.Since(began) > stallAfter {
			return 0, cmp.Or(w.ctx.Err(), os.ErrDeadlineExceeded)
		}
	}
}
