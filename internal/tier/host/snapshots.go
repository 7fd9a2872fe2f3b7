package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/scavenger"
	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/tier"
)

const (
	// keepSnapshot lets the nodes that save a checkpoint at one cut share one snapshot.
	keepSnapshot = 4 * time.Second
	// A twin that sends nothing for stallAfter is given up, and far sooner if it gives the log nothing either.
	stallAfter = 20 * time.Second
	// A node gets applyWait to reach an entry that another has applied.
	applyWait = 5 * time.Second
	// fetchAhead snapshots are made and fetched at once for a checkpoint.
	fetchAhead    = 3
	headerIndex   = "Hopscope-Index"
	headerHistory = "Hopscope-History"
)

// priority says whether a snapshot competes with the log for a link. All nodes fetch a checkpoint's at once, and would fill every queue.
type priority string

const urgent, background priority = "urgent", "background"

// snapshot is a packed copy that covers the log up to index.
type snapshot struct {
	index  uint64
	packed []byte
	// cost is the time that it took to make, if that was on this node.
	cost time.Duration
}

// ownSnapshot packs this node's copy, as of index or later.
func (h *Host) ownSnapshot(ctx context.Context, id tier.ID, index uint64) (*snapshot, error) {
	r := h.runner(id)
	if r == nil || r.sound.Load() == nil {
		return nil, errNoCopy
	}
	if err := h.awaitApplied(ctx, index); err != nil {
		return nil, err
	}
	r.snapshotting.Lock()
	defer r.snapshotting.Unlock()
	if s := r.kept.Load(); s != nil && s.index >= index {
		return s, nil
	}
	h.awaitCut(ctx)
	s := new(snapshot)
	var pack func() ([]byte, error)
	var began time.Time
	err := r.visit(ctx, func(c *tier.Copy, applied uint64) {
		began = time.Now()
		s.index, pack = max(applied, c.Index), c.Snapshot(applied)
	})
	if err == nil {
		s.packed, err = pack()
		s.cost = time.Since(began)
	}
	if err != nil {
		return nil, err
	}
	r.kept.Store(s)
	time.AfterFunc(keepSnapshot, func() { r.kept.CompareAndSwap(s, nil) })
	return s, nil
}

// awaitCut spares a node under pressure from copying millions of results that wait for one. A full disk may allow none.
func (h *Host) awaitCut(ctx context.Context) {
	cuts := func() (n uint64) {
		h.Inspect(func(b *tier.Book) { n = b.Cuts })
		return n
	}
	ctx, cancel := context.WithTimeout(ctx, state.SlowCutInterval)
	defer cancel()
	for before := cuts(); h.Pressure() > lightPressure && cuts() == before && wait.Sleep(ctx, 5*time.Millisecond); {
		continue
	}
}

func (h *Host) awaitApplied(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, applyWait)
	defer cancel()
	for h.lastApplied() < index {
		if !wait.Sleep(ctx, 5*time.Millisecond) {
			return fmt.Errorf("this node has yet to apply entry %d", index)
		}
	}
	return nil
}

func (h *Host) serveSnapshot(w http.ResponseWriter, r *http.Request, id tier.ID) error {
	index, err := strconv.ParseUint(r.FormValue("index"), 10, 64)
	if err != nil {
		return err
	}
	s, err := h.ownSnapshot(r.Context(), id, index)
	if err != nil {
		return err
	}
	history, err := h.historyAt(r.Context(), s.index)
	if err != nil {
		return err
	}
	w.Header().Set(headerHistory, history)
	w.Header().Set(headerIndex, fmt.Sprint(s.index))
	if priority(r.FormValue("priority")) == urgent {
		writeBytes(w, s.packed)
		return nil
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(s.packed)))
	_ = scavenger.Send(r.Context(), w, h.ConnOf(r), s.packed) // It fails only if the caller has gone.
	return nil
}

// fetchSnapshot gets a snapshot, as of index or later, from the first of the nodes to give one.
func (h *Host) fetchSnapshot(ctx context.Context, p priority, addrs []string, id tier.ID, index uint64) (s *snapshot, _ error) {
	failure := fmt.Errorf("no node gave a copy of %v", id)
	for _, addr := range addrs {
		var err error
		if addr == h.self {
			own, cancel := context.WithTimeout(ctx, stallAfter)
			s, err = h.ownSnapshot(own, id, index)
			cancel()
		} else {
			s, err = h.fetchSnapshotFrom(ctx, p, addr, id, index)
		}
		if err == nil {
			return s, nil
		}
		failure = errors.Join(failure, err)
	}
	return nil, failure
}

// packers lists a shard's hosts. All nodes ask the same one first, so that a checkpoint is packed once, and not by the copy that the watermark waits for.
// Still less by the leader, whose link carries the log to every node.
func (h *Host) packers(id tier.ID) []string {
	leader := h.ledger.Status().Leader
	h.mu.Lock()
	defer h.mu.Unlock()
	var spare, leading, busiest, loading []string
	for _, host := range h.book.Shards[id].Hosts {
		switch {
		case !h.book.Ready(id, host):
			loading = append(loading, host.Addr)
		case host.Addr == leader:
			busiest = append(busiest, host.Addr)
		case tier.AuthorOf(host.Addr) == h.book.Shards[id].Author:
			leading = append(leading, host.Addr)
		default:
			spare = append(spare, host.Addr)
		}
	}
	return slices.Concat(spare, leading, busiest, loading)
}

func (h *Host) fetchSnapshotFrom(ctx context.Context, p priority, addr string, id tier.ID, index uint64) (*snapshot, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var body progress
	go func() {
		defer cancel()
		body.watch(ctx, func(quiet time.Duration) bool {
			return quiet >= stallAfter || !slices.Contains(h.others(id), addr) || quiet >= quietAfter && h.isStuck(id)
		})
	}()
	s := new(snapshot)
	return s, h.call(ctx, addr, fmt.Sprintf("%v/snapshot?index=%d&priority=%s", id, index, p), nil, func(r *http.Response) (err error) {
		if s.index, err = strconv.ParseUint(r.Header.Get(headerIndex), 10, 64); err == nil {
			err = h.checkHistory(ctx, s.index, r.Header.Get(headerHistory))
		}
		if err == nil {
			body.Reader, s.packed = r.Body, make([]byte, max(0, r.ContentLength))
			if p == background {
				body.Reader = &yielding{r.Body, ctx, h.Behind}
			}
			_, err = io.ReadFull(&body, s.packed)
		}
		return err
	})
}

// yielding reads next to nothing while the node is behind the log. On a link that the log nearly fills, even the smallest window takes too much.
type yielding struct {
	io.Reader
	ctx    context.Context
	behind func() bool
}

func (y *yielding) Read(into []byte) (int, error) {
	// A trickle keeps either end from giving up.
	const longestPause, trickle = 500 * time.Millisecond, 16 << 10
	for began := time.Now(); y.behind() && time.Since(began) < longestPause && wait.Sleep(y.ctx, 20*time.Millisecond); {
		into = into[:min(len(into), trickle)]
	}
	return y.Reader.Read(into)
}

type progress struct {
	io.Reader
	bytes atomic.Int64
}

// watch returns once hopeless says so of the time since the last byte. It counts its own steps,
// so that a stall of this process is not taken for the sender's.
func (p *progress) watch(ctx context.Context, hopeless func(quiet time.Duration) bool) {
	const step = 100 * time.Millisecond
	for seen, quiet := int64(0), time.Duration(0); wait.Sleep(ctx, step); {
		if now := p.bytes.Load(); now > seen {
			seen, quiet = now, 0
		} else if quiet += step; hopeless(quiet) {
			return
		}
	}
}

func (p *progress) Read(into []byte) (int, error) {
	n, err := p.Reader.Read(into)
	p.bytes.Add(int64(n))
	return n, err
}

// Save writes a checkpoint that starts from the entry at index, with every shard, wherever it runs. It returns the bytes of the shards.
func (h *Host) Save(ctx context.Context, index uint64, c *tier.Checkpoint) (size int64, err error) {
	<-h.started
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-c.Broken():
			cancel()
		case <-ctx.Done():
		}
	}()
	var bytes atomic.Int64
	var indexes [tier.Count]uint64
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(fetchAhead)
	for _, id := range tier.All() {
		fetches.Go(func() error {
			if err := cmp.Or(fetching.Err(), h.undecided()); err != nil {
				return err
			}
			s, err := h.anySnapshot(fetching, id, index)
			if err == nil {
				indexes[id] = s.index
				c.AddSnapshot(id, s.packed)
				bytes.Add(int64(len(s.packed)))
			}
			return err
		})
	}
	if err := fetches.Wait(); err != nil {
		return 0, cmp.Or(c.Err(), err)
	}
	last := slices.Max(indexes[:])
	if err := cmp.Or(h.awaitApplied(ctx, last), h.awaitCopies(ctx), h.undecided()); err != nil {
		return 0, err
	}
	h.Past.Flush(ctx) // After a restart it is given only what follows the checkpoint.
	readLog := func(from, to uint64, visit func(uint64, []byte) error) error {
		return h.ledger.ReadLog(ctx, from, to, visit)
	}
	return bytes.Load(), h.ledger.SaveCheckpoint(last, func(w io.Writer) error { return c.Write(w, last, readLog) })
}

func (h *Host) anySnapshot(ctx context.Context, id tier.ID, index uint64) (*snapshot, error) {
	s, err := h.fetchSnapshot(ctx, background, h.packers(id), id, index)
	if err == nil || !h.ledger.Status().WantCheckpoint {
		return s, err
	}
	// Without room in the log the shard can get no new host, and without a checkpoint there is no room.
	if r := h.runner(id); r != nil {
		return h.ownSnapshot(ctx, id, index)
	}
	c, err := h.replayed(ctx, id, newest, index)
	if err != nil || c.Unsound != nil {
		return nil, errors.Join(err, errNoCopy)
	}
	packed, err := c.Snapshot(index)()
	return &snapshot{index: max(index, c.Index), packed: packed}, err
}
