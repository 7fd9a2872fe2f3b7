package shard

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// An agent that is cut off goes on probing, and its backlog names flows by their refs alone. So a flow that leaves
// the map while its agent is behind is shelved, out of everyone's sight, and comes back if its ref is used again.
const (
	// An agent is behind from when its evidence is lateAfter old, until none has been for caughtUpAfter.
	lateAfter     = 30 * time.Second
	caughtUpAfter = 15 * time.Minute
	// So it is while batches of its are missing, unless none has come or gone missing for lostAfter.
	lostAfter   = time.Hour
	keepShelved = keepSite
	maxShelved  = 1 << 18
	// maxEarlier bounds the paths of one flow there.
	maxEarlier = 8
)

// Shelf holds the flows that results may still come for.
type Shelf struct {
	// Behind has when each such agent was last found to be.
	Behind map[string]clock.Time
	Flows  map[FlowName]Shelved
	Starts map[start]Run
	Filed  map[FiledName]Filed
}

// FlowName is how batches name a flow.
type FlowName struct {
	Agent       string
	Incarnation uint64
	Ref         evidence.Ref
}

// Shelved is what it takes to count a flow's results, and to tell which are late. It uses no ids, which may be freed meanwhile.
type Shelved struct {
	Tuple                      topo.Tuple
	Retired, Answered, Reached bool
	Traced, At                 clock.Time
	// Hops packs an address, or none, for each TTL.
	Hops      []byte
	Scattered uint64
	Restless  bool
	// Earlier has the paths that it took before Told. Those before Forgotten, if that is set, are no longer known.
	Earlier         []ShelvedPath
	Told, Forgotten clock.Time
	// Unanswered counts its probes, if none was answered.
	Unanswered uint64
	// Since, Delay and Echoes are what was normal on its path. Learnt anew, that would hold a delay that went on meanwhile.
	Since  clock.Time
	Delay  tally.Delay
	Echoes []topo.Echo
}

// ShelvedPath is a flow's path from some time on, packed as Shelved.Hops.
type ShelvedPath struct {
	From clock.Time
	Hops []byte
}

func (s *Shelf) clone() Shelf {
	return Shelf{maps.Clone(s.Behind), maps.Clone(s.Flows), maps.Clone(s.Starts), maps.Clone(s.Filed)}
}

func (s *Shard) silent(agent topo.AgentID) bool {
	return s.tally.Now.Sub(s.topo.Agents[agent].Newest) > lateAfter
}

// behind reports that the agent may have a backlog.
func (s *Shard) behind(agent topo.AgentID) bool {
	return s.Shelf.Behind[s.topo.Agents[agent].Name] != 0
}

// awaited reports that old evidence of a flow may yet come. Files may be imported in any order, but analyze sorts them.
func (s *Shard) awaited(id topo.FlowID) bool {
	f := &s.topo.Flows[id]
	return f.Recorded && !s.tally.KeepRecorded || s.behind(f.Agent)
}

func (s *Shard) setBehind(agent string) {
	if s.Shelf.Behind == nil {
		s.Shelf.Behind = map[string]clock.Time{}
	}
	s.Shelf.Behind[agent] = s.tally.Now
}

// noteLateness takes a batch for a sign of a backlog if it is old, or ends a silence.
func (s *Shard) noteLateness(agent topo.AgentID, b *evidence.Batch, offset time.Duration) {
	returns := s.silent(agent) && (s.topo.Agents[agent].Newest != 0 || s.Shelf.Behind[b.ID.Agent] != 0)
	late := len(b.Probes) > 0 && s.tally.Now.Sub(b.Probes[0].Time.Add(offset)) > lateAfter
	if returns || late {
		s.setBehind(b.ID.Agent)
	}
}

// shelve is given each flow that is about to leave the map.
func (s *Shard) shelve(id topo.FlowID) {
	f := &s.topo.Flows[id]
	agent, names := s.topo.Agents[f.Agent].Name, s.topo.Names(id)
	switch {
	case f.Guest || f.Loose || f.Traced == 0:
		return
	case f.Recorded:
		s.file(id)
		return
	case len(s.Shelf.Flows)+len(names) > maxShelved:
		return
	case s.silent(f.Agent):
		s.setBehind(agent)
	case s.Shelf.Behind[agent] == 0:
		return
	}
	kept := s.pack(id)
	kept.Earlier, kept.Forgotten = s.earlierPaths(id)
	if s.Shelf.Flows == nil {
		s.Shelf.Flows = map[FlowName]Shelved{}
	}
	for _, name := range names {
		kept.Retired = name.Retired
		s.Shelf.Flows[FlowName{agent, name.Incarnation, name.Ref}] = kept
	}
	s.shelved = nil
}

func (s *Shard) pack(id topo.FlowID) Shelved {
	f := &s.topo.Flows[id]
	kept := Shelved{
		Tuple: f.Tuple, Answered: s.tally.Flows[id].Answered, Unanswered: s.tally.Unanswered(id), Reached: f.Path.Reached,
		Traced: f.Traced, Told: f.LastStated(), At: s.tally.Now, Scattered: f.Path.Scattered, Restless: f.Path.Restless,
		Since: f.PathFrom(), Delay: s.tally.Flows[id].Delay, Echoes: f.Path.Echoes(),
	}
	for _, addr := range s.topo.Hops(&f.Path) {
		kept.Hops = fields.AppendAddr(kept.Hops, addr)
	}
	return kept
}

// owned is a flow's lasting name.
type owned struct {
	agent string
	tuple topo.Tuple
}

// shelvedAs returns the names under which a flow may be on the shelf, the last traced first.
func (s *Shard) shelvedAs(flow owned) []FlowName {
	if s.shelved == nil {
		s.shelved = make(map[owned][]FlowName, len(s.Shelf.Flows))
		for name, f := range s.Shelf.Flows {
			key := owned{name.Agent, f.Tuple}
			s.shelved[key] = append(s.shelved[key], name)
		}
	}
	names := s.shelved[flow]
	slices.SortFunc(names, func(a, b FlowName) int {
		return cmp.Or(cmp.Compare(s.Shelf.Flows[b].Traced, s.Shelf.Flows[a].Traced), cmp.Compare(a.Incarnation, b.Incarnation), cmp.Compare(a.Ref, b.Ref))
	})
	return names
}

func (s *Shard) earlierPaths(id topo.FlowID) (paths []ShelvedPath, forgotten clock.Time) {
	stints, forgotten := s.tally.LastStints(id, maxEarlier)
	for _, stint := range stints {
		path := ShelvedPath{From: stint.From}
		for _, l := range stint.Links {
			for range s.topo.Links[l].Hidden {
				path.Hops = fields.AppendAddr(path.Hops, netip.Addr{})
			}
			path.Hops = fields.AppendAddr(path.Hops, s.topo.Addr(s.topo.Links[l].Far))
		}
		if path.From < s.topo.Flows[id].LastStated() {
			paths = append(paths, path)
		}
	}
	return paths, forgotten
}

// unshelve puts back the flows that a batch names, or defines again.
func (s *Shard) unshelve(agent topo.AgentID, b *evidence.Batch) {
	if len(s.Shelf.Flows) == 0 || s.Shelf.Behind[b.ID.Agent] == 0 {
		return
	}
	before := len(s.Shelf.Flows)
	named := func(ref evidence.Ref) { s.putBack(agent, FlowName{b.ID.Agent, b.ID.Incarnation, ref}) }
	for i := range b.Flows {
		named(b.Flows[i].Ref)
	}
	for i := range b.Traces {
		named(b.Traces[i].Flow)
	}
	for i := range b.Probes {
		named(b.Probes[i].Flow)
	}
	// The paths may have changed since.
	if len(s.Shelf.Flows) < before {
		s.tryPlanner(func() { s.planner.Restate(b.ID.Agent, b.ID.Incarnation) })
	}
	for i := range b.Flows {
		for _, name := range s.shelvedAs(owned{b.ID.Agent, topo.TupleOf(b.Flows[i].Flow)}) {
			s.putBack(agent, name)
		}
	}
}

func (s *Shard) putBack(agent topo.AgentID, name FlowName) {
	kept, found := s.Shelf.Flows[name]
	if !found {
		return
	}
	delete(s.Shelf.Flows, name)
	id := s.topo.Recall(agent, topo.Name{Incarnation: name.Incarnation, Ref: name.Ref, Retired: kept.Retired}, kept.Tuple)
	if id != 0 {
		s.unpack(id, &kept)
	}
}

func (s *Shard) unpack(id topo.FlowID, kept *Shelved) {
	s.tally.Grow()
	s.tally.Flows[id].Answered, s.tally.Flows[id].Delay = kept.Answered, kept.Delay
	if s.tally.RecallUnanswered(id, kept.Unanswered); kept.Forgotten != 0 {
		s.tally.ForgetBefore(id, kept.Forgotten)
	}
	trace, origin := kept.trace(), topo.Origin(0)
	if kept.Restless {
		origin = topo.Restless
	}
	// The first trace dates the path.
	s.tally.AddTraceOf(id, trace, kept.Since, origin)
	s.tally.AddTraceOf(id, trace, max(kept.Since, kept.Traced), origin)
	if kept.Told > max(kept.Since, kept.Traced) {
		s.tally.AddTraceOf(id, trace, kept.Told, origin|topo.Presumed)
	}
	// As older traces, these move nothing.
	for _, path := range kept.Earlier {
		s.tally.AddTrace(id, &evidence.Trace{Hops: unpackHops(path.Hops, 0)}, path.From)
	}
}

func unpackHops(packed []byte, flags evidence.HopFlags) (hops []evidence.Hop) {
	for in := fields.NewReader(packed); len(in.Rest()) > 0; {
		hops = append(hops, evidence.Hop{TTL: uint8(len(hops) + 1), Addr: in.Addr(), Flags: flags})
	}
	return hops
}

// trace gives the path as one trace. The hops that never answered are remembered, as when an agent restates a path.
func (f *Shelved) trace() *evidence.Trace {
	t := &evidence.Trace{Reached: f.Reached, Hops: unpackHops(f.Hops, evidence.Inferred)}
	for i := range t.Hops {
		if f.Scattered>>i&1 != 0 {
			t.Hops[i].Flags |= evidence.PerPacket
		}
	}
	// A trace that ends in a remembered hop would not count as a new one.
	end := evidence.Hop{TTL: uint8(len(t.Hops) + 1)}
	if f.Reached {
		end.Addr = f.Tuple.Dst.Addr()
	}
	t.Hops = append(t.Hops, end)
	for _, e := range f.Echoes {
		e.Answer(&t.Hops[e.TTL-1])
	}
	return t
}

// tidyShelf drops what is old, and all that is kept for agents that have caught up.
func (s *Shard) tidyShelf() {
	s.tidyStarts()
	maps.DeleteFunc(s.Shelf.Filed, func(_ FiledName, f Filed) bool { return s.tally.Now.Sub(f.At) > keepShelved })
	s.shelved = nil
	maps.DeleteFunc(s.Shelf.Behind, func(agent string, at clock.Time) bool {
		since := s.tally.Now.Sub(at)
		return since > keepShelved || since > caughtUpAfter && !s.silent(s.topo.FindAgent(agent))
	})
	maps.DeleteFunc(s.Shelf.Flows, func(name FlowName, f Shelved) bool {
		return s.Shelf.Behind[name.Agent] == 0 || s.tally.Now.Sub(f.At) > keepShelved
	})
}
