package host

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"hopscope/internal/base/scavenger"
	"hopscope/internal/base/wait"
	"hopscope/internal/tier"
)

const (
	// A twin that sends nothing for stallAfter is given up, and far sooner if it gives the log nothing either.
	stallAfter    = 20 * time.Second
	headerIndex   = "Hopscope-Index"
	headerHistory = "Hopscope-History"
)

// priority says whether a snapshot competes with the log for a link. All nodes fetch a checkpoint's at once, and would fill every queue.
type priority string

const urgent, background priority = "urgent", "background"

// patience is how long a sender may be quiet. A checkpoint's snapshot that has begun to come is already made, however
// its shard fares. It pauses whenever either end yields to the log, and a node that is behind that sees shards as stuck.
func (p priority) patience(begun, stuck bool) time.Duration {
	if !stuck || begun && p == background {
		return stallAfter
	}
	return quietAfter
}

func (h *Host) serveSnapshot(w http.ResponseWriter, r *http.Request, id tier.ID) error {
	index, err := strconv.ParseUint(r.FormValue("index"), 10, 64)
	if err != nil {
		return err
	}
	// A new copy loads as the snapshot is packed, and needs neither node's disk.
	if priority(r.FormValue("priority")) == urgent {
		h.awaitCut(r.Context())
		index, pack, err := h.freeze(r.Context(), h.runner(id), max(index, h.lastApplied()))
		if err != nil {
			return err
		}
		return h.sendSnapshot(w, r, index, func() error { return pack(impatient{w}) })
	}
	s, err := h.ownSnapshot(r.Context(), id, index)
	if err != nil {
		return err
	}
	defer s.Release()
	return h.sendSnapshot(w, r, s.index, func() error {
		w.Header().Set("Content-Length", strconv.FormatInt(s.Size(), 10))
		return s.CopyTo(scavenger.NewWriter(r.Context(), w, h.ConnOf(r)))
	})
}

func (h *Host) sendSnapshot(w http.ResponseWriter, r *http.Request, index uint64, send func() error) error {
	history, err := h.historyAt(r.Context(), index)
	if err != nil {
		return err
	}
	w.Header().Set(headerHistory, history)
	w.Header().Set(headerIndex, fmt.Sprint(index))
	if err := send(); err != nil {
		h.Log.Debug("cannot send a shard", "error", err)
		panic(http.ErrAbortHandler) // A part must not pass for the whole.
	}
	return nil
}

// impatient gives up on a caller that has stopped reading.
type impatient struct{ http.ResponseWriter }

func (w impatient) Write(p []byte) (int, error) {
	if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(stallAfter)); err != nil {
		return 0, err
	}
	return w.ResponseWriter.Write(p)
}

// fetchSnapshot gets a snapshot for a checkpoint, as of index or later, from the first host to give one.
func (h *Host) fetchSnapshot(ctx context.Context, id tier.ID, index uint64) (s *snapshot, _ error) {
	failure := fmt.Errorf("no node gave a copy of %v", id)
	for _, addr := range h.packers(id) {
		var err error
		if addr == h.self {
			own, cancel := context.WithTimeout(ctx, stallAfter)
			s, err = h.ownSnapshot(own, id, index)
			cancel()
		} else {
			err = h.receive(ctx, background, addr, id, index, func(index uint64, body *progress) (err error) {
				s, err = h.spool(index, func(w io.Writer) error {
					_, err := io.Copy(w, body)
					return err
				})
				return err
			})
		}
		if err == nil {
			return s, nil
		}
		failure = errors.Join(failure, err)
	}
	return nil, failure
}

// copyTwin returns another node's copy, as of index or later, or nil.
func (r *runner) copyTwin(index uint64) (c *tier.Copy) {
	h := r.host
	for _, addr := range h.others(r.id) {
		err := h.receive(r.ctx, urgent, addr, r.id, index, func(_ uint64, body *progress) (err error) {
			c, err = tier.ReadCopy(r.id, h.Shop, body)
			if err != nil && !body.broken {
				h.complain(err)
			}
			return err
		})
		if err == nil {
			return c
		}
		h.Log.Debug("cannot copy a shard", "shard", r.id, "error", err)
	}
	return nil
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

// receive gives take another node's snapshot as it comes, with the entry that it covers: index or a later one.
func (h *Host) receive(ctx context.Context, p priority, addr string, id tier.ID, index uint64, take func(index uint64, body *progress) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var body progress
	var begun atomic.Bool
	go func() {
		defer cancel()
		body.watch(ctx, func(quiet time.Duration) bool {
			return !slices.Contains(h.others(id), addr) || quiet >= p.patience(begun.Load(), h.isStuck(id))
		})
	}()
	return h.call(ctx, addr, fmt.Sprintf("%v/snapshot?index=%d&priority=%s", id, index, p), nil, func(r *http.Response) error {
		begun.Store(true)
		index, err := strconv.ParseUint(r.Header.Get(headerIndex), 10, 64)
		if err != nil {
			return err
		}
		if err := h.checkHistory(ctx, index, r.Header.Get(headerHistory)); err != nil {
			return err
		}
		body.Reader = r.Body
		if p == background {
			body.Reader = &yielding{r.Body, ctx, h.Behind}
		}
		return take(index, &body)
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

// progress tells a sender that has stopped from a reader that is busy.
type progress struct {
	io.Reader
	bytes atomic.Int64
	// digesting is set between reads.
	digesting atomic.Bool
	// broken is set once the transfer itself has failed.
	broken bool
}

// watch returns once hopeless says so of the time since the last byte. It counts its own steps,
// so that a stall of this process is not taken for the sender's.
func (p *progress) watch(ctx context.Context, hopeless func(quiet time.Duration) bool) {
	const step = 100 * time.Millisecond
	for seen, quiet := int64(0), time.Duration(0); wait.Sleep(ctx, step); {
		if now := p.bytes.Load(); now > seen || p.digesting.Load() {
			seen, quiet = now, 0
		} else if quiet += step; hopeless(quiet) {
			return
		}
	}
}

func (p *progress) Read(into []byte) (int, error) {
	p.digesting.Store(false)
	n, err := p.Reader.Read(into)
	p.digesting.Store(true)
	p.bytes.Add(int64(n))
	p.broken = p.broken || err != nil && !errors.Is(err, io.EOF)
	return n, err
}
