package transport

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Handler receives from other nodes. It must be wrapped in authentication.
func (t *Transport) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+streamPath, t.serve(quietLimit, t.receiveStream))
	mux.Handle("POST "+checkpointPath, t.serve(checkpointQuietLimit, t.receiveCheckpoint))
	mux.HandleFunc("GET "+storedPath, t.serveItem)
	return mux
}

func (t *Transport) serve(limit time.Duration, receive func(*decoder) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		control := http.NewResponseController(w)
		if err := control.EnableFullDuplex(); err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
			return
		}
		if to := r.URL.Query().Get("to"); to != t.Addr {
			http.Error(w, t.misdirected(to), http.StatusMisdirectedRequest)
			return
		}
		body := &ackingReader{ctx: t.ctx, body: r.Body, w: w, control: control, limit: limit}
		// With a small buffer, a large message is read straight into place.
		err := receive(&decoder{in: bufio.NewReader(body), to: t.Addr})
		if err == nil {
			_, _ = w.Write([]byte{replyDone})
		} else {
			fmt.Fprintf(w, "%c%v", replyFailed, err)
		}
		// The server would otherwise wait for the rest of the body.
		_ = control.SetReadDeadline(time.Now())
	}
}

// misdirected says what to do about a peer that calls this node by another address.
func (t *Transport) misdirected(to string) string {
	if !Dialable(t.Addr) {
		return fmt.Sprintf("it listens on %s, and has no address for other nodes; restart it with --advertise %s", t.Addr, to)
	}
	return fmt.Sprintf("this node is %q, not %q; every node must spell --peers alike", t.Addr, to)
}

// Dialable reports whether an address names a host, and not only a port.
func Dialable(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host != "" && !net.ParseIP(host).IsUnspecified()
}

func (t *Transport) receiveStream(d *decoder) error {
	for {
		env, err := d.next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if env.Raft.GetType() == pb.MsgSnap {
			return fmt.Errorf("%w: a checkpoint without its file", errFrame)
		}
		t.Node.Deliver(env)
	}
}

func (t *Transport) receiveCheckpoint(d *decoder) error {
	env, err := d.next()
	if err != nil {
		return err
	}
	if env.Raft.GetType() != pb.MsgSnap || env.Raft.GetSnapshot().GetMetadata() == nil {
		return fmt.Errorf("%w: not a checkpoint", errFrame)
	}
	if err := t.Node.ReceiveCheckpoint(env, d.in); err != nil {
		return err
	}
	t.Node.Deliver(env)
	return nil
}

// ackingReader tells the sender that its bytes are arriving, and gives up when they stop.
type ackingReader struct {
	ctx     context.Context
	body    io.Reader
	w       io.Writer
	control *http.ResponseController
	limit   time.Duration
	acked   time.Time
}

func (r *ackingReader) Read(p []byte) (int, error) {
	if r.ctx.Err() != nil {
		return 0, errors.New("the node is stopping")
	}
	if now := time.Now(); now.Sub(r.acked) >= ackEvery {
		r.acked = now
		err := errors.Join(r.control.SetReadDeadline(now.Add(r.limit)), r.control.SetWriteDeadline(now.Add(r.limit)))
		if _, writeErr := r.w.Write([]byte{replyAlive}); err != nil || writeErr != nil {
			return 0, errors.Join(err, writeErr)
		}
		if err := r.control.Flush(); err != nil {
			return 0, err
		}
	}
	return r.body.Read(p)
}
