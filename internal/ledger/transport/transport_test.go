package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/ledger/replica"
)

// recorder is a node that reports what happens to it.
type recorder struct {
	delivered   chan replica.Envelope
	unreachable chan bool
	sent        chan bool
	checkpoint  []byte
	refuse      error
}

func (r *recorder) Deliver(env replica.Envelope)     { r.delivered <- env }
func (r *recorder) CheckpointSent(_ string, ok bool) { r.sent <- ok }

func (r *recorder) Unreachable(_ string, refused bool) {
	select {
	case r.unreachable <- refused:
	default:
	}
}

func (r *recorder) CopyCheckpoint(_ uint64, w io.Writer) error {
	_, err := w.Write(r.checkpoint)
	return err
}

func (r *recorder) ReceiveCheckpoint(_ replica.Envelope, file io.Reader) (err error) {
	if r.refuse != nil {
		return r.refuse
	}
	r.checkpoint, err = io.ReadAll(file)
	return err
}

type pair struct {
	*Transport
	from, to *recorder
	addr     string
	// deaf makes the receiver take new requests and then neither read nor answer, as a paused process does.
	deaf atomic.Bool
}

func newPair(t *testing.T, secure bool) *pair {
	newRecorder := func() *recorder {
		return &recorder{delivered: make(chan replica.Envelope, 1000), unreachable: make(chan bool, 1), sent: make(chan bool, 1)}
	}
	p, server := &pair{from: newRecorder(), to: newRecorder()}, httptest.NewUnstartedServer(nil)
	p.addr = server.Listener.Addr().String()
	logger := slog.New(slog.DiscardHandler)
	receiver := New(Config{Addr: p.addr, Node: p.to, Logger: logger})
	server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if p.deaf.Load() {
			<-t.Context().Done()
			return
		}
		receiver.Handler().ServeHTTP(w, r)
	})
	if secure {
		server.StartTLS()
	} else {
		server.Start()
	}
	p.Transport = New(Config{Addr: "sender:1", RoundTripper: server.Client().Transport, TLS: secure, Node: p.from, Logger: logger})
	t.Cleanup(func() {
		p.Close()
		receiver.Close()
		server.Close()
	})
	return p
}

func (p *pair) message(kind pb.MessageType, index uint64, data []byte) replica.Envelope {
	m := &pb.Message{Type: kind.Enum(), Index: &index, Entries: []*pb.Entry{{Data: data}}}
	if kind == pb.MsgSnap {
		m.Snapshot = &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: &index}}
	}
	return replica.Envelope{From: "sender:1", To: p.addr, Cluster: 7, FromBoot: 8, ToBoot: 9, Raft: m}
}

func receive[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(30 * time.Second):
		t.Fatal("nothing came")
		panic("unreachable")
	}
}

func TestMessagesArriveWholeAndInOrderOverTLS(t *testing.T) {
	t.Parallel()
	p := newPair(t, true)
	data := bytes.Repeat([]byte("0123456789"), 100_000)
	for i := range uint64(20) {
		p.Send(p.message(pb.MsgApp, i, data[:i*50_000]))
	}
	for i := range uint64(20) {
		env := receive(t, p.to.delivered)
		if env.Raft.GetIndex() != i || !bytes.Equal(env.Raft.GetEntries()[0].GetData(), data[:i*50_000]) ||
			env.From != "sender:1" || env.To != p.addr || env.Cluster != 7 || env.FromBoot != 8 || env.ToBoot != 9 {
			t.Fatalf("message %d came as number %d from %s", i, env.Raft.GetIndex(), env.From)
		}
	}
}

func TestSilentPeerIsDroppedAndRedialled(t *testing.T) {
	t.Parallel()
	p := newPair(t, false)
	p.deaf.Store(true)
	// Far more than the queue and the socket hold: Send must not block.
	for i, data := uint64(0), make([]byte, 1<<20); i < 300; i++ {
		p.Send(p.message(pb.MsgApp, i, data))
	}
	if refused := receive(t, p.from.unreachable); refused {
		t.Error("silence was taken for a dead process")
	}
	p.deaf.Store(false)
	p.Send(p.message(pb.MsgApp, 1000, nil))
	if index := receive(t, p.to.delivered).Raft.GetIndex(); index != 1000 {
		t.Errorf("the stale message %d was kept", index)
	}
}

func TestCheckpointIsStoredBeforeItsMessageArrives(t *testing.T) {
	t.Parallel()
	p := newPair(t, false)
	p.from.checkpoint = bytes.Repeat([]byte("state"), 1<<20)
	p.Send(p.message(pb.MsgSnap, 5, nil))
	if env := receive(t, p.to.delivered); env.Raft.GetType() != pb.MsgSnap || !bytes.Equal(p.to.checkpoint, p.from.checkpoint) {
		t.Error("the checkpoint differs")
	}
	if !receive(t, p.from.sent) {
		t.Error("the sender reports a failure")
	}
}

func TestRefusedCheckpointIsReported(t *testing.T) {
	t.Parallel()
	p := newPair(t, false)
	p.from.checkpoint, p.to.refuse = make([]byte, 20<<20), errors.New("no room")
	p.Send(p.message(pb.MsgSnap, 5, nil))
	if receive(t, p.from.sent) || len(p.to.delivered) > 0 {
		t.Error("a refused checkpoint counted as sent")
	}
}

func TestOtherSpellingOfAnAddressIsExplained(t *testing.T) {
	t.Parallel()
	p := newPair(t, false)
	alias := strings.Replace(p.addr, "127.0.0.1", "localhost", 1)
	err := p.post(alias, streamPath, time.Minute, io.NopCloser(bytes.NewReader(keepAlive)))
	if err == nil || !strings.Contains(err.Error(), "spell --peers alike") {
		t.Errorf("got %v", err)
	}
}

func TestANodeWithNoAddressSaysHowToGiveItOne(t *testing.T) {
	for _, listen := range []string{":7400", "0.0.0.0:7400", "[::]:7400"} {
		lone := httptest.NewServer(New(Config{Addr: listen}).Handler())
		addr := lone.Listener.Addr().String()
		err := New(Config{RoundTripper: lone.Client().Transport}).post(addr, streamPath, time.Minute, io.NopCloser(bytes.NewReader(keepAlive)))
		if lone.Close(); err == nil || !strings.Contains(err.Error(), "--advertise "+addr) {
			t.Errorf("on %s: %v", listen, err)
		}
	}
}

func TestDamagedFramesAreRejected(t *testing.T) {
	frame, err := appendFrame(nil, replica.Envelope{From: "a:1", Hello: &replica.Hello{Term: 3}})
	if err != nil {
		t.Fatal(err)
	}
	if env, err := (&decoder{in: bytes.NewReader(slices.Concat(keepAlive, frame))}).next(); err != nil || env.Hello.Term != 3 {
		t.Fatalf("the sound frame gave %+v, %v", env, err)
	}
	for at := range frame {
		damaged := slices.Clone(frame)
		damaged[at] ^= 0x40
		if _, err := (&decoder{in: bytes.NewReader(damaged)}).next(); err == nil {
			t.Errorf("damage at byte %d went unnoticed", at)
		}
	}
}

func (*recorder) CopyItem(_ context.Context, r Item, w io.Writer) error {
	if r.Cluster != 7 {
		return errors.New("another cluster")
	}
	_, err := fmt.Fprint(w, r.From, r.To)
	return err
}

func TestEntriesAreFetchedOrTheRefusalIsTold(t *testing.T) {
	t.Parallel()
	p := newPair(t, true)
	var got []byte
	read := func(r io.Reader) (err error) {
		got, err = io.ReadAll(r)
		return err
	}
	if err := p.Fetch(t.Context(), p.addr, Item{Cluster: 7, From: 3, To: 5}, read); err != nil || string(got) != "3 5" {
		t.Errorf("got %q, %v", got, err)
	}
	if err := p.Fetch(t.Context(), p.addr, Item{Cluster: 8, From: 3, To: 5}, read); err == nil || !strings.Contains(err.Error(), "another cluster") {
		t.Errorf("got %v", err)
	}
}

func TestAStreamEndsWhenItsReceiverIsRevoked(t *testing.T) {
	t.Parallel()
	p := newPair(t, true)
	var revoked atomic.Bool
	p.RoundTripper.(*http.Transport).TLSClientConfig.VerifyConnection = func(tls.ConnectionState) error {
		if revoked.Load() {
			return errors.New("revoked")
		}
		return nil
	}
	p.Send(p.message(pb.MsgApp, 1, nil))
	receive(t, p.to.delivered)
	revoked.Store(true)
	select {
	case <-p.from.unreachable:
	case <-time.After(10 * time.Second):
		t.Error("the stream goes on")
	}
}
