package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"sync"
	"syscall"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/replica"
)

const (
	maxQueuedBytes = 96 << 20
	// A backlog is encoded a piece at a time: all at once, it can take longer than the peer waits.
	pieceBytes  = 1 << 20
	redialAfter = 40 * time.Millisecond
	// A stream that nothing has been sent on for this long is to a former member.
	idleLimit = 30 * time.Second
)

// stream is the sending side of one route.
type stream struct {
	transport *Transport
	route
	wake wait.Signal

	mu    sync.Mutex
	queue []replica.Envelope
	bytes int
}

func (s *stream) push(env replica.Envelope) {
	size := 512
	for _, e := range env.Raft.GetEntries() {
		size += len(e.GetData())
	}
	s.mu.Lock()
	if n := len(s.queue); n > 0 && repeats(env, s.queue[n-1]) {
		s.queue[n-1] = env
	} else if s.bytes < maxQueuedBytes {
		s.queue, s.bytes = append(s.queue, env), s.bytes+size
	}
	s.mu.Unlock()
	s.wake.Raise()
}

// repeats spots Raft's probes, which it sends again after every heartbeat. On a
// slow link they would otherwise pile up faster than they leave.
func repeats(env, queued replica.Envelope) bool {
	a, b := env.Raft, queued.Raft
	return a.GetType() == pb.MsgApp && b.GetType() == pb.MsgApp &&
		a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && len(a.GetEntries()) == len(b.GetEntries())
}

func (s *stream) take() []replica.Envelope {
	s.mu.Lock()
	defer s.mu.Unlock()
	queue := s.queue
	s.queue, s.bytes = nil, 0
	return queue
}

// run connects whenever there is something to send.
func (s *stream) run() {
	t := s.transport
	var complained time.Time
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-s.wake:
		}
		began := time.Now()
		err := t.post(s.addr, streamPath, quietLimit, s.newBody())
		if err == nil || t.ctx.Err() != nil {
			continue
		}
		s.take()
		t.Node.Unreachable(s.addr, errors.Is(err, syscall.ECONNREFUSED))
		// One failure after a good run is a restart; only a lasting one is news.
		if lasted := time.Since(began); lasted > 2*quietLimit {
			complained = time.Time{}
			s.wake.Raise() // Learn at once whether the process is gone.
		} else if !s.bulk && time.Since(complained) > time.Minute {
			complained = time.Now()
			t.Logger.Info("cannot reach a peer", "peer", s.addr, "error", err)
		}
		wait.Sleep(t.ctx, redialAfter)
	}
}

// streamBody is one request's view of the queue. The HTTP client reads it on its
// own goroutine, which saves a hand-off for each message.
type streamBody struct {
	stream *stream
	closed <-chan struct{}
	close  func()
	used   time.Time
	quiet  *time.Timer
	taken  []replica.Envelope // not yet encoded
	buf    bytes.Buffer
}

func (s *stream) newBody() *streamBody {
	ctx, cancel := context.WithCancel(s.transport.ctx)
	return &streamBody{stream: s, closed: ctx.Done(), close: cancel, quiet: time.NewTimer(keepAliveEvery)}
}

func (b *streamBody) Close() error {
	b.close()
	return nil
}

// fill waits until there is something to send, if only a keep-alive.
func (b *streamBody) fill() error {
	if b.used.IsZero() {
		b.used = time.Now() // run has taken the signal for what is queued.
	} else if len(b.taken) == 0 {
		b.quiet.Reset(keepAliveEvery)
		select {
		case <-b.closed:
			return io.ErrClosedPipe
		case <-b.stream.wake:
		case <-b.quiet.C:
		}
	}
	if b.buf.Cap() > keepBuffer {
		b.buf = bytes.Buffer{}
	}
	if len(b.taken) == 0 {
		b.taken = b.stream.take()
	}
	for len(b.taken) > 0 && b.buf.Len() < pieceBytes {
		frame, err := appendFrame(b.buf.AvailableBuffer(), b.taken[0])
		if err != nil {
			return err
		}
		b.buf.Write(frame)
		b.taken[0] = replica.Envelope{} // Lets its entries go.
		b.taken, b.used = b.taken[1:], time.Now()
	}
	if time.Since(b.used) > idleLimit {
		return io.EOF
	} else if b.buf.Len() == 0 {
		b.buf.Write(keepAlive)
	}
	return nil
}

func (b *streamBody) Read(p []byte) (int, error) {
	if b.buf.Len() == 0 {
		if err := b.fill(); err != nil {
			return 0, err
		}
	}
	return b.buf.Read(p)
}

// WriteTo sends each piece as one chunk, where Read would cut it into many.
func (b *streamBody) WriteTo(w io.Writer) (total int64, err error) {
	for err == nil {
		var n int64
		n, err = b.buf.WriteTo(w)
		if total += n; err == nil {
			err = b.fill()
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return total, err
}
