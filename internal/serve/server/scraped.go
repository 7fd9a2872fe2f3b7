package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier/host"
)

const (
	// scrapeWait is all that a scrape waits for the shards. The node's other metrics matter most just when those are too busy to answer.
	scrapeWait = 250 * time.Millisecond
	// longestScrapeRest keeps a large map's figures from lapsing, whatever they cost.
	longestScrapeRest = state.StaleAfter * 2 / 3
)

// scraped keeps what the shards last told the metrics. Scrapes set no pace: it is taken again as the allowance lets it.
type scraped[T any] struct {
	last atomic.Pointer[sighting[T]]
	// asking is held while the shards are asked, and in the rest after it.
	asking sync.Mutex
}

type sighting[T any] struct {
	value T
	at    clock.Time
}

// recent returns what look sees now or, if that is slow or costly, what it saw for an earlier scrape.
func (s *scraped[T]) recent(v *View, look func(engine.Lookup) T) (none T) {
	last := s.last.Load()
	if (last == nil || v.Time.Sub(last.at) > retakeAfter) && s.asking.TryLock() {
		done := make(chan struct{})
		go s.refresh(v, look, done)
		select {
		case <-done:
		case <-time.After(scrapeWait):
		}
	}
	last = s.last.Load()
	if last == nil || v.Now.Sub(last.at) > state.StaleAfter {
		return none
	}
	return last.value
}

// refresh asks the shards, closes done, and rests. It ends a hold on asking.
func (s *scraped[T]) refresh(v *View, look func(engine.Lookup) T, done chan<- struct{}) {
	ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
	defer cancel()
	seen := &sighting[T]{at: v.Time}
	cost, err := v.node.host.Look(ctx, v.Time, host.AtLeisure, func(e engine.Lookup) { seen.value = look(e) })
	if err == nil {
		s.last.Store(seen)
	}
	close(done)
	rest := v.node.classes.scrapes.spend(cost, time.Now())
	time.AfterFunc(min(rest, longestScrapeRest), s.asking.Unlock)
}
