package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/rounds"
	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/replica"
	"hopscope/internal/ledger/store"
	"hopscope/internal/model/clock"
)

const (
	// A busy node proposes once a beat: a follower when it has had time to read that
	// beat's requests, and the leader when it has had time to hear from the followers.
	followerPhase = 1500 * time.Microsecond
	leaderPhase   = 3500 * time.Microsecond

	trimEvery = 250 * time.Millisecond
	// A state machine that has been behind for this long should not lead.
	lagLimit = 3 * time.Second
)

// run is one life of the core and the store. Damage found on the way ends it,
// and the next repairs the directory as after a restart.
type run struct {
	*Ledger
	disk      *store.Store
	toWrite   wait.Signal
	toApply   wait.Signal
	committed atomic.Uint64
	ending    atomic.Pointer[error] // why the run must stop

	coreMu    sync.Mutex    // guards the rest; taken before Ledger.mu
	core      *replica.Core // nil once the run has ended
	writes    []replica.Write
	reads     []*readRound
	stalls    stallWatch
	lagTarget uint64
	lagSince  time.Time
	waiting   string
	waitSince time.Time
}

func (l *Ledger) start(reopened, mayBeFull bool) error {
	cfg := l.cfg
	disk, err := store.Open(store.Options{FS: cfg.FS, Dir: cfg.Dir, Retain: cfg.Retain, MayBeFull: mayBeFull})
	if err != nil {
		return err
	}
	core, err := replica.New(clock.Now(), replica.Config{
		Addr: cfg.Advertise, Peers: cfg.Peers, Worker: cfg.Worker, ForceAlone: cfg.ForceAlone, Reopened: reopened,
		Store: disk, Rand: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: cfg.Logger,
	})
	if err == nil {
		err = disk.Trim(l.now(), 0, 0)
	}
	if err != nil {
		return errors.Join(err, disk.Close())
	}
	core.SetSalvaging(l.salvaging())
	l.status.Store(new(core.Status()))
	l.run.Store(&run{Ledger: l, disk: disk, core: core, toWrite: wait.NewSignal(), toApply: wait.NewSignal()})
	return nil
}

func wallClock() clock.Time { return clock.From(time.Now()) }

// now dates entries, and says how old they are.
func (l *Ledger) now() clock.Time {
	now, _ := l.cfg.Clock()
	return now
}

// noteTime reads the time, and lets the store see whether it has leapt.
func (l *Ledger) noteTime(disk *store.Store) (now clock.Time, agreed bool) {
	if now, agreed = l.cfg.Clock(); agreed {
		disk.NoteTime(now, clock.Now())
	}
	return now, agreed
}

func (l *Ledger) supervise(ctx context.Context) {
	defer close(l.done)
	for l.err == nil {
		r, began := l.run.Load(), time.Now()
		group, ctx := errgroup.WithContext(ctx)
		for _, job := range []func(context.Context) error{r.keepTime, r.propose, r.write, r.apply, r.trim, r.vetOrders, r.backfill} {
			group.Go(func() error { return job(ctx) })
		}
		if l.err = errors.Join(group.Wait(), r.disk.Close()); errors.Is(l.err, ErrStray) {
			l.err = cmp.Or(l.setAside(), l.err)
			return
		} else if !errors.Is(l.err, store.ErrCorrupt) {
			return
		}
		l.cfg.Logger.Warn("reopening the data directory", "cause", l.err)
		time.Sleep(time.Second - time.Since(began))
		l.err = l.startUsingReserve(true)
	}
}

// step gives the core an event, and acts on its output.
func (r *run) step(event func(*replica.Core)) {
	r.coreMu.Lock()
	defer r.coreMu.Unlock()
	if r.core == nil {
		return
	}
	defer func() {
		// Raft panics when its storage cannot be read. Any other panic is a bug,
		// and must not be swallowed by the HTTP server that may have called.
		if p := recover(); r.disk.Fault() != nil {
			r.core = nil
		} else if p != nil {
			r.core = nil
			r.ending.Store(new(fmt.Errorf("internal error in the log: %v\n%s", p, debug.Stack())))
		}
	}()
	event(r.core)
	r.dispatch()
}

func (r *run) keepTime(ctx context.Context) error {
	defer func() {
		r.coreMu.Lock()
		defer r.coreMu.Unlock()
		r.core = nil
	}()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	ticks := wait.Ticks(ctx, replica.TickEvery)
	for r.tick(); r.disk.Fault() == nil && r.ending.Load() == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			r.tick()
		case <-r.read:
			r.step(r.startRead)
		}
	}
	if cause := r.ending.Load(); cause != nil {
		return *cause
	}
	return r.disk.Fault()
}

// propose is apart from keepTime, and judges entries outside the core's lock, so that no heartbeat waits for the state machine.
func (r *run) propose(ctx context.Context) error {
	var alarm wait.Alarm
	defer alarm.Close()
	for r.flush.Wait(ctx) {
		// After a flush, proposals gather until the window ends, and wake nobody.
		window := time.Now().Add(rounds.Until(r.phase()))
		r.mu.Lock()
		queue := r.queue
		r.queue, r.queuedBytes = nil, 0
		r.mu.Unlock()
		queue = slices.DeleteFunc(queue, r.needless)
		r.step(func(core *replica.Core) {
			core.Propose(clock.Now(), queue)
			core.Flush(clock.Now())
		})
		alarm.Sleep(time.Until(window))
	}
	return nil
}

func (r *run) phase() time.Duration {
	if r.status.Load().IsLeader {
		return leaderPhase
	}
	return followerPhase
}

func (r *run) tick() {
	asked := time.Now()
	r.step(func(core *replica.Core) {
		now := time.Now()
		r.stalls.tick(r.cfg.Logger, now, now.Sub(asked))
		r.tickCore(core, now)
	})
}

func (r *run) tickCore(core *replica.Core, now time.Time) {
	if r.applied.get() >= r.lagTarget {
		r.lagTarget, r.lagSince = core.Committed(), now
	}
	core.SetLagging(now.Sub(r.lagSince) > lagLimit)
	wall := wallClock() // Read first, so that a pause here cannot put it ahead.
	core.Tick(clock.Now(), wall.Add(r.cfg.ClockSkew))
	if core.Stray() {
		r.ending.Store(&ErrStray)
	}
	r.expireReads()
	r.publish()
	// Brief waits are normal; a lasting one is repeated so that it is seen.
	if waiting := r.status.Load().Waiting; waiting != r.waiting {
		r.waiting, r.waitSince = waiting, now
	} else if waiting != "" && now.Sub(r.waitSince) > 3*time.Second {
		r.cfg.Logger.Warn("not serving", "reason", waiting)
		r.waitSince = now.Add(30 * time.Second)
	}
}

func (r *run) publish() {
	refusal := r.core.Refusal()
	r.mu.Lock()
	r.refusal = refusal
	r.mu.Unlock()
	r.status.Store(new(r.core.Status()))
}

// dispatch hands the core's output to the other goroutines.
func (r *run) dispatch() {
	out := r.core.Output()
	for _, env := range out.Send {
		r.transport.Send(env)
	}
	if len(out.Writes) > 0 {
		r.writes = append(r.writes, out.Writes...)
		r.toWrite.Raise()
	}
	status := r.status.Load()
	if leader, term := r.core.Leader(); leader != status.Leader || term != status.Term {
		r.publish()
	}
	r.finishReads(out.Reads)
	if commit := r.core.Committed(); r.committed.Swap(commit) != commit {
		r.toApply.Raise()
	}
	if r.core.Queued() {
		r.flush.Raise()
	}
}

func (r *run) write(ctx context.Context) error {
	for r.toWrite.Wait(ctx) {
		r.coreMu.Lock()
		writes := r.writes
		r.writes = nil
		r.coreMu.Unlock()
		updates := replica.Updates(writes)
		err := r.disk.Write(r.now(), updates)
		if errors.Is(err, ErrNoSpace) {
			r.cfg.Logger.Error("the disk is full; this node saves nothing until there is room", "error", err)
		}
		for errors.Is(err, ErrNoSpace) {
			if !wait.Sleep(ctx, trimEvery) {
				return nil
			}
			err = r.disk.Write(r.now(), updates)
		}
		if err != nil {
			return err
		}
		r.step(func(c *replica.Core) { c.Written(clock.Now(), writes) })
	}
	return nil
}

func (r *run) apply(ctx context.Context) error {
	for ctx.Err() == nil {
		more, err := r.applier.Step(r.disk, r.committed.Load())
		r.applied.set(r.applier.Applied)
		if err != nil {
			return err
		}
		if !more {
			r.toApply.Wait(ctx)
		}
	}
	return nil
}

func (r *run) trim(ctx context.Context) error {
	for reserved := false; wait.Sleep(ctx, trimEvery); {
		reserved = reserved || !r.disk.Disk().Full && r.keepReserve() == nil
		applied := min(r.applied.get(), r.committed.Load())
		status := r.status.Load()
		covered := min(status.Covered, status.Needed)
		now, agreed := r.noteTime(r.disk)
		if !agreed && !r.disk.Disk().Short {
			covered = 0
		}
		if err := r.disk.Trim(now, covered, applied); err != nil {
			return err
		}
		r.noteSalvaging()
	}
	return nil
}

func (r *run) noteSalvaging() {
	salvaging, failure := r.salvaging()
	r.step(func(c *replica.Core) { c.SetSalvaging(salvaging, failure) })
}
