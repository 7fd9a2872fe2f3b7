package server

import (
	"errors"
	"io"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/tier"
)

// machine is the node as the ledger sees it.
type machine struct{ *Node }

func (m machine) Apply(index uint64, entry []byte) {
	if err := m.apply(index, entry); err != nil {
		// Returning now would tell readers that this node is current.
		m.fail(err)
		<-m.closing
	}
}

// apply returns an error only if the node must stop.
func (m machine) apply(index uint64, entry []byte) error {
	m.applying.Lock()
	defer m.applying.Unlock()
	// A failed Restore leaves our state as it was, though the ledger starts over.
	if index <= m.applied || m.halted {
		return nil
	}
	before := m.state.Summary()
	m.mu.Lock()
	out := m.state.Apply(entry)
	m.mu.Unlock()
	if !errors.Is(out.Err, state.ErrNewerEntry) {
		for _, c := range m.checkpoints.open {
			c.Add(index, entry)
		}
		m.host.Apply(index, m.state, &out)
	}
	if m.halted = errors.Is(out.Err, state.ErrNewerEntry); m.halted {
		return out.Err
	}
	m.applied = index
	m.seen.follow(&out.Work)
	m.proposals.deliver(out)
	if cut := out.Work.Cut; cut != nil {
		m.cutResults.Store(cut.Results)
		m.clocks.sawCut(cut.Time)
		m.considerCheckpoint(before.Cut, cut.Time)
	} else if m.state.Summary().Watermark != before.Watermark {
		m.answered.Fire()
	}
	return nil
}

// Restore reads no shard. Those that this node hosts are loaded once it knows which they are.
func (m machine) Restore(index uint64, checkpoint io.Reader) error {
	began := time.Now()
	saved, err := tier.ReadCheckpoint(checkpoint, 0)
	if err != nil {
		return err
	}
	fast := saved.State
	m.applying.Lock()
	defer m.applying.Unlock()
	if index < m.applied {
		return nil // The ledger has started over, and we have not.
	}
	for _, c := range m.checkpoints.open {
		c.Skip()
	}
	m.mu.Lock()
	m.state, m.applied = fast, index
	m.mu.Unlock()
	m.checkpoints.saved.Store(int64(saved.Book.Busy))
	m.checkpoints.generation.Store(int64(saved.Book.Generation))
	m.host.Restore(index, saved)
	m.cutResults.Store(fast.Totals.Results)
	m.clocks.sawCut(fast.Time())
	m.answered.Fire()
	m.log.Info("restored a checkpoint", "index", index, "took", time.Since(began).Round(time.Millisecond))
	return nil
}
