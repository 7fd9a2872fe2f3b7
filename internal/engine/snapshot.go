package engine

import (
	"bufio"
	"encoding/gob"
	"fmt"
	"io"
	"runtime"
	"sync"

	"hopscope/internal/base/flat"
	"hopscope/internal/base/parallel"
	"hopscope/internal/shard"
	"hopscope/internal/shard/planner"
)

// These change whenever a saved field does. Earlier hubs only lack fields. No node stores a whole engine.
const snapshotVersion, hubVersion = 9, 6

// HubSnapshot is a copy of a hub's state, less the lists. It can be written once, while the hub goes on.
type HubSnapshot struct {
	saved  savedHub
	parts  []flat.Writer
	solver func(io.Writer) error
}

type savedHub struct {
	State  hubState
	Centre planner.CentreState
}

func (s *savedHub) parts() []flat.Part {
	return []flat.Part{flat.TableAt(&s.Centre.Gauges.All), flat.ListAt(&s.Centre.Members, 256)}
}

// Snapshot copies the state.
func (h *Hub) Snapshot() *HubSnapshot {
	s := &HubSnapshot{saved: savedHub{State: h.hubState, Centre: h.centre.Clone()}}
	s.saved.State.Broker, s.solver = h.Broker.Clone(), h.solver.Snapshot()
	for _, part := range s.saved.parts() {
		s.parts = append(s.parts, part.Take(1))
	}
	return s
}

// Write saves the snapshot for RestoreHub.
func (s *HubSnapshot) Write(w io.Writer) error {
	if err := flat.Save(w, hubVersion, &s.saved, s.parts); err != nil {
		return err
	}
	return s.solver(w)
}

// RestoreHub reads a hub, given the lists that were set when it was saved.
// It reads past the snapshot's end unless r is an io.ByteReader.
func RestoreHub(r io.Reader, config Config, getLists func() *shard.Lists) (*Hub, error) {
	if _, ok := r.(io.ByteReader); !ok {
		r = bufio.NewReader(r)
	}
	var s savedHub
	h, dec, space := NewHub(config, new(shard.Lists)), gob.NewDecoder(r), new(flat.Space)
	var version int
	err := dec.Decode(&version)
	if err == nil && (version < 1 || version > hubVersion) {
		err = fmt.Errorf("it has version %d, but this build reads versions 1 to %d", version, hubVersion)
	}
	if err == nil {
		err = flat.Load(dec, &s, s.parts(), space)
	}
	if err == nil {
		// At full size each half takes a second, and a restart waits for both.
		var centring sync.WaitGroup
		centring.Go(func() {
			// The clone moves the tables out of the space.
			h.hubState, h.lists = s.State, getLists()
			if version != hubVersion {
				s.Centre.Fit(h.lists.Targets, h.lists.Forbidden)
			}
			h.centre = planner.NewCentre(s.Centre.Clone(), h.lists.Targets, h.lists.Forbidden)
		})
		err = h.solver.Restore(r)
		centring.Wait()
	}
	if err != nil {
		return nil, fmt.Errorf("read hub snapshot: %w", err)
	}
	runtime.KeepAlive(space)
	return h, nil
}

// Snapshot is a copy of an engine's state. It can be written once, while the engine goes on.
type Snapshot struct {
	saved  saved
	parts  []flat.Writer
	hub    *HubSnapshot
	shards []*shard.Snapshot
}

type saved struct {
	Lists  shard.Lists
	Router shard.Router
}

func (s *saved) parts() []flat.Part {
	return []flat.Part{flat.ListAt(&s.Lists.Targets, 4096), flat.ListAt(&s.Lists.Networks, 4096)}
}

// Snapshot copies the state.
func (e *Engine) Snapshot() *Snapshot {
	e.flush()
	s := &Snapshot{saved: saved{Lists: *e.hub.lists, Router: e.router.Clone()}, shards: make([]*shard.Snapshot, len(e.shards))}
	for _, part := range s.saved.parts() {
		s.parts = append(s.parts, part.Take(e.config.Shards))
	}
	e.each(func(i int, shard *shard.Shard) { s.shards[i] = shard.Snapshot() })
	s.hub = e.hub.Snapshot()
	return s
}

// Write saves the snapshot for Restore.
func (s *Snapshot) Write(w io.Writer) error {
	err := flat.Save(w, snapshotVersion, &s.saved, s.parts)
	if err == nil {
		err = s.hub.Write(w)
	}
	for i := 0; i < len(s.shards) && err == nil; i++ {
		err = s.shards[i].Write(w)
	}
	return err
}

// Restore replaces the engine's state with a saved one. After an error the
// engine is unchanged. It reads past the snapshot's end unless r is an io.ByteReader.
func (e *Engine) Restore(r io.Reader) error {
	if _, ok := r.(io.ByteReader); !ok {
		r = bufio.NewReader(r)
	}
	if err := e.restore(r); err != nil {
		return fmt.Errorf("read engine snapshot: %w", err)
	}
	return nil
}

// readUpToShards reads the first part of an engine's snapshot from an io.ByteReader. The shards follow in their order.
func readUpToShards(r io.Reader, config Config) (*Hub, shard.Router, error) {
	var s saved
	var version int
	dec := gob.NewDecoder(r)
	err := dec.Decode(&version)
	if err == nil && version != snapshotVersion {
		err = fmt.Errorf("it has version %d, but this build reads version %d", version, snapshotVersion)
	}
	if err == nil {
		err = flat.Load(dec, &s, s.parts(), nil)
	}
	if err != nil {
		return nil, s.Router, err
	}
	lists := s.Lists.WithTargets(s.Lists.Targets).WithNetworks(s.Lists.Networks)
	hub, err := RestoreHub(r, config, func() *shard.Lists { return lists })
	return hub, s.Router, err
}

func (e *Engine) restore(r io.Reader) error {
	hub, router, err := readUpToShards(r, e.config)
	states := make([]*shard.Saved, shard.Count)
	for i := 0; i < len(states) && err == nil; i++ {
		states[i], err = shard.Read(r)
	}
	if err != nil {
		return err
	}
	shards := make([]*shard.Shard, len(states))
	parallel.Each(e.config.Shards, len(states), func(_, i int) { shards[i] = states[i].Start(shard.Config{Index: i}, hub.lists) })
	e.router = router
	e.start(hub, shards)
	return nil
}
