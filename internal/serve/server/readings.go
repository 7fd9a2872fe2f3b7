package server

import (
	"cmp"
	"context"
	"sync"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/shard"
	"hopscope/internal/tier"
)

// A site is looked at once a second, however many read, and only after its shard has counted more.
// A glance would not do: it may be 10 s old, and waits its turn behind pages, while a controller has 10 s to undo a move.
// Past the controllers' allowance, one with moves gets every second reading, and one that is only watching every third.
const (
	readingLife  = 900 * time.Millisecond
	movingLife   = readingLife + time.Second
	watchingLife = readingLife + 2*time.Second
)

// keptWays holds the last look at each site.
type keptWays struct {
	sites sync.Map
}

type siteLook struct {
	// turn is full while a reader has the rest.
	turn  chan struct{}
	taken time.Time
	ways  api.SiteWays
	err   error
}

// read looks at the site's shard only if that is due.
func (k *keptWays) read(ctx context.Context, v *View, site string, watching bool) (api.SiteWays, error) {
	n, asked := v.node, time.Now()
	kept, _ := k.sites.LoadOrStore(site, &siteLook{turn: make(chan struct{}, 1)})
	last := kept.(*siteLook)
	select {
	case last.turn <- struct{}{}:
		defer func() { <-last.turn }()
	case <-ctx.Done():
		return api.SiteWays{}, ctx.Err()
	}
	var counted clock.Time
	n.host.Inspect(func(b *tier.Book) { counted = b.Shards[shard.Of(site)].Cut })
	overdrawn := n.classes.controllers.spend(0, asked) > 0
	if last.due(asked, counted, lifeOfReading(overdrawn, watching)) {
		var cost time.Duration
		last.taken = time.Now()
		cost, last.err = n.look(v.Time, func(e engine.Lookup) { last.ways = e.Ways(site, v.Verdicts) })
		last.ways.AsOf = cmp.Or(last.ways.AsOf, v.Time)
		n.classes.controllers.spendAtMost(cost, watchingLife, time.Now())
	}
	return last.ways, last.err
}

func (l *siteLook) due(now time.Time, counted clock.Time, life time.Duration) bool {
	if l.err != nil {
		return now.Sub(l.taken) > readingLife
	}
	return l.taken.IsZero() || now.Sub(l.taken) > life && counted > l.ways.AsOf
}

func lifeOfReading(overdrawn, watching bool) time.Duration {
	switch {
	case !overdrawn:
		return readingLife
	case watching:
		return watchingLife
	}
	return movingLife
}
