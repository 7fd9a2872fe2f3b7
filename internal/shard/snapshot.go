package shard

import (
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"net/netip"
	"runtime"
	"slices"

	"hopscope/internal/base/flat"
	"hopscope/internal/base/parallel"
	"hopscope/internal/shard/panel"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/planner/chart"
	"hopscope/internal/shard/rollup"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// snapshotVersion changes whenever a saved field does. Earlier ones only lack fields.
const snapshotVersion = 6

// Snapshot is a copy of a shard's state. It can be written once, while the shard goes on.
type Snapshot struct {
	saved Saved
	parts []flat.Writer
}

// Saved is a shard's state, less the lists.
type Saved struct {
	Own     own
	Topo    topo.State
	Tally   tally.State
	Planner planner.State
	Chart   chart.State
	Desk    panel.State
	Rollup  rollup.State

	space *flat.Space
}

// tables are packed straight from the shard.
func (s *Saved) tables() []flat.Part {
	return []flat.Part{
		flat.TableAt(&s.Topo.Links), flat.TableAt(&s.Topo.Dests), flat.TableAt(&s.Topo.Addrs),
		flat.TableAt(&s.Tally.Flows), flat.TableAt(&s.Tally.Links), flat.TableAt(&s.Tally.Spills),
		flat.TableAt(&s.Planner.Buckets.All), flat.TableAt(&s.Chart.Precedents.Slots), flat.TableAt(&s.Chart.Links),
		flat.TableAt(&s.Desk.Flows), flat.TableAt(&s.Desk.Rates.Links),
	}
}

// sums come last, from version 4 on.
func (s *Saved) sums() (parts []flat.Part) {
	for i := range s.Rollup.Sums {
		parts = append(parts, flat.TableAt(&s.Rollup.Sums[i]))
	}
	return append(parts, flat.TableAt(&s.Rollup.Rows))
}

// agents are cloned first.
func (s *Saved) agents() flat.Part { return flat.ListAt(&s.Planner.Agents, 16) }

// Snapshot copies the state.
func (s *Shard) Snapshot() *Snapshot {
	snapshot := &Snapshot{saved: Saved{Own: s.own, Topo: s.topo.State, Tally: s.tally.Saved(), Planner: s.planner.State, Chart: s.chart.State, Desk: s.desk.State, Rollup: s.rollup.State}}
	c := &snapshot.saved
	c.Own.Standby, c.Rollup.Routes = s.Standby.clone(), c.Rollup.Routes.Clone()
	for _, t := range c.tables() {
		snapshot.parts = append(snapshot.parts, t.Take(1))
	}
	// The map's flows are the largest table by far, and few of them change in a second.
	c.Topo.Flows, snapshot.parts = nil, append(snapshot.parts, s.topo.FreezeFlows().Write)
	c.Topo, c.Tally, c.Planner, c.Chart, c.Desk = c.Topo.Clone(), c.Tally.Clone(), c.Planner.Clone(), c.Chart.Clone(), c.Desk.Clone()
	c.Own.Waiting, c.Own.Routers, c.Own.Mirrors = slices.Clone(s.Waiting), cloneRouters(s.Routers), slices.Clone(s.Mirrors)
	c.Own.Shelf, c.Own.Sums, c.Own.Strays = s.Shelf.clone(), slices.Clone(s.Sums), slices.Clone(s.Strays)
	c.Own.Dim, c.Own.CrowdedUntil = maps.Clone(s.Dim), maps.Clone(s.CrowdedUntil)
	for _, part := range append([]flat.Part{c.agents()}, c.sums()...) {
		snapshot.parts = append(snapshot.parts, part.Take(1))
	}
	runtime.KeepAlive(s) // Its tables go with it.
	return snapshot
}

// Write saves the snapshot for Read.
func (s *Snapshot) Write(w io.Writer) error { return flat.Save(w, snapshotVersion, &s.saved, s.parts) }

// Read loads a snapshot. It reads past the snapshot's end unless r is an io.ByteReader.
func Read(r io.Reader) (*Saved, error) {
	s, space, dec := new(Saved), new(flat.Space), gob.NewDecoder(r)
	var version int
	err := dec.Decode(&version)
	if err == nil && (version < 1 || version > snapshotVersion) {
		err = fmt.Errorf("it has version %d, but this build reads versions 1 to %d", version, snapshotVersion)
	}
	parts := append(s.tables(), flat.TableAt(&s.Topo.Flows), s.agents())
	if version >= 4 {
		parts = append(parts, s.sums()...)
	}
	if err == nil {
		err = flat.Load(dec, s, parts, space)
	}
	if err != nil {
		return nil, fmt.Errorf("read shard snapshot: %w", err)
	}
	s.space = space
	return s, nil
}

// Start returns the shard, given the lists that were set when it was saved. It can be called once.
func (s *Saved) Start(config Config, lists *Lists) *Shard {
	if s.space == nil {
		s.space = new(flat.Space)
	}
	shard := &Shard{own: s.Own, config: config, lists: lists, planner: planner.New(config.Index, s.space)}
	parallel.Beside(
		func() { shard.topo = topo.RestoreIn(s.space, s.Topo) },
		func() { shard.planner.Restore(s.Planner, lists.Forbidden) },
	)
	m := shard.topo
	m.Ration = shard.Rationed
	shard.tally = tally.New(m, s.Tally)
	shard.Routers = cloneRouters(s.Own.Routers)
	shard.countWaitingReplies()
	shard.chart = chart.New(m, s.Chart, shard.Routers)
	listed := func(dest netip.Addr) bool { return shard.lists.listed(dest) }
	shard.desk = panel.New(panel.Setting{Shard: config.Index, Map: m, Tally: shard.tally, Planner: shard.planner, Prefix: shard.prefixOf, Listed: listed, Routers: shard.Routers}, s.Desk)
	shard.planner.Steady, shard.tally.Leaving, shard.tally.Awaited = shard.desk.Steady, shard.shelve, shard.awaited
	shard.tally.Lacks = shard.lacksBatches
	if shard.rollup = rollup.New(m, shard.tally, s.Rollup, lists, shard.prefixOf); config.Series {
		shard.tally.Recorder = shard.rollup
	}
	return shard
}
