// Package ledger is a replicated log of opaque entries: one Raft group, a
// directory on each node, and HTTP between them.
//
// The logic is in replica, which does no I/O. Whichever goroutine has an event
// for it steps it under a lock. Besides the transport's goroutines there are seven:
//
//   - the ticker keeps time;
//   - the proposer flushes proposals, once a beat;
//   - the writer fsyncs what the core asks for, many requests at a time;
//   - the applier feeds the state machine;
//   - the trimmer deletes what is no longer needed;
//   - the backfiller fetches old entries that the node has skipped;
//   - the vetter checks who has ordered a recovery.
package ledger

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/raft/v3/raftpb"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/store"
	"hopscope/internal/ledger/transport"
	"hopscope/internal/model/clock"
)

// PathPrefix is where Handler must be mounted.
const PathPrefix = transport.PathPrefix

// MaxEntry is the size of the largest entry.
const MaxEntry = 32 << 20

// Errors that callers act on.
var (
	ErrBusy         = errors.New("the log is busy")
	ErrNoLeader     = errors.New("the cluster has no leader at present")
	ErrNoQuorum     = errors.New("no quorum")
	ErrTooLarge     = fmt.Errorf("an entry must have between 1 and %d bytes", MaxEntry)
	ErrRevoked      = errors.New("the credential is revoked")
	ErrClosed       = errors.New("the log is closed")
	ErrNoSpace      = store.ErrNoSpace
	ErrCorrupt      = store.ErrCorrupt
	ErrTrimmed      = store.ErrTrimmed
	ErrNoCheckpoint = store.ErrNoCheckpoint
)

type (
	// StateMachine is what the entries build.
	StateMachine = replica.StateMachine
	// Member is what a node knows about one member.
	Member = replica.Member
	// Disk describes what a node keeps.
	Disk = store.Disk
)

// Status is a node's view of itself and the cluster.
type Status struct {
	replica.Status
	Applied uint64 `json:"applied"`
	Disk    Disk   `json:"disk"`
}

// Ledger is one node of the log. It is safe for concurrent use.
type Ledger struct {
	cfg       Config
	transport *transport.Transport
	applier   replica.Applier
	applied   progress

	stop context.CancelFunc
	done chan struct{}
	err  error

	run    atomic.Pointer[run]
	status atomic.Pointer[replica.Status]
	flush  wait.Signal // proposals are waiting
	read   wait.Signal // so are reads

	recovering, filling sync.Mutex
	unsalvaged          sync.Map // by folder, why its salvage failed

	mu          sync.Mutex
	refusal     replica.Refusal
	queue       [][]byte
	queuedBytes int
	nextRead    *readRound
}

// Open starts the node. The state machine may be called before Open returns.
func Open(cfg Config, machine StateMachine) (*Ledger, error) {
	if err := cfg.complete(); err != nil {
		return nil, err
	}
	l := &Ledger{
		cfg: cfg, applier: replica.Applier{Machine: machine}, refusal: replica.NoLeader, done: make(chan struct{}),
		flush: wait.NewSignal(), read: wait.NewSignal(),
	}
	l.transport = transport.New(transport.Config{
		Addr: cfg.Advertise, RoundTripper: cfg.Transport, TLS: cfg.TLS, Node: peerEvents{l}, Logger: cfg.Logger,
	})
	if err := l.finishSettingAside(); err != nil {
		return nil, err
	}
	if err := l.startUsingReserve(false); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	l.stop = stop
	go l.supervise(ctx)
	return l, nil
}

// Handler serves the other nodes. Its requests are long-lived and full-duplex.
func (l *Ledger) Handler() http.Handler { return l.transport.Handler() }

// Done is closed when the node has stopped: by Close, or by a fault such as a failed fsync.
func (l *Ledger) Done() <-chan struct{} { return l.done }

// Err returns the fault that stopped the node, if one has.
func (l *Ledger) Err() error {
	select {
	case <-l.done:
		return l.err
	default:
		return nil
	}
}

// Close stops the node. The state machine is not called after it returns.
func (l *Ledger) Close() error {
	l.stop()
	<-l.done
	l.transport.Close()
	return l.err
}

// Propose offers an entry, and takes ownership of data. It does not wait, and
// the entry may be lost: it is durable on a majority once Apply has seen it.
func (l *Ledger) Propose(data []byte) error {
	if len(data) == 0 || len(data) > MaxEntry {
		return ErrTooLarge
	}
	select {
	case <-l.done:
		return ErrClosed
	default:
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case l.refusal == replica.NoLeader:
		return ErrNoLeader
	case l.refusal == replica.NoSpace:
		return ErrNoSpace
	case l.refusal == replica.Busy || l.queuedBytes > replica.MaxQueued/2:
		return ErrBusy
	}
	l.flush.Raise()
	l.queue, l.queuedBytes = append(l.queue, data), l.queuedBytes+len(data)
	return nil
}

// Status returns at once. A change of leader shows immediately, the rest within a tick.
func (l *Ledger) Status() Status {
	return Status{Status: *l.status.Load(), Applied: l.applied.get(), Disk: l.store().Disk()}
}

// SaveCheckpoint stores the state after the applied entry at index, and returns
// once it is durable. Every node saves its own.
func (l *Ledger) SaveCheckpoint(index uint64, write func(io.Writer) error) error {
	return l.store().SaveCheckpoint(index, write)
}

// SaveStash stores, under a name, some part of the state after the applied entry at index. It spares this node a replay, and promises nothing.
func (l *Ledger) SaveStash(name string, index uint64, write func(io.Writer) error) error {
	return l.store().SaveStash(name, index, write)
}

// Stashed returns the entry of a stash, or 0 if there is none that this node's log has built.
func (l *Ledger) Stashed(name string) uint64 { return l.store().Stashed(name) }

// ReadStash reads a stash's content.
func (l *Ledger) ReadStash(name string, read func(io.Reader) error) error {
	return l.store().ReadStash(name, read)
}

// Spool is bytes that wait on this node's disk.
type Spool = store.Spool

// Spool keeps what write gives it out of memory, until it is released.
func (l *Ledger) Spool(write func(io.Writer) error) (*Spool, error) { return l.store().Spool(write) }

// DropStash deletes a stash, if there is one.
func (l *Ledger) DropStash(name string) error { return l.store().DropStash(name) }

// Hold keeps what ReadCheckpoint and ReadLog need until release is called, if the disk has room.
func (l *Ledger) Hold() (release func()) { return l.store().Hold() }

// Checkpoints lists the indexes of the checkpoints, oldest first.
func (l *Ledger) Checkpoints() []uint64 { return l.store().Checkpoints() }

// OldestCheckpoint is the index of the oldest checkpoint that ReadLog can follow on from.
func (l *Ledger) OldestCheckpoint() uint64 { return l.store().OldestCheckpoint() }

// ReadCheckpoint reads the checkpoint at index.
func (l *Ledger) ReadCheckpoint(index uint64, read func(checkpoint io.Reader) error) error {
	return l.store().ReadCheckpoint(index, read)
}

// ReadLog visits the entries from..to as they are on disk. It waits until they are applied.
func (l *Ledger) ReadLog(ctx context.Context, from, to uint64, visit func(index uint64, data []byte) error) error {
	if err := l.applied.wait(ctx, l.done, to); err != nil {
		return err
	}
	return l.store().Replay(max(from, 1), to, func(e *pb.Entry) error {
		if err := ctx.Err(); err != nil || !replica.IsProposal(e) {
			return err
		}
		return visit(e.GetIndex(), e.GetData())
	})
}

func (l *Ledger) store() *store.Store { return l.run.Load().disk }

// call runs f on the core, unless the node has stopped.
func (l *Ledger) call(f func(*replica.Core)) { l.run.Load().step(f) }

// peerEvents is the ledger as the transport sees it.
type peerEvents struct{ *Ledger }

// needless reports whether this node leads, and need not log the entry.
func (l *Ledger) needless(entry []byte) bool {
	s := l.status.Load()
	return s.IsLeader && l.cfg.Admit != nil && !l.cfg.Admit(s.Term, entry)
}

func (p peerEvents) Deliver(env replica.Envelope) {
	if m := env.Raft; m.GetType() == pb.MsgProp {
		m.Entries = slices.DeleteFunc(m.Entries, func(e *pb.Entry) bool { return p.needless(e.GetData()) })
	}
	if h := env.Hello; h != nil && h.Change != nil && p.run.Load().vet(h.Change.By) != nil {
		h.Change = nil
	}
	p.call(func(c *replica.Core) { c.Step(clock.Now(), env) })
}

func (p peerEvents) Unreachable(addr string, refused bool) {
	p.call(func(c *replica.Core) { c.Unreachable(addr, refused) })
}

func (p peerEvents) CheckpointSent(addr string, ok bool) {
	p.call(func(c *replica.Core) { c.CheckpointSent(addr, ok) })
}

func (p peerEvents) CopyCheckpoint(index uint64, w io.Writer) error {
	return p.store().CopyCheckpoint(index, w)
}

func (p peerEvents) ReceiveCheckpoint(env replica.Envelope, file io.Reader) error {
	if s := p.status.Load(); s.Joining || s.Cluster != env.Cluster {
		return errors.New("this node has not joined the sender's cluster")
	}
	return p.store().ReceiveCheckpoint(file)
}
