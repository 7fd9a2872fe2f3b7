package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"hopscope/internal/engine"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier/host"
)

const (
	// A glance is taken again once it is retakeAfter behind the watermark. Readers
	// get the old one meanwhile, unless it is more than usableFor behind.
	retakeAfter = 3 * time.Second
	usableFor   = 10 * time.Second
	maxGlances  = 256
	lookTimeout = 3 * time.Second
	// patientLooks may wait as long as it takes: one reader's, and the two that its last look-up may have left to be retaken.
	patientLooks = 3
	// atlasKey is that of the one glance that asks no shard, and so needs no turn.
	atlasKey = "atlas"
)

// glances keeps readers from holding up inference. Those with the same question
// share one look at the shards, and all looks together have one allowance.
type glances struct {
	flights singleflight.Group
	// turn is full during a look and the rest after it.
	turn    chan struct{}
	waiting atomic.Int32

	mu   sync.Mutex
	kept map[string]glimpse

	paged pagedRecord
	hurt  hurtNetworks
	ways  keptWays

	directory keptDirectory
}

type glimpse struct {
	value any
	at    clock.Time
}

func newGlances() *glances { return &glances{turn: make(chan struct{}, 1), kept: map[string]glimpse{}} }

// glance returns what look saw lately, and the cut at which it did. The value is shared.
func glance[T any](ctx context.Context, v *View, key string, look func(engine.Lookup) T) (value T, at clock.Time, err error) {
	g := v.node.glances
	g.mu.Lock()
	last, ok := g.kept[key]
	g.mu.Unlock()
	if age := v.Time.Sub(last.at); !ok || age > retakeAfter {
		taken := g.flights.DoChan(key, func() (any, error) {
			return g.take(v, key, func(e engine.Lookup) any { return look(e) })
		})
		if !ok || age > usableFor {
			select {
			case result := <-taken:
				if result.Err != nil {
					return value, 0, result.Err
				}
				last = result.Val.(glimpse)
			case <-ctx.Done():
				return value, 0, ctx.Err()
			}
		}
	}
	return last.value.(T), last.at, nil
}

func (g *glances) take(v *View, key string, look func(engine.Lookup) any) (seen glimpse, err error) {
	var cost time.Duration
	if key != atlasKey {
		if !g.awaitTurn() {
			return seen, busy(1, "this node has too many look-ups waiting")
		}
		defer func() { time.AfterFunc(v.node.classes.lookups.spend(cost, time.Now()), func() { <-g.turn }) }()
	}
	cost, err = v.node.look(v.Time, func(e engine.Lookup) { seen = glimpse{look(e), v.Time} })
	if err != nil {
		return glimpse{}, err
	}
	g.keep(key, seen)
	return seen, err
}

// awaitTurn gives up only behind a queue. On a busy machine, one look and the rest after it can outlast quorumTimeout.
func (g *glances) awaitTurn() bool {
	var impatient <-chan time.Time
	if g.waiting.Add(1) > patientLooks {
		impatient = time.After(quorumTimeout)
	}
	defer g.waiting.Add(-1)
	select {
	case g.turn <- struct{}{}:
		return true
	case <-impatient:
		return false
	}
}

// look is host.Look with a time limit, and a refusal for its failure.
func (n *Node) look(cut clock.Time, look func(engine.Lookup)) (cost time.Duration, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), lookTimeout)
	defer cancel()
	cost, err = n.host.Look(ctx, cut, host.ForReader, look)
	if err != nil {
		return cost, api.Errorf(api.NoQuorum, "a shard is being loaded, or is out of this node's reach: %v", err)
	}
	return cost, nil
}

func (g *glances) keep(key string, seen glimpse) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for other, old := range g.kept {
		if len(g.kept) >= maxGlances || seen.at.Sub(old.at) > usableFor {
			delete(g.kept, other)
		}
	}
	g.kept[key] = seen
}
