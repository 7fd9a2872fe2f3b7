package server

import (
	"cmp"
	"context"
	"slices"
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
// Past the controllers' allowance, one with moves gets every second reading, and one that is only watching every third,
// or every fifth while its traffic meets no fault.
const (
	readingLife  = 900 * time.Millisecond
	movingLife   = readingLife + time.Second
	watchingLife = readingLife + 2*time.Second
	calmLife     = readingLife + 4*time.Second
	// readingsAtOnce keeps controllers that start together from filling the shards' queues.
	readingsAtOnce = 8
)

// keptWays holds the last look at each site.
type keptWays struct {
	sites sync.Map
	// looking has an element for each look that is under way.
	looking chan struct{}
}

type siteLook struct {
	// turn is full while a reader has the rest.
	turn  chan struct{}
	taken time.Time
	ways  api.SiteWays
	calm  bool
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
	if !last.due(asked, counted, lifeOfReading(overdrawn, watching, last.calm)) {
		return last.ways, last.err
	}
	patience := readerPatience
	if !watching {
		patience = quorumTimeout
	}
	select {
	case k.looking <- struct{}{}:
		defer func() { <-k.looking }()
		last.take(v, site)
	case <-time.After(patience):
		if last.taken.IsZero() {
			return api.SiteWays{}, throttled(fullPressure, "many controllers are waiting for their first reading")
		}
	case <-ctx.Done():
		return api.SiteWays{}, ctx.Err()
	}
	return last.ways, last.err
}

func (l *siteLook) take(v *View, site string) {
	ctx, cancel := context.WithTimeout(context.Background(), lookTimeout)
	defer cancel()
	l.taken, l.err = time.Now(), nil
	cost, err := v.node.host.LookAtSites(ctx, v.Time, func(e engine.Lookup) { l.ways = e.Ways(site, v.Verdicts) })
	if err != nil {
		l.err = api.Errorf(api.NoQuorum, "the site's shard is being loaded, or is out of this node's reach: %v", err)
	}
	l.ways.AsOf = cmp.Or(l.ways.AsOf, v.Time)
	l.calm = !slices.ContainsFunc(l.ways.Prefixes, func(row api.PrefixWays) bool {
		return row.Traffic.Crosses != nil || row.By[row.InUse].Crosses != nil
	})
	v.node.classes.controllers.spendAtMost(cost, watchingLife, time.Now())
}

func (l *siteLook) due(now time.Time, counted clock.Time, life time.Duration) bool {
	if l.err != nil {
		return now.Sub(l.taken) > readingLife
	}
	return l.taken.IsZero() || now.Sub(l.taken) > life && counted > l.ways.AsOf
}

func lifeOfReading(overdrawn, watching, calm bool) time.Duration {
	switch {
	case !overdrawn:
		return readingLife
	case watching && calm:
		return calmLife
	case watching:
		return watchingLife
	}
	return movingLife
}
