// Package transport carries the log's messages between nodes, as long-lived
// HTTP requests on each node's one port.
//
// Each peer gets two streams, so that a large append never delays a heartbeat.
// The receiver acknowledges progress in the response body, and either side drops
// a stream that goes quiet: TCP alone takes minutes to notice a black hole.
package transport

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/replica"
)

// PathPrefix is where Handler must be mounted. It carries the protocol's version.
const PathPrefix = "/v1/peer/"

const (
	streamPath     = PathPrefix + "stream"
	checkpointPath = PathPrefix + "checkpoint"
	storedPath     = PathPrefix + "stored"

	keepAliveEvery = 400 * time.Millisecond
	ackEvery       = 200 * time.Millisecond
	quietLimit     = 2500 * time.Millisecond
	// A checkpoint's receiver may be waiting for its disk.
	checkpointQuietLimit = 30 * time.Second
	keepBuffer           = 8 << 20
)

// Node is the local end. Its methods are called from many goroutines.
type Node interface {
	Deliver(replica.Envelope)
	Unreachable(addr string, refused bool)
	CopyCheckpoint(index uint64, w io.Writer) error
	CheckpointSent(addr string, ok bool)
	ReceiveCheckpoint(env replica.Envelope, file io.Reader) error
	CopyItem(ctx context.Context, item Item, w io.Writer) error
}

// Config configures a transport.
type Config struct {
	Addr         string
	RoundTripper http.RoundTripper
	TLS          bool
	Node         Node
	Logger       *slog.Logger
}

// Transport is one node's connections.
type Transport struct {
	Config
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup

	mu      sync.Mutex
	streams map[route]*stream
	sending map[string]bool // peers with a checkpoint on its way
}

type route struct {
	addr string
	bulk bool
}

// New returns a transport, which connects to a peer when it first has something to send.
func New(cfg Config) *Transport {
	t := &Transport{Config: cfg, streams: map[route]*stream{}, sending: map[string]bool{}}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	return t
}

// Close ends every stream, in both directions. Send must not be called after it.
func (t *Transport) Close() {
	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	t.group.Wait()
}

// Send never blocks. It drops what a slow peer has no room for.
func (t *Transport) Send(env replica.Envelope) {
	t.mu.Lock()
	defer t.mu.Unlock()
	kind := env.Raft.GetType()
	if kind == pb.MsgSnap {
		if !t.sending[env.To] {
			t.sending[env.To] = true
			t.group.Go(func() { t.sendCheckpoint(env) })
		}
		return
	}
	r := route{env.To, kind == pb.MsgApp || kind == pb.MsgProp}
	s := t.streams[r]
	if s == nil {
		s = &stream{transport: t, route: r, wake: wait.NewSignal()}
		t.streams[r] = s
		t.group.Go(s.run)
	}
	s.push(env)
}

func (t *Transport) sendCheckpoint(env replica.Envelope) {
	index := env.Raft.GetSnapshot().GetMetadata().GetIndex()
	body, pipe := io.Pipe()
	t.group.Go(func() {
		frame, err := appendFrame(nil, env)
		if err == nil {
			_, err = pipe.Write(frame)
		}
		if err == nil {
			err = t.Node.CopyCheckpoint(index, pipe)
		}
		pipe.CloseWithError(err)
	})
	err := t.post(env.To, checkpointPath, checkpointQuietLimit, body)
	if err != nil && t.ctx.Err() == nil {
		t.Logger.Warn("could not send a checkpoint", "peer", env.To, "index", index, "error", err)
		wait.Sleep(t.ctx, time.Second)
	}
	t.mu.Lock()
	delete(t.sending, env.To)
	t.mu.Unlock()
	t.Node.CheckpointSent(env.To, err == nil)
}

// post streams body, and closes it. It fails if the receiver goes quiet, or ends without replyDone.
func (t *Transport) post(addr, path string, limit time.Duration, body io.ReadCloser) error {
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { body.Close() })
	watchdog := time.AfterFunc(limit, func() { cancel(fmt.Errorf("no answer for %v", limit)) })
	defer watchdog.Stop()

	req, err := http.NewRequestWithContext(ctx, http.MethodPost, t.url(addr, path, url.Values{"to": {addr}}), body)
	if err != nil {
		return err
	}
	// Otherwise a server that refuses the request first waits for its endless body.
	req.Close = true
	resp, err := t.RoundTripper.RoundTrip(req)
	if err == nil {
		defer resp.Body.Close()
		err = readReplies(resp, func() {
			watchdog.Reset(limit)
			if err := t.recheck(resp); err != nil {
				cancel(err)
			}
		})
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// recheck repeats the handshake's check of a peer, which may have been revoked since.
func (t *Transport) recheck(resp *http.Response) error {
	client, _ := t.RoundTripper.(*http.Transport)
	if resp.TLS == nil || client == nil || client.TLSClientConfig == nil || client.TLSClientConfig.VerifyConnection == nil {
		return nil
	}
	return client.TLSClientConfig.VerifyConnection(*resp.TLS)
}

func (t *Transport) url(addr, path string, query url.Values) string {
	target := url.URL{Scheme: "http", Host: addr, Path: path, RawQuery: query.Encode()}
	if t.TLS {
		target.Scheme = "https"
	}
	return target.String()
}

// The response body is any number of replyAlive, then replyDone, or replyFailed and a reason.
const (
	replyAlive  = '.'
	replyDone   = '+'
	replyFailed = '-'
)

func readReplies(resp *http.Response, alive func()) error {
	reply := []byte{replyAlive}
	for resp.StatusCode == http.StatusOK && reply[0] == replyAlive {
		alive()
		if _, err := io.ReadFull(resp.Body, reply); err != nil {
			return err
		}
	}
	if reply[0] == replyDone {
		return nil
	}
	return refusal(resp)
}
