package host

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

func TestACopyThatIsBehindIsPackedOnceItCoversTheCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queued, wanted = 60, 3
		h := New(Config{Log: slog.New(slog.DiscardHandler), Tamper: func(_ *tier.Copy, it *tier.Item) *tier.Item {
			time.Sleep(time.Second)
			return it
		}})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		r := newRunner(ctx, h, 0)
		r.copy = tier.NewCopy(0, h.Shop)
		r.publish()
		h.runners[0], h.applied = r, queued
		for index := uint64(1); index <= queued; index++ {
			r.push(task{item: &tier.Item{Index: index, Cut: &state.Cut{Time: clock.Time(index) * clock.Time(time.Second)}}})
		}
		go func() {
			for r.work(r.take()) && r.wake.Wait(ctx) {
				continue
			}
		}()
		began := time.Now()
		at, _, err := h.freeze(ctx, r, wanted)
		if took := time.Since(began); err != nil || at != wanted || took != wanted*time.Second {
			t.Errorf("it was taken at entry %d, after %v: %v", at, took, err)
		}
		time.Sleep(queued * time.Second)
	})
}

func TestASnapshotCanBeCheckedForTwoMinutesAtFullSize(t *testing.T) {
	const entries, perS = 3 << 20, 16_000
	h, s := New(Config{}), state.New()
	for index := uint64(1); index <= entries; index++ {
		h.noteApplied(index, s)
	}
	for index, known := range map[uint64]bool{1: false, entries - 120*perS: true, entries - pagePrints: true, entries: true, entries + 1: false} {
		if _, err := h.sumAt(index); (err == nil) != known {
			t.Errorf("entry %d of %d: %v", index, entries, err)
		}
	}
}
