package host

import (
	"context"
	"errors"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/tier"
)

const (
	// gatherFor lets the shards that are lost together share one reading of the log.
	gatherFor  = 20 * time.Millisecond
	retryAfter = 200 * time.Millisecond
	// A twin that runs is asked for this long, since to replay the log costs far more.
	twinPatience = 30 * time.Second
)

// load returns a copy that covers all before the queue, or nil if the runner was stopped.
func (r *runner) load() *tier.Copy {
	if r.stashed {
		return r.unstash()
	}
	if r.standby != nil {
		return r.loadStandby()
	}
	for began, tried := time.Now(), false; r.ctx.Err() == nil; wait.Sleep(r.ctx, retryAfter) {
		var c *tier.Copy
		source := "its twin"
		// Twins that give the log nothing would only be waited for, so they are asked once the log has failed too.
		if tried || !r.host.isStuck(r.id) {
			c = r.copyTwin(r.from)
		}
		tried = true
		if c == nil && (time.Since(began) > twinPatience || !r.host.hasTwin(r.id)) {
			var err error
			source = "the checkpoint and the log"
			if c, err = r.replay(); err != nil && !errors.Is(err, context.Canceled) {
				r.host.complain(err)
			}
		}
		if c != nil {
			r.host.Log.Debug("loaded a shard", "shard", r.id, "from", source, "took", time.Since(began).Round(time.Millisecond))
			return c
		}
	}
	return nil
}

// replay gives up if a twin gets there first.
func (r *runner) replay() (*tier.Copy, error) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	if !r.host.hasTwin(r.id) {
		go func() {
			defer cancel()
			for wait.Sleep(ctx, time.Second) && !r.host.hasTwin(r.id) {
				continue
			}
		}()
	}
	c := r.skipped(ctx)
	if c != nil {
		return c, nil
	}
	return r.host.replayed(ctx, r.id, newest, r.from)
}

// hasTwin reports whether another node seems to be running the shard.
func (h *Host) hasTwin(id tier.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.stuck().Has(id) && slices.ContainsFunc(h.book.Shards[id].Hosts, func(host tier.Host) bool { return host.Addr != h.self && h.book.Ready(id, host) })
}

// origin is the checkpoint that a rebuild starts from, counted back from the newest.
type origin int

const newest, beforeNewest origin = 0, 1

// rebuild is one reading of this node's checkpoint and log. The rest may be read once done is closed.
type rebuild struct {
	wanted tier.Set
	upTo   uint64
	// It is called off once all who waited for it have gone.
	waiting int
	ctx     context.Context
	cancel  context.CancelFunc

	done   chan struct{}
	copies []*tier.Copy
	err    error
}

// replayed makes a copy, as of index or later, from nothing but this node's disk.
func (h *Host) replayed(ctx context.Context, id tier.ID, o origin, index uint64) (*tier.Copy, error) {
	h.mu.Lock()
	if h.ctx == nil || h.ctx.Err() != nil {
		h.mu.Unlock()
		return nil, errNoCopy
	}
	if h.rebuilds[o] == nil {
		h.rebuilds[o] = &rebuild{done: make(chan struct{})}
		h.rebuilds[o].ctx, h.rebuilds[o].cancel = context.WithCancel(h.ctx)
		h.jobs.Go(func() { h.runRebuild(o) })
	}
	job := h.rebuilds[o]
	job.wanted, job.upTo = job.wanted|1<<id, max(job.upTo, index)
	job.waiting++
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		if job.waiting--; job.waiting == 0 && job != h.rebuilds[o] {
			job.cancel()
		}
	}()
	select {
	case <-job.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if job.err != nil {
		return nil, job.err
	}
	return job.copies[slices.IndexFunc(job.copies, func(c *tier.Copy) bool { return c.ID == id })], nil
}

func (h *Host) runRebuild(o origin) {
	wait.Sleep(h.ctx, gatherFor)
	h.mu.Lock()
	job := h.rebuilds[o]
	if h.rebuilds[o] = nil; job.waiting == 0 {
		job.cancel()
	}
	h.mu.Unlock()
	defer close(job.done)
	defer h.ledger.Hold()()
	began := time.Now()
	// An older checkpoint will do if the newest has rotted, and so will the log's start.
	starts := append([]uint64{0}, h.ledger.Checkpoints()...)
	for _, from := range slices.Backward(starts[:max(1, len(starts)-int(o))]) {
		replay, err := h.replayFrom(from, job)
		if job.err = errors.Join(job.err, err); err == nil {
			job.copies, job.err = replay.Copies, nil
			if from > 0 {
				h.Log.Info("rebuilt shards from the checkpoint and the log", "shards", len(job.copies), "index", from, "took", time.Since(began).Round(time.Millisecond))
			}
		}
		if !errors.Is(err, ledger.ErrCorrupt) && !errors.Is(err, ledger.ErrNoCheckpoint) {
			return
		}
	}
}

func (h *Host) replayFrom(from uint64, job *rebuild) (*tier.Replay, error) {
	replay, err := h.ReplayCheckpoint(job.ctx, from, job.wanted)
	if err != nil {
		return nil, err
	}
	replay.Tamper = h.TamperReplay
	err = h.ReadLog(job.ctx, from+1, job.upTo, func(index uint64, entry []byte) error {
		replay.Apply(index, entry)
		return nil
	})
	if err != nil {
		return nil, err
	}
	replay.Flush()
	return replay, job.ctx.Err()
}

// ReadLog visits every entry from one up to another that the host has been given. The ledger learns a little later that it was applied.
func (h *Host) ReadLog(ctx context.Context, from, to uint64, visit func(index uint64, entry []byte) error) error {
	if from > to {
		return nil
	}
	for h.ledger.Status().Applied < to {
		if !wait.Sleep(ctx, time.Millisecond) {
			return ctx.Err()
		}
	}
	return h.ledger.ReadLog(ctx, from, to, visit)
}
