package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// crossingsRest is the most that the shards are left alone between two rounds.
const crossingsRest = 250 * time.Millisecond

// crossings finds when links were last probed. All who ask at about one time share one question
// to the shards, whatever their links, so no number of readers keeps out another, or a look-up.
type crossings struct {
	// turn is held during a round and the rest after it.
	turn sync.Mutex

	mu    sync.Mutex
	known map[verdict.Link]crossing
	next  *crossingRound
}

// crossing is when a link was last probed, as of a cut.
type crossing struct{ probed, cut clock.Time }

type crossingRound struct {
	links map[verdict.Link]clock.Time
	cut   clock.Time
	done  chan struct{}
	err   error
}

// last returns when a probe crossed the link. If that is over state.StaleAfter ago, no later one is known.
func (c *crossings) last(ctx context.Context, v *View, link verdict.Link) (clock.Time, error) {
	c.mu.Lock()
	seen, ok := c.known[link]
	if ok && v.Time.Sub(seen.cut) <= retakeAfter {
		c.mu.Unlock()
		return seen.probed, nil
	}
	if c.next == nil {
		c.next = &crossingRound{links: map[verdict.Link]clock.Time{}, done: make(chan struct{})}
		go c.ask(v.node, c.next)
	}
	round := c.next
	round.links[link], round.cut = 0, max(round.cut, v.Time)
	c.mu.Unlock()
	if v.Now.Sub(seen.probed) <= state.StaleAfter {
		return seen.probed, nil
	}
	select {
	case <-round.done:
		return round.links[link], round.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}

func (c *crossings) ask(n *Node, round *crossingRound) {
	c.turn.Lock()
	defer c.turn.Unlock()
	c.mu.Lock()
	c.next = nil
	c.mu.Unlock()

	began, links := time.Now(), slices.Collect(maps.Keys(round.links))
	var fleet bool
	n.inspect(func(s *state.State) { fleet = s.HasFleet() })
	round.err = n.look(round.cut, false, func(e engine.Lookup) {
		for i, last := range e.EachProbed(links, fleet) {
			round.links[links[i]] = last.At
		}
	})
	if round.err == nil {
		c.keep(round)
	}
	close(round.done)
	time.Sleep(min(restFactor*time.Since(began), crossingsRest))
}

func (c *crossings) keep(round *crossingRound) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.known == nil {
		c.known = map[verdict.Link]crossing{}
	}
	maps.DeleteFunc(c.known, func(_ verdict.Link, old crossing) bool { return round.cut.Sub(old.cut) > usableFor })
	for link, probed := range round.links {
		c.known[link] = crossing{probed, round.cut}
	}
}
