package host

import (
	"context"
	"io"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/tier"
)

// A standby with standbyBytes of items takes a new snapshot, however little work they are. At four times that it has failed to, and starts again.
const standbyBytes = 64 << 20

// A node that holds standbyMemory of its limit keeps none. It would soon refuse new flows.
const standbyMemory = 0.8

// standby is a snapshot of a shard that runs elsewhere, and every item since.
type standby struct {
	// saved is nil until the first has come. The last was asked for at asked.
	saved *snapshot
	asked time.Time
	items []*tier.Item
	bytes int
}

// standbys are guarded by the host's lock.
type standbys [tier.Count]*standby

func (all *standbys) note(it *tier.Item) {
	var kept *tier.Item
	for id, s := range all {
		if s == nil || !it.For.Has(tier.ID(id)) {
			continue
		}
		if kept == nil {
			kept = it.Detached()
		}
		s.items = append(s.items, kept)
		s.bytes += kept.Size()
		if s.bytes > 4*standbyBytes {
			all.drop(tier.ID(id))
		}
	}
}

func (all *standbys) saved() (set tier.Set) {
	for id, s := range all {
		if s != nil && s.saved != nil {
			set |= 1 << id
		}
	}
	return set
}

func (all *standbys) drop(id tier.ID) {
	if s := all[id]; s != nil {
		s.replace(nil)
		all[id] = nil
	}
}

func (all *standbys) keepOnly(wanted tier.Set) {
	for _, id := range tier.All() {
		if !wanted.Has(id) {
			all.drop(id)
		}
	}
}

// handTo starts a new runner's queue at its shard's snapshot, if there is one.
func (all *standbys) handTo(r *runner) {
	s := all[r.id]
	all[r.id] = nil
	if s == nil || s.saved == nil {
		return
	}
	r.standby, r.from = s.saved, s.saved.index
	for _, it := range s.items {
		r.push(task{item: it})
	}
}

// replace also forgets the items that the next snapshot covers.
func (s *standby) replace(next *snapshot) {
	if s.saved != nil {
		go s.saved.Release() // The log must not wait for the disk.
	}
	s.saved = next
	s.items = slices.DeleteFunc(s.items, func(it *tier.Item) bool {
		covered := next == nil || it.Index <= next.index
		if covered {
			s.bytes -= it.Size()
		}
		return covered
	})
}

// keepStandbys fetches one snapshot at a time.
func (h *Host) keepStandbys(ctx context.Context) {
	for wait.Sleep(ctx, 2*reviewEvery) {
		id, s, index := h.dueStandby()
		if s == nil {
			continue
		}
		next, err := h.fetchSnapshot(ctx, id, index)
		if err != nil {
			h.Log.Debug("cannot stand by for a shard", "shard", id, "error", err)
			continue
		}
		h.mu.Lock()
		if h.standbys[id] == s {
			s.replace(next)
		} else {
			go next.Release()
		}
		h.mu.Unlock()
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.standbys.keepOnly(0)
}

// dueStandby returns the one that has waited longest for a snapshot, and the entry that this must cover.
func (h *Host) dueStandby() (id tier.ID, due *standby, index uint64) {
	// A node that is short of disk or memory has better uses for them, and a late one for its link.
	short, late := h.ledger.Status().Disk.Short, h.Behind()
	h.mu.Lock()
	defer h.mu.Unlock()
	wanted := h.book.Standbys(h.self)
	if short || h.draining.Load() || h.Memory != nil && h.Memory() > standbyMemory {
		wanted = 0
	}
	for other, at := range h.disputes {
		// The copy that was saved may be the spoilt one.
		if time.Since(at) < disputeLasts {
			wanted &^= 1 << other
		}
	}
	h.standbys.keepOnly(wanted)
	for _, other := range tier.All() {
		if !wanted.Has(other) || late {
			continue
		}
		if h.standbys[other] == nil {
			h.standbys[other] = new(standby)
		}
		s, line := h.standbys[other], &h.book.Shards[other]
		age := time.Since(s.asked)
		stale := s.saved == nil && age > time.Second || line.StandbyDue(age) || s.bytes > standbyBytes && age > time.Second
		if stale && !h.silentFor(other, quietAfter) && (due == nil || s.asked.Before(due.asked)) {
			id, due = other, s
		}
	}
	if due != nil {
		due.asked = time.Now()
	}
	return id, due, h.applied
}

// loadStandby returns nil if the copy must be loaded some other way.
func (r *runner) loadStandby() *tier.Copy {
	began := time.Now()
	packed, w := io.Pipe()
	defer packed.Close()
	go func() {
		defer r.standby.Release()
		w.CloseWithError(r.standby.CopyTo(w))
	}()
	c, err := tier.ReadCopy(r.id, r.host.Shop, packed)
	if err != nil {
		r.host.Log.Warn("cannot use a standby's snapshot, so the copy takes longer to load", "shard", r.id, "error", err)
		r.host.reload(r)
		return nil
	}
	r.host.stoodIn.Add(1)
	r.host.Log.Info("started a copy from its standby", "shard", r.id, "took", time.Since(began).Round(time.Millisecond))
	return c
}

// StandbysStarted counts the copies that this node has started from its standbys.
func (h *Host) StandbysStarted() uint64 { return h.stoodIn.Load() }
