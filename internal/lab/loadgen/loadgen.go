// Package loadgen loads a cluster cheaply. Its agents speak the real protocol,
// each with its own identity, spool and connection, and obey their plans, but
// they draw their results from a scenario without sending a probe.
package loadgen

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/agent/uplink"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Config describes one process's part of a load.
type Config struct {
	World  *World
	Agents []Identity
	// Flat has each agent spend its whole rate, whatever the plan's rates and leases.
	Flat bool
	// Interval is the time between an agent's batches. Orders halve it, as they do a real agent's.
	Interval time.Duration

	Cluster fleet.Cluster
}

// Load is a running load.
type Load struct {
	config  Config
	uplinks *fleet.Uplinks
	// benches are lent to agents for a step, so there are about as many as cores.
	benches sync.Pool

	made, sampledResults, sampledBytes atomic.Uint64
}

type bench struct {
	oracle  *Oracle
	batch   evidence.Batch
	encoded []byte
}

// Open makes each agent's spool and client. Measure closes them.
func Open(config Config) (*Load, error) {
	uplinks, err := config.Cluster.Connect(len(config.Agents))
	if err != nil {
		return nil, err
	}
	l := &Load{config: config, uplinks: uplinks}
	l.benches.New = func() any { return &bench{oracle: config.World.Oracle()} }
	return l, nil
}

// run makes results until ctx ends.
func (l *Load) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for i, who := range l.config.Agents {
		group.Go(func() error { return l.fly(ctx, who, l.uplinks.Each[i]) })
	}
	return group.Wait()
}

func (l *Load) fly(ctx context.Context, who Identity, u *uplink.Uplink) error {
	d := NewDrone(who.Name, rand.Uint64(), who.Hello, clock.Now())
	d.Flat = l.config.Flat
	// A random start spreads the fleet's batches over the interval.
	ticker := time.NewTicker(1 + rand.N(l.config.Interval))
	defer ticker.Stop()
	var interval time.Duration
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		d.Apply(u.Plan())
		next := l.config.Interval
		if d.Pressed() {
			next /= 2
		}
		if next != interval {
			interval = next
			ticker.Reset(interval)
		}
		stats := u.Stats()
		if stats.Full {
			continue
		}
		if !d.Flat {
			d.thin = stats.Thin
		}
		if err := l.step(d, u); err != nil {
			return fmt.Errorf("agent %s: %w", who.Name, err)
		}
	}
}

func (l *Load) step(d *Drone, u *uplink.Uplink) error {
	b := l.benches.Get().(*bench)
	defer l.benches.Put(b)
	d.Step(clock.Now(), b.oracle, &b.batch)
	results := b.batch.Results()
	l.made.Add(results)
	// The uplink does not tell sizes, and encoding every batch twice would cost too much.
	const sampleEvery = 16
	if rand.N(sampleEvery) == 0 {
		b.encoded = evidence.Append(b.encoded[:0], &b.batch)
		l.sampledResults.Add(results)
		l.sampledBytes.Add(uint64(len(b.encoded)))
	}
	return u.Submit(&b.batch)
}
