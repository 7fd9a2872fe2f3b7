package host

import (
	"context"
	"io"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/tier"
)

// A checkpoint holds every shard, so a busy cluster can afford few. Between them each node stashes
// its own copies on its own disk, and after a power loss they go on from there.
const (
	// A copy is stashed once it has worked for cheapRatio times what that costs.
	cheapRatio = 20
	// One that costs over cheapCost waits for costlyRatio times that. If it speaks it leaves that to its twin, since after
	// a restart the first to be ready speaks. It tries again at speakerRatio, as the cost may have been a passing stall.
	cheapCost    = 150 * time.Millisecond
	costlyRatio  = 40
	speakerRatio = 200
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
	err := h.ledger.ReadStash(r.id.String(), func(packed io.Reader) (err error) {
		c, err = tier.ReadCopy(r.id, h.Shop, packed)
		return err
	})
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
}

// due is told whether the watermark waits for the copy, though a twin could stash in its place.
func (s *stash) due(worked time.Duration, speaks bool) bool {
	unsaved := worked - s.worked
	if s.cost <= cheapCost {
		return unsaved >= cheapRatio*max(s.cost, leastCost)
	}
	if speaks {
		return unsaved >= speakerRatio*s.cost
	}
	return unsaved >= costlyRatio*s.cost
}

// speaksBesideTwin reports whether this copy gave its shard's last output, while another is ready.
func (r *runner) speaksBesideTwin() (speaks bool) {
	self := r.host.self
	r.host.Inspect(func(b *tier.Book) {
		line := &b.Shards[r.id]
		isTwin := func(host tier.Host) bool { return host.Addr != self && b.Ready(r.id, host) }
		speaks = line.Author == tier.AuthorOf(self) && slices.ContainsFunc(line.Hosts, isTwin)
	})
	return speaks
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
	s.of = c
	if c == nil || !r.current.Load() || !s.due(worked, r.speaksBesideTwin()) {
		return nil
	}
	s.gone, s.worked = false, worked
	return h.saveStash(ctx, r, s)
}

func (h *Host) saveStash(ctx context.Context, r *runner, s *stash) error {
	index := h.lastApplied()
	endTurn, err := h.awaitPackingTurn(ctx, r, index)
	if err != nil {
		return err
	}
	defer endTurn()
	began := time.Now()
	defer func() { s.cost = time.Since(began) }()
	index, pack, err := h.freeze(ctx, r, index)
	if err != nil {
		return err
	}
	return h.ledger.SaveStash(r.id.String(), index, func(w io.Writer) error {
		defer endTurn() // The next need not wait for the fsync.
		return pack(w)
	})
}
