package host

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
	"hopscope/internal/tier"
)

func TestAQuestionDoesNotWaitForACopysBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queued = 60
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
		_, err := h.ownAnswer(ctx, 0, clock.Time(2*time.Second), &shard.Question{Topic: shard.AboutReplies})
		if took := time.Since(began); err != nil || took > 3*time.Second {
			t.Errorf("it was answered after %v: %v", took, err)
		}
		time.Sleep(queued * time.Second)
	})
}
