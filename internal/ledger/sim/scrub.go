package sim

import (
	"bytes"
	"errors"

	"hopscope/internal/ledger/store"
)

// scrub mends rotted segments from any running node, whatever the network's state.
func (l *life) scrub() {
	w, applied := l.world, min(l.applier.Applied, l.core.Committed())
	for _, segment := range l.store.Segments() {
		rot, err := l.store.Inspect(segment, applied)
		if errors.Is(err, store.ErrNoSpace) {
			return
		}
		switch must(err); {
		case rot == nil:
		case w.Faults["flipped bit"] == 0:
			w.failf("%s finds rot on a sound disk: %v", l.addr, rot.Cause)
		case rot.To <= applied:
			l.mend(rot)
		}
	}
}

func (l *life) mend(rot *store.Rot) {
	for _, peer := range l.world.used() {
		var copied bytes.Buffer
		if !peer.running() || peer.life.core.Committed() < rot.To || peer.life.store.CopyEntries(rot.From, rot.To, &copied) != nil {
			continue
		}
		if err := l.store.Mend(rot, &copied); !errors.Is(err, store.ErrNoSpace) {
			must(err)
			l.world.Faults["rot that was mended"]++
		}
		return
	}
}

// backfill fetches one piece of the entries that the node has skipped.
func (l *life) backfill() {
	w := l.world
	for _, gap := range l.store.Gaps(w.now) {
		for _, peer := range w.used() {
			var copied bytes.Buffer
			if !peer.running() || peer.life.core.Committed() < gap.To || peer.life.store.CopyPiece(w.now, gap.From, gap.To, &copied) != nil {
				continue
			}
			if _, err := l.store.Fill(w.now, gap, &copied); err == nil {
				w.Faults["gap that was filled"]++
				return
			}
		}
	}
}
