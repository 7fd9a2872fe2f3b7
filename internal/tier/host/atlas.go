package host

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"hopscope/internal/engine"
	"hopscope/internal/model/clock"
)

const (
	// atlasLife is how long another node's atlas is used.
	atlasLife = 3 * time.Second
	// atlasTimeout ends a fetch that its readers may all have left. It is long enough to ask both copies at leisure.
	atlasTimeout = 3 * time.Duration(AtLeisure)
)

// sharedAtlas has all of a node's looks share one fetch. Each costs the solver's node a large part of a second on a large map.
type sharedAtlas struct {
	kept    atomic.Pointer[keptAtlas]
	fetches singleflight.Group
}

type keptAtlas struct {
	*engine.Atlas
	at clock.Time
}

// get always fetches an atlas that is at hand on this node.
func (s *sharedAtlas) get(ctx context.Context, cut clock.Time, haste Haste, atHand bool, fetch func(context.Context) (*engine.Atlas, error)) (*engine.Atlas, error) {
	if kept := s.kept.Load(); kept != nil && cut.Sub(kept.at) < atlasLife && !atHand {
		return kept.Atlas, nil
	}
	period := cut / clock.Time(atlasLife)
	if atHand {
		period = cut
	}
	fetched := s.fetches.DoChan(fmt.Sprintln(period, haste), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), atlasTimeout)
		defer cancel()
		atlas, err := fetch(ctx)
		if err == nil {
			s.kept.Store(&keptAtlas{atlas, cut})
		}
		return atlas, err
	})
	select {
	case result := <-fetched:
		return result.Val.(*engine.Atlas), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
