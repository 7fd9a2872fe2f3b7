package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

const (
	// The oldest additions beyond queueBytes are dropped, and then copied from another node. A transaction takes up to batchBytes.
	queueBytes, batchBytes = 256 << 20, 32 << 20
	// A write is followed by a rest of so many times its length, since a larger batch costs little more.
	restPerWork, leastRest, mostRest = 10, time.Second, 10 * time.Second
	// A write of largeBatch touches nearly every page of three periods. It is paced, and the longest rest follows it.
	largeBatch = 1 << 20
	// A read waits readWait for the additions before it. It is then served unless they are over mostLag ahead of the file.
	readWait, mostLag = 500 * time.Millisecond, 30 * time.Second
	// freshWait is how much longer a question about a period waits for them. It is then refused, in time for a client to ask elsewhere.
	freshWait     = 3 * time.Second
	complainEvery = time.Minute
)

// Config describes a node's archive.
type Config struct {
	Path string
	// Keep is how long history is kept, or 0 for DefaultKeep.
	Keep    time.Duration
	Cluster Cluster
	Log     *slog.Logger
}

// Archive is a node's history. It is safe for concurrent use.
type Archive struct {
	Config
	added, hurry wait.Signal
	moved        wait.Beacon

	// using is read-locked while the store is used, and only Run replaces that.
	using sync.RWMutex
	store *store
	// These are Run's: whether the file has passed checkNewest, when room was last looked for,
	// and the periods that were dropped as damaged since a step last succeeded.
	checked bool
	tidied  time.Time
	dropped []period
	// released is how many bytes were in use when the free pages were last given back.
	released int64
	// large is set if the last step wrote a largeBatch.
	large bool
	// awaited counts those who wait for a write.
	awaited atomic.Int32
	steps   atomic.Uint64

	unsaved unsaved

	mu     sync.Mutex
	queue  []*tier.Addition
	queued int
	// given is the stamp of the last addition, and saved the file's. The queue lacks none after missed.
	given, saved, missed clock.Time
	// confirmed is set once the log has given the file's stamp, and stuck while the log cannot bring it further.
	confirmed, stuck bool
	// shortened is set while another node may have old history that this one is to keep, and lacks.
	shortened bool
	// quick is set if the last write took so little that a reader may ask for the next.
	quick bool
	// trouble is why the last step failed, and found is damage that a reader has met.
	trouble, found error
	// notices has when each was last given.
	notices map[uint64]time.Time
}

// New returns an archive that takes additions. It opens its file in Run.
func New(config Config) *Archive {
	config.Keep = cmp.Or(config.Keep, DefaultKeep)
	return &Archive{Config: config, added: wait.NewSignal(), hurry: wait.NewSignal(), notices: map[uint64]time.Time{}}
}

func sizeOf(a *tier.Addition) int {
	const overhead, perVerdict = 128, 8 << 10
	return overhead + len(a.Series) + perVerdict*len(a.Verdicts)
}

// Add never waits.
func (a *Archive) Add(more *tier.Addition) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if more.Follows != a.given {
		a.missed = more.Follows
	}
	a.queue, a.queued, a.given = append(a.queue, more), a.queued+sizeOf(more), more.Stamp
	for a.queued > queueBytes && len(a.queue) > 1 {
		a.missed = a.queue[0].Stamp
		a.dequeue()
	}
	a.added.Raise()
}

func (a *Archive) dequeue() {
	a.queued -= sizeOf(a.queue[0])
	a.queue[0], a.queue = nil, a.queue[1:]
}

// Run keeps the file up to date until ctx ends.
func (a *Archive) Run(ctx context.Context) {
	var jobs sync.WaitGroup
	jobs.Go(func() { a.scrub(ctx) })
	var complained time.Time
	for a.added.Raise(); a.added.Wait(ctx); {
		began := time.Now()
		err := a.step(ctx)
		if err != nil && ctx.Err() == nil && time.Since(complained) > complainEvery {
			complained = time.Now()
			a.Log.Warn("this node's history is not up to date", "cause", err)
		}
		rest := min(max(restPerWork*time.Since(began), leastRest), mostRest)
		if a.large {
			rest = mostRest
		}
		a.mu.Lock()
		if a.trouble, a.quick = err, rest == leastRest; err != nil || a.stuck || len(a.queue) > 0 {
			a.added.Raise()
		}
		if err != nil {
			rest = leastRest
		} else if a.stuck || a.queued > batchBytes {
			rest = 0
		}
		a.mu.Unlock()
		a.moved.Fire()
		resting, cancel := context.WithTimeout(ctx, rest)
		a.hurry.Wait(resting)
		cancel()
	}
	jobs.Wait()
	a.replace(nil)
}

// replace closes the store. One that is broken may fail to.
func (a *Archive) replace(s *store) {
	a.using.Lock()
	defer a.using.Unlock()
	if a.store != nil {
		_ = safely(a.store.db.Close)
	}
	a.store = s
}

func (a *Archive) open() error {
	if a.store != nil {
		return nil
	}
	opened, err := openStore(a.Path, a.Keep)
	if err == nil {
		a.replace(opened)
	}
	return err
}

var errShort = errors.New("its disk is short of room")

// step does the next thing that the file needs.
func (a *Archive) step(ctx context.Context) (err error) {
	defer func() {
		if d, damaged := errors.AsType[damage](err); damaged && slices.Contains(a.dropped, d.period) {
			// The tree itself is out of order, so that the period cannot be dropped.
			err = fmt.Errorf("%w: %s", errBroken, d.Error())
		} else if err == nil {
			a.dropped = nil
		}
		a.notice(err)
		a.steps.Add(1)
	}()
	a.large = false
	if a.Cluster.ShortOfDisk() {
		return errors.Join(errShort, a.makeRoom())
	}
	if err := a.repair(); err != nil {
		return err
	}
	if err := a.open(); err != nil {
		return err
	}
	if !a.checked {
		if err := a.store.view(tx.checkNewest); err != nil {
			return err
		}
		if err := a.store.update(a.checkTotal); err != nil {
			return err
		}
		a.checked = true
	}
	// The log is followed meanwhile.
	defer func(waiting error) { err = cmp.Or(err, waiting) }(a.lengthen(ctx))
	var stamp, need clock.Time
	var batch []*tier.Addition
	var stuck bool
	now, timed := a.Cluster.Now()
	if err := a.store.view(func(t tx) error {
		// A file from the future is of a history whose clocks were wrong, and the log would never reach it.
		stamp = t.number(numStamp)
		batch, need, stuck = a.next(stamp, t.number(numMixed) != 0 || timed && stamp.Sub(now) > time.Minute, t.passedOver)
		return nil
	}); err != nil {
		return err
	}
	if stuck {
		return a.catchUp(ctx, stamp, need)
	}
	if len(batch) == 0 {
		return nil
	}
	size := 0
	for _, more := range batch {
		size += len(more.Series)
	}
	a.large = size >= largeBatch
	var pace *pacer
	if a.large && !a.hasBacklog() {
		pace = &pacer{urgent: func() bool { return a.awaited.Load() > 0 || ctx.Err() != nil }}
	}
	unread, err := a.store.add(batch, pace)
	if err == nil {
		a.next(batch[len(batch)-1].Stamp, false, func(clock.Time) bool { return false })
	}
	return errors.Join(unread, err)
}

// hasBacklog reports that more waits than one write takes.
func (a *Archive) hasBacklog() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.queued > batchBytes
}

// next drops the additions that a file with this stamp has, and returns some that follow it.
// If it is stuck, a file of the stamp need or later could go on.
func (a *Archive) next(stamp clock.Time, doubtful bool, passedOver func(clock.Time) bool) (batch []*tier.Addition, need clock.Time, stuck bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.confirmed = !doubtful && (a.confirmed && stamp == a.saved || stamp == a.given)
	for ; len(a.queue) > 0 && a.queue[0].Stamp <= stamp && !doubtful && !passedOver(a.queue[0].Stamp); a.dequeue() {
		a.confirmed = a.confirmed || a.queue[0].Stamp == stamp
	}
	if need = a.given; len(a.queue) > 0 {
		need = a.queue[0].Follows
	}
	a.saved, a.stuck = stamp, doubtful || need > stamp || len(a.queue) > 0 && need != stamp
	for size := 0; len(batch) < len(a.queue) && size < batchBytes && a.queue[len(batch)].Follows == stamp; {
		more := a.queue[len(batch)]
		batch, size, stamp = append(batch, more), size+sizeOf(more), more.Stamp
	}
	return batch, need, a.stuck
}

// notice has any damage that err tells of repaired.
func (a *Archive) notice(err error) {
	if _, damaged := errors.AsType[damage](err); damaged || errors.Is(err, errBroken) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.found = err
		a.added.Raise()
	}
}

// repair gets rid of damage, and leaves the file to be completed from another node.
func (a *Archive) repair() error {
	a.mu.Lock()
	found := a.found
	a.found, a.stuck = nil, a.stuck || found != nil
	a.mu.Unlock()
	if found == nil {
		return nil
	}
	a.Log.Error("found damage in the history, which is copied again if another node has it", "error", found)
	if d, damaged := errors.AsType[damage](found); damaged && a.store != nil {
		err := a.store.update(func(t tx) error {
			return errors.Join(t.drop(d.period), t.setNumber(numMixed, max(t.number(numMixed), t.number(numStamp))))
		})
		if err == nil {
			a.dropped = append(a.dropped, d.period)
		}
		return err
	}
	a.replace(nil)
	a.dropped = nil
	return os.Rename(a.Path, a.Path+".damaged")
}

var errClosed = errors.New("its file is not open")

func (a *Archive) with(use func(*store) error) error {
	a.using.RLock()
	defer a.using.RUnlock()
	if a.store == nil {
		return errClosed
	}
	err := use(a.store)
	a.notice(err)
	return err
}

func (a *Archive) view(read func(tx) error) error {
	return a.with(func(s *store) error { return s.view(read) })
}

// await waits until the file has all additions so far, or is held up.
func (a *Archive) await(ctx context.Context, patience time.Duration, insist bool) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	a.awaited.Add(1)
	defer a.awaited.Add(-1)
	for want := never; ctx.Err() == nil; {
		moved := a.moved.Next()
		a.mu.Lock()
		want = min(want, a.given)
		done := a.follows() && (a.saved >= want || !insist && !a.quick)
		done = done || insist && (a.stuck || a.trouble != nil)
		if !done && a.trouble == nil {
			a.hurry.Raise()
		}
		a.mu.Unlock()
		if done {
			return
		}
		select {
		case <-moved:
		case <-ctx.Done():
		}
	}
}

// follows reports whether the queue leads from the file to the log's end. It needs mu.
func (a *Archive) follows() bool { return a.confirmed && !a.stuck && a.saved >= a.missed }

// Behind says why the node cannot answer from its history, or returns nil.
func (a *Archive) Behind() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	near := len(a.queue) == 0 || a.trouble == nil && a.given.Sub(a.queue[0].Stamp) <= mostLag
	if a.follows() && near && !a.shortened {
		return nil
	}
	why := "this node's history is catching up"
	if a.trouble != nil {
		why = fmt.Sprintf("this node's history is behind: %v", a.trouble)
	}
	return api.Errorf(api.NoQuorum, "%s", why)
}

// read is view for a reader who needs nothing newer than mostLag.
func (a *Archive) read(ctx context.Context, read func(tx) error) error {
	a.await(ctx, readWait, false)
	if err := a.Behind(); err != nil {
		return err
	}
	return a.viewUnmixed(read)
}

// readPeriod is view for a reader who has seen the log's end. Another node may have shown that reader every addition so far.
func (a *Archive) readPeriod(ctx context.Context, p api.Period, read func(tx) error) error {
	a.mu.Lock()
	want := a.given
	a.mu.Unlock()
	a.await(ctx, readWait, false)
	err := a.Behind()
	if err == nil && !p.MayLag && !a.hasSaved(want) {
		if a.await(ctx, freshWait, true); !a.hasSaved(want) {
			err = api.Errorf(api.NoQuorum, "this node's history is behind: its disk is slow")
		}
	}
	if err != nil && !a.wholeThoughShort(p.To) {
		return err
	}
	return a.viewUnmixed(read)
}

func (a *Archive) hasSaved(stamp clock.Time) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.follows() && a.saved >= stamp
}

func (a *Archive) viewUnmixed(read func(tx) error) error {
	return a.view(func(t tx) error {
		if t.number(numMixed) != 0 {
			return errors.New("this node's history is being repaired")
		}
		return read(t)
	})
}

// Bytes is the room that the file takes.
func (a *Archive) Bytes() int64 {
	if info, err := os.Stat(a.Path); err == nil {
		return roomTaken(info)
	}
	return 0
}
