// Package uplink delivers an agent's batches to the cluster, and brings back its plan.
//
// A batch is spooled before it is sent, and is sent again, byte for byte, until
// it is acknowledged. The cluster counts it once by its identity.
package uplink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// DefaultSpoolBytes holds about 20 hours at 667 results a second.
const DefaultSpoolBytes = 256 << 20

// Options are all optional.
type Options struct {
	// SpoolBytes is the size at which the spool reports that it is full.
	SpoolBytes int64
	Log        *slog.Logger
}

// Stats describes an uplink since it was opened.
type Stats struct {
	// Batches and Results are those acknowledged.
	Batches, Results uint64
	// Pending batches are not acknowledged yet.
	Pending int
	// SetAside batches were rejected for good, or were damaged on disk.
	SetAside int
	// Full asks the agent to stop making results. Submit still takes them.
	Full bool
	// Throttled means that the cluster has lately had no room even for fresh batches.
	Throttled bool
	// Thin is the share of its steady probes that the cluster asks the agent to leave unsent.
	Thin float64
	// Cloned means that another process uses this incarnation. The agent must
	// take a new one.
	Cloned bool
	// Trace is the order that came with the last answer, or nil.
	Trace *Trace
	// Heard is when the cluster last confirmed the plan.
	Heard clock.Time
	// Latency runs from Submit to the acknowledgement.
	Latency Histogram
}

// Uplink is safe for concurrent use.
type Uplink struct {
	client  *client.Client
	spool   *Spool
	options Options

	wake, planReady, drained, overdue wait.Signal
	stop                              context.CancelFunc
	running                           sync.WaitGroup

	// offset is the least that the cluster's clock can be ahead of ours, or nil until it has answered.
	offset atomic.Pointer[time.Duration]
	// admitted is set once the cluster has taken this process's name and site. The credential is then the right one,
	// and will never be good for what an earlier process left under others.
	admitted atomic.Bool
	// deniedHello is this process's hello, while the cluster denies it.
	deniedHello atomic.Pointer[[]byte]

	mu     sync.Mutex
	closed bool
	// self is the identity of the newest batch.
	self           evidence.BatchID
	fresh, backlog lane
	have           plan.Versions
	update         plan.Update
	stats          Stats
	// planDue is when this incarnation stops waiting for a plan of its own.
	planDue time.Time
	// throttled is when a fresh batch was last refused for want of room.
	throttled time.Time
	// unspooled counts batches that the disk refused, which wait in memory.
	unspooled int
}

type pending struct {
	// id and submitted are zero for a batch that an earlier process left.
	id        evidence.BatchID
	submitted time.Time
	results   uint64
	entry     Entry
	spooled   bool
	hello     bool
	// overdue has the spool synced, unless the batch is delivered first.
	overdue *time.Timer
	// data is dropped when a spooled batch joins the backlog.
	data []byte
}

// Open opens the spool in dir, and starts sending whatever it holds.
func Open(dir string, c *client.Client, options Options) (*Uplink, error) {
	options.SpoolBytes = cmp.Or(options.SpoolBytes, DefaultSpoolBytes)
	options.Log = cmp.Or(options.Log, slog.Default())
	s, found, err := OpenSpool(dir)
	if err != nil {
		return nil, err
	}
	if found.DamagedBytes > 0 {
		options.Log.Warn("passed over damaged bytes in the spool", "dir", dir, "bytes", found.DamagedBytes)
	}
	ctx, stop := context.WithCancel(context.Background())
	u := &Uplink{
		client: c, spool: s, options: options, stop: stop,
		wake: wait.NewSignal(), planReady: wait.NewSignal(), drained: wait.NewSignal(), overdue: wait.NewSignal(),
	}
	for _, entry := range found.Pending {
		u.backlog.waiting = append(u.backlog.waiting, &pending{entry: entry, spooled: true})
	}
	u.repeatFirst()
	u.stats.Pending = len(found.Pending)
	u.running.Go(func() { u.dispatch(ctx) })
	u.running.Go(func() { u.syncWhenOverdue(ctx) })
	u.overdue.Raise() // for what a killed process left
	return u, nil
}

// Submit spools a batch and queues it. It does not keep b, or wait for the network.
func (u *Uplink) Submit(b *evidence.Batch) error {
	data := evidence.Append(make([]byte, 0, 256+6*len(b.Probes)), b)
	p := &pending{id: b.ID, submitted: time.Now(), results: b.Results(), hello: b.Hello != nil, data: data}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.closed {
		return errors.New("the uplink is closed")
	}
	var err error
	p.entry, err = u.spool.Append(data)
	if p.spooled = err == nil; !p.spooled {
		if u.unspooled++; u.unspooled == 1 {
			u.options.Log.Error("cannot write to the spool; holding batches in memory", "error", err)
		}
	}
	p.overdue = time.AfterFunc(syncAfter, u.overdue.Raise)
	if b.ID.Incarnation != u.self.Incarnation {
		u.have, u.update, u.stats.Cloned = plan.Versions{}, plan.Update{}, false
		u.planDue = p.submitted.Add(planPatience)
	}
	u.self = b.ID
	u.stats.Pending++
	u.fresh.waiting = append(u.fresh.waiting, p)
	u.wake.Raise()
	return nil
}

// Plan returns the parts of the plan that have changed since the last call.
func (u *Uplink) Plan() plan.Update {
	u.mu.Lock()
	defer u.mu.Unlock()
	update := u.update
	u.update = plan.Update{}
	return update
}

// PlanReady receives when Plan has something new.
func (u *Uplink) PlanReady() <-chan struct{} { return u.planReady }

// Stats returns the current figures.
func (u *Uplink) Stats() Stats {
	u.mu.Lock()
	defer u.mu.Unlock()
	stats := u.stats
	stats.Full = u.unspooled > maxUnspooled || u.spool.Bytes() >= u.options.SpoolBytes
	stats.Throttled = time.Since(u.throttled) < throttledFor
	return stats
}

// throttledFor outlasts the longest wait that the cluster asks for.
const throttledFor = 3 * time.Second

// A broken disk need not stop probing while the cluster keeps up.
const maxUnspooled = 8

// ErrUndelivered means that batches stay in the spool for the next start.
var ErrUndelivered = errors.New("not every batch was acknowledged")

// Close sends what is pending until ctx ends, and then stops.
func (u *Uplink) Close(ctx context.Context) error {
	u.mu.Lock()
	again := u.closed
	u.closed = true
	u.mu.Unlock()
	if again {
		return nil
	}
	for u.Stats().Pending > 0 && ctx.Err() == nil {
		select {
		case <-u.drained:
		case <-ctx.Done():
		}
	}
	u.stop()
	u.running.Wait()
	err := u.spool.Close()
	if left := u.Stats().Pending; left > 0 {
		err = errors.Join(err, fmt.Errorf("%w: %d stay in the spool", ErrUndelivered, left-u.unspooled))
	}
	if u.unspooled > 0 {
		err = errors.Join(err, fmt.Errorf("%d batches that the disk refused are lost", u.unspooled))
	}
	return err
}
