package host

import (
	"context"
	"errors"
	"slices"
	"time"

	"hopscope/internal/tier"
)

const (
	// restartAfter is how long a shard may be silent, with a copy that is unsound, before it starts afresh.
	// That leaves a sound twin time to restart.
	restartAfter = 10 * time.Second
	// handoverAfter is the same for a copy that still counts. It comes first, since it loses nothing.
	handoverAfter = restartAfter / 2
	// overruleEvery keeps two nodes that compute differently from overruling each other without end.
	overruleEvery = 5 * time.Minute
	// A shard that is wrecked again within rewindEvery may have the cause in its checkpoint.
	rewindEvery = 5 * time.Minute
)

func (r *runner) disown(cause error) {
	r.publish()
	r.kept.clear()
	if r.copy.Dissents() {
		r.dispute()
	}
	if !errors.Is(cause, tier.ErrAstray) {
		r.host.complain(cause)
	}
}

func (r *runner) alarm() {
	r.settle()
	r.host.differed.Add(1)
	r.host.propose(tier.Command{Differed: &r.id}.Entry(0))
}

func (r *runner) replace(c *tier.Copy) {
	r.copy = c
	r.publish()
}

// thirdCopy passes over the newest checkpoint if it can: a copy is spoilt some time before it shows, and may have been saved in between.
// The one before may be far older, or no longer lead to this generation.
func (r *runner) thirdCopy() (*tier.Copy, error) {
	ctx, cancel := context.WithTimeout(r.ctx, longestDispute/2)
	defer cancel()
	if c, err := r.host.replayed(ctx, r.id, beforeNewest, r.copy.Index); err == nil && (c.Unsound == nil || c.Seconds(r.copy)) {
		return c, nil
	}
	return r.host.replayed(r.ctx, r.id, newest, r.copy.Index)
}

// judge has a third copy, from this node's disk, decide between one that dissents and the log.
func (r *runner) judge() {
	r.judged = r.copy.Unsound
	third, err := r.thirdCopy()
	switch {
	case r.ctx.Err() != nil:
	case err == nil && third.Seconds(r.copy) && time.Since(r.upheldAt) > overruleEvery:
		r.host.Log.Error("a replay agrees with this node's copy of a shard, so the copy that spoke is overruled", "shard", r.id)
		r.judged, r.upheld, r.upheldAt = third.Unsound, third.Unsound, time.Now()
		r.replace(third)
	case err == nil && third.Unsound == nil:
		r.replace(third)
		fallthrough
	default:
		r.alarm()
	}
}

// heal replaces an unsound copy, or has the log go on from it.
func (r *runner) heal() {
	if r.copy.Dissents() && !errors.Is(r.copy.Unsound, r.judged) {
		if r.judge(); r.copy.Unsound == nil {
			return
		}
	}
	h, cause := r.host, r.copy.Unsound
	upheld := errors.Is(cause, r.upheld)
	if !upheld && (r.takeTwin() || r.revive()) {
		return
	}
	// With no twin, nothing can follow on from the outputs in the log.
	counts, patience := r.copy.Listening && !r.copy.Dissents(), restartAfter
	if counts {
		patience = handoverAfter
	}
	h.mu.Lock()
	silent, next, idle := h.silentFor(r.id, patience), h.book.Generation+1, r.queued.Load() == 0
	h.mu.Unlock()
	switch {
	// A birth may be in the queue, but not in an empty one.
	case next != r.copy.Generation+1 && !idle:
	case upheld:
		h.propose(tier.Command{Handover: next, Overruled: 1 << r.id}.Entry(0))
	case !silent:
	case counts:
		h.Log.Warn("no copy of a shard can follow on from the log, so all go on from what they have counted", "shard", r.id)
		h.propose(tier.Command{Handover: next}.Entry(0))
	default:
		h.Log.Error("a shard has no sound copy left, so it starts afresh", "shard", r.id, "cause", cause)
		h.propose(tier.Command{Restart: next, Lost: 1 << r.id}.Entry(0))
	}
}

// revive rebuilds a copy that has nothing left from this node's disk, once. That fails only if the log itself makes it crash.
func (r *runner) revive() bool {
	if r.copy.Listening || errors.Is(r.copy.Unsound, r.revived) {
		return false
	}
	r.revived = r.copy.Unsound
	again, err := r.host.replayed(r.ctx, r.id, newest, r.copy.Index)
	if err != nil || again.Unsound != nil && !again.Listening {
		return r.ctx.Err() != nil || r.rewind()
	}
	r.alarm()
	r.replace(again)
	return true
}

// rewind goes on from this node's last checkpoint, without the entries that wreck the shard.
func (r *runner) rewind() bool {
	h, saved := r.host, r.host.ledger.Checkpoints()
	if len(saved) == 0 || time.Since(r.rewoundAt) < rewindEvery {
		return false
	}
	r.rewoundAt = time.Now()
	from, err := h.ReplayCheckpoint(r.ctx, slices.Max(saved), 1<<r.id)
	if err != nil {
		return false
	}
	h.mu.Lock()
	line := h.book.Shards[r.id]
	h.mu.Unlock()
	// What a shard held before it started afresh has been counted as unplaced already.
	if from.Book.Shards[r.id].Forfeit != line.Forfeit || !r.copy.Rewind(from.Copies[0], line.Held()) {
		return false
	}
	h.Log.Error("the log makes a shard crash, so it goes on from the last checkpoint", "shard", r.id)
	r.alarm()
	r.publish()
	return true
}

func (r *runner) takeTwin() bool {
	twin := r.copyTwin(r.copy.Index)
	if twin == nil {
		return false
	}
	// To crash where the twin has not, or to be overruled, is to differ too.
	if !errors.Is(r.copy.Unsound, tier.ErrAstray) && !errors.Is(r.copy.Unsound, tier.ErrDiffers) {
		r.alarm()
	}
	r.replace(twin)
	return true
}
