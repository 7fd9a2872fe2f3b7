// Package tier is the logic of running shards on many nodes. It does no I/O; package host does.
//
// Everything that a shard is given, and everything that it gives, goes through the log. So any copy of a
// shard, wherever and whenever it runs, gives the same outputs. They are numbered, and the Book takes only
// the next number: nothing is counted twice or skipped, whoever proposes what.
package tier

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard"
)

// ID is a site shard's index, or Solver.
type ID uint8

const (
	// Solver is the shard that runs the hub.
	Solver ID = shard.Count
	// Count is the number of shards of both kinds.
	Count = shard.Count + 1
)

func (id ID) String() string {
	if id == Solver {
		return "solver"
	}
	return fmt.Sprintf("sites-%02d", uint8(id))
}

// ParseID undoes String.
func ParseID(name string) (ID, error) {
	for _, id := range All() {
		if id.String() == name {
			return id, nil
		}
	}
	return 0, api.Errorf(api.NotFound, "there is no shard %q; `hopscope cluster shards` lists them", name)
}

// All lists the shards, the solver last.
func All() (ids []ID) {
	for id := range ID(Count) {
		ids = append(ids, id)
	}
	return ids
}

// Set has a bit for each shard.
type Set uint32

const everyShard Set = 1<<Count - 1

// Has reports whether the shard is in the set.
func (s Set) Has(id ID) bool { return s>>id&1 != 0 }

// Book is the tier's part of the replicated state. Apply must not run beside anything else that uses it.
type Book struct {
	// Acknowledged counts all results so far.
	Acknowledged uint64
	// Generation goes up at each birth, and Cuts counts the cuts since.
	Generation int
	Cuts       uint64
	// Restarted is when a restart last named the shards that were lost.
	Restarted clock.Time
	Shards    [Count]Line
	// Busy sums what one copy of each shard has ever worked.
	Busy   time.Duration
	Router shard.Router
	// Schemas holds the types that outputs are written in, by their checksums.
	Schemas map[uint32][]byte
	// Stamp is that of the last Addition.
	Stamp clock.Time

	// Version goes up at each change of hosts.
	Version uint64
	// Nodes holds what each host last said of itself.
	Nodes map[string]Presence
}

// Line is the book's record of one shard.
type Line struct {
	// Hosts is replaced, never changed.
	Hosts []Host
	// Seq counts its outputs in this generation, one for each cut. The last was for Cut, and came from Author.
	Seq    uint64
	Cut    clock.Time
	Author uint32
	// Lineage is that of the generation's first output, and so of all.
	Lineage uint64
	// Partial is the start of the next output, whose checksum is PartialSum.
	Partial    []byte
	PartialSum uint32

	// Probes and Unplaced are from its last output. Forfeit counts the probes that it held whenever it had to start afresh.
	Probes, Unplaced, Forfeit uint64
	// Given counts the results that were routed to it in this generation, and Results those that its last output covers.
	Given, Results uint64

	// Cores is what one copy lately kept busy.
	Cores float64
	// Usual and Slowest are about the mean and the most work that one of its last outputs took.
	Usual, Slowest  time.Duration
	Moves, Differed uint64
}

// Host is a node that holds a copy.
type Host struct {
	Addr string `json:"addr"`
	// Leaving hosts drop theirs once the others are ready.
	Leaving bool `json:"leaving,omitempty"`
	// Since is the version at which it became a host.
	Since uint64 `json:"since"`
	// PinnedUntil keeps a copy where an operator has put it.
	PinnedUntil clock.Time `json:"pinned_until,omitzero"`
}

// Presence is what a node says of itself.
type Presence struct {
	Addr string `json:"addr"`
	// Ready has the shards that it ran, up to date, at that Version of the book.
	Ready    Set    `json:"ready"`
	Version  uint64 `json:"version"`
	Draining bool   `json:"draining,omitempty"`
	// Standby has the shards of which it keeps a recent snapshot.
	Standby Set `json:"standby,omitempty"`
	// Beat changes every second while its disk is short, to show that it can still write to the log.
	Beat int64 `json:"beat,omitempty"`
	Fitness
}

// Fitness is what a node can bear.
type Fitness struct {
	Cores int `json:"cores,omitempty"`
	// Slowness is how many times as long it takes over the same work as its twins, or 0 if no longer.
	Slowness float64 `json:"slowness,omitempty"`
	// Strained is set while it has no core to spare.
	Strained bool `json:"strained,omitempty"`
	// Full is set while it has no memory to spare.
	Full bool `json:"full,omitempty"`
	// Short is set while it is so near its memory limit that its shards' maps must not grow.
	Short bool `json:"short,omitempty"`
}

// Ready reports whether a host has said that its copy runs.
func (b *Book) Ready(id ID, h Host) bool {
	p := b.Nodes[h.Addr]
	return p.Ready.Has(id) && p.Version >= h.Since
}

// Short returns the site shards that have a host which is short of memory.
func (b *Book) Short() (short Set) {
	for id := range Solver {
		if slices.ContainsFunc(b.Shards[id].Hosts, func(h Host) bool { return b.Nodes[h.Addr].Short }) {
			short |= 1 << id
		}
	}
	return short
}

// Host finds a node among the line's hosts.
func (l *Line) Host(addr string) (Host, bool) {
	if i := indexOf(l.Hosts, addr); i >= 0 {
		return l.Hosts[i], true
	}
	return Host{}, false
}

func indexOf(hosts []Host, addr string) int {
	return slices.IndexFunc(hosts, func(h Host) bool { return h.Addr == addr })
}

// Item is one entry as shards see it. It never changes. Besides Birth and Addition, at most one of its pointers, slices and maps is set.
type Item struct {
	Index uint64
	// For has the shards that must be given it.
	For   Set
	Birth *Birth
	// Earlier is set if an earlier release wrote the entry.
	Earlier bool
	// Disputed has a shard whose copies differ, and Settled those for which that has been decided.
	Disputed, Settled Set
	// Short goes with a cut, and has the shards that have a host which is short of memory. All copies must refuse the same flows.
	Short Set

	Batch    []byte
	Offset   time.Duration
	Presumed evidence.Presumed
	Route    shard.Route

	Cut      *state.Cut
	Settings Settings
	Output   *Output
	// Addition is for every node, and for no shard.
	Addition *Addition
}

// Size is about the memory that the item holds.
func (it *Item) Size() int {
	const overhead = 128
	if it.Output != nil {
		return overhead + len(it.Output.Data)
	}
	return overhead + len(it.Batch)
}

// Birth starts every shard afresh, except those that it Keeps. For them it is a handover.
type Birth struct {
	state.Heritage
	// BlindUntil is when the solver may start to answer.
	BlindUntil clock.Time
	Keeps      Set
	// Of the Overruled shards, only the copies that dissent go on.
	Overruled Set
}

// Apply takes the outcome of the entry that s has just applied, and completes it if the entry was the tier's.
func (b *Book) Apply(index uint64, s *state.State, out *state.Outcome) Item {
	w, it := &out.Work, Item{Index: index, Earlier: out.Earlier}
	before := b.Acknowledged
	if b.Acknowledged = s.Acknowledged().Results; w.Bygone {
		return it
	}
	if w.Heritage != nil {
		birth := &Birth{Heritage: *w.Heritage}
		if w.Upgraded {
			birth.Generation, birth.Keeps = b.Generation+1, everyShard
		}
		b.begin(&it, birth)
	}
	switch {
	case w.Batch != nil:
		it.Batch, it.Offset, it.Presumed, it.Route = w.Batch, w.Offset, w.Presumed, shard.Everywhere
		if w.From.Agent != "" {
			it.Route = b.Router.Route(w.From.Agent, w.From.Incarnation, w.Site)
		}
		it.For |= Set(it.Route)
		b.Shards[it.Route.First()].Given += s.Acknowledged().Results - before
	case w.Cut != nil:
		b.Cuts++
		it.Cut, it.For, it.Short = w.Cut, everyShard, b.Short()
	case w.Setting != nil:
		it.Settings, it.For = maps.Clone(s.Settings), everyShard
	case w.Tier != nil:
		out.Took, out.Err = b.applyEntry(w.Tier, s, &it)
	}
	it.Addition = b.addition(s, w, &it)
	return it
}

func (b *Book) begin(it *Item, birth *Birth) {
	b.Generation, b.Cuts = birth.Generation, 0
	for i := range b.Shards {
		line := &b.Shards[i]
		if line.Seq, line.Lineage, line.Partial = 0, 0, nil; !birth.Keeps.Has(ID(i)) {
			line.Probes, line.Unplaced, line.Forfeit = 0, 0, line.Forfeit+line.Held()
		}
		line.Given, line.Results = 0, 0
	}
	it.Birth, it.For, it.Settled = birth, everyShard, birth.Overruled|everyShard&^birth.Keeps
}

// Held is what a shard takes with it if it is lost: the probes that it has reported, and every result since.
func (l *Line) Held() uint64 { return l.Probes + l.Given - min(l.Given, l.Results) }

// PlanOf returns the shard that makes the plan of a start of an agent, if one does.
func (b *Book) PlanOf(agent string, incarnation uint64) (ID, bool) {
	i, known := b.Router.Find(agent, incarnation)
	return ID(i), known
}

// Describe lists the shards for readers.
func (b *Book) Describe() (shards []api.Shard) {
	for _, id := range All() {
		line := &b.Shards[id]
		s := api.Shard{ID: id.String(), Nodes: []string{}, Watermark: line.Cut, Cores: line.Cores, Moves: line.Moves, Differed: line.Differed}
		s.Unplaced = line.Unplaced + line.Forfeit
		for _, h := range line.Hosts {
			if s.Nodes = append(s.Nodes, h.Addr); h.Leaving {
				s.Leaving = append(s.Leaving, h.Addr)
			}
			if !b.Ready(id, h) {
				s.Loading = append(s.Loading, h.Addr)
			}
		}
		shards = append(shards, s)
	}
	return shards
}

// Owed counts the outputs that a shard has all it needs for, and that the log lacks.
func (b *Book) Owed(id ID) uint64 {
	if id == Solver {
		return b.reported() - b.Shards[id].Seq
	}
	return b.Cuts - b.Shards[id].Seq
}

// reported counts the cuts that every site shard has reported.
func (b *Book) reported() uint64 {
	cuts := b.Cuts
	for i := range Solver {
		cuts = min(cuts, b.Shards[i].Seq)
	}
	return cuts
}

// Spread is how many ways the counting is divided.
func (b *Book) Spread() int { return len(b.hosts(Askable())) / Copies }
