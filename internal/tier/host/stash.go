package host

import (
	"context"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/tier"
)

// A checkpoint holds every shard, so a busy cluster can afford few. Between them each node stashes
// its own copies on its own disk, and after a power loss they go on from there.
const (
	// A copy is stashed once it has worked for stashAfter, or thriftyRatio times what that costs if this is less.
	// It always works for leastRatio times the cost.
	stashAfter   = 3 * time.Second
	thriftyRatio = 20
	leastRatio   = 2
	// Either copy may speak after a restart, so twins take turns of this length at stashes that are not thrifty.
	stashTurn = 4 * time.Second
	// From this pressure on, inference is short of the cores that stashes take, and only thriftyRatio counts.
	behindPressure = 0.1
	// leastCost stands for a cost that is not yet known, and keeps an idle node from writing.
	leastCost = 5 * time.Millisecond
)

// Attach gives the host its ledger, before it is given any entry. The copies that were stashed get their queues at once.
func (h *Host) Attach(l *ledger.Ledger) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.ledger, h.self = l, l.Status().Self
	checkpoint := l.Status().Disk.Checkpoint
	for _, id := range tier.All() {
		if index := l.Stashed(id.String()); index > checkpoint {
			r := newRunner(context.Background(), h, id)
			r.from, r.stashed, h.runners[id] = index, true, r
		}
	}
}

// unstash returns nil if the copy must be loaded some other way.
func (r *runner) unstash() *tier.Copy {
	h, began := r.host, time.Now()
	var c *tier.Copy
	packed, err := h.ledger.ReadStash(r.id.String())
	if err == nil {
		c, err = tier.RestoreCopy(r.id, h.Shop, packed)
	}
	if err != nil {
		h.Log.Warn("cannot use a stashed copy, so it takes longer to load", "shard", r.id, "error", err)
		h.reload(r)
		return nil
	}
	h.Log.Info("resumed a stashed copy", "shard", r.id, "index", r.from, "took", time.Since(began).Round(time.Millisecond))
	return c
}

// stash is what is known of one shard's file.
type stash struct {
	// gone is set if there is none. Otherwise it is of this copy, when it had worked for so long.
	gone   bool
	of     *tier.Copy
	worked time.Duration
	cost   time.Duration
	// turn is the last in which it was saved.
	turn int64
}

func (s *stash) due(worked time.Duration, pressure float64, hasTurn bool) bool {
	cost := max(s.cost, leastCost)
	if pressure >= behindPressure || !hasTurn {
		return worked-s.worked >= thriftyRatio*cost
	}
	return worked-s.worked >= max(leastRatio*cost, min(stashAfter, thriftyRatio*cost))
}

// turn numbers the present turn at stashing, and reports whether it is this copy's.
func (r *runner) turn() (turn int64, mine bool) {
	turn = r.time.Load() / int64(stashTurn)
	r.host.Inspect(func(b *tier.Book) {
		hosts := b.Shards[r.id].Hosts
		mine = len(hosts) > 0 && hosts[turn%int64(len(hosts))].Addr == r.host.self
	})
	return turn, mine
}

// keepStashes saves one of these shards at a time.
func (h *Host) keepStashes(ctx context.Context, ids []tier.ID) {
	var stashes [tier.Count]stash
	for wait.Sleep(ctx, 2*reviewEvery) {
		for _, id := range ids {
			if err := h.keepStash(ctx, id, &stashes[id]); err != nil && ctx.Err() == nil {
				h.Log.Debug("cannot stash a copy", "shard", id, "error", err)
			}
		}
	}
}

func (h *Host) keepStash(ctx context.Context, id tier.ID, s *stash) error {
	r := h.runner(id)
	if err := ctx.Err(); err != nil {
		return err // The copies are being stopped, and not given up.
	}
	var c *tier.Copy
	if r != nil {
		c = r.sound.Load()
	}
	// What a copy that turned out unsound has stashed may be unsound too.
	// A disk that is only short keeps its stashes: a flood makes it so, just when a replay would take longest.
	if r == nil || s.of != nil && s.of != c || h.ledger.Status().Disk.Tight {
		if s.gone {
			return nil
		}
		*s = stash{gone: true}
		return h.ledger.DropStash(id.String())
	}
	worked := time.Duration(r.worked.Load())
	turn, mine := r.turn()
	if s.of = c; c == nil || !r.current.Load() || !s.due(worked, h.Pressure(), mine && turn != s.turn) {
		return nil
	}
	s.gone, s.worked, s.turn = false, worked, turn
	snapshot, err := h.ownSnapshot(ctx, id, h.lastApplied())
	if err != nil {
		return err
	}
	began := time.Now()
	err = h.ledger.SaveStash(id.String(), snapshot.index, snapshot.packed)
	s.cost = snapshot.cost + time.Since(began)
	return err
}
