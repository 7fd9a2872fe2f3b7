// Package host runs the copies of shards that the log places on one node, and reaches the others' for it.
//
// Each copy has a goroutine and a queue, fed by the one that applies the log, which never waits for them.
// One more goroutine offers their outputs to the log, and one keeps the placement true.
package host

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/engine"
	"hopscope/internal/ledger"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/timing"
	"hopscope/internal/tier"
)

// complainEvery keeps a fault that repeats at every cut from flooding the log.
const complainEvery = 10 * time.Second

// Config describes a host.
type Config struct {
	// Engine's Shards bounds the site shards that work at one time.
	Engine engine.Config
	// Peers reaches the other nodes, by URLs of this Scheme. So does Looks, where a request that is called off must keep its connection.
	Peers, Looks http.RoundTripper
	Scheme       string
	// ConnOf returns the connection that a request came by.
	ConnOf func(*http.Request) net.Conn
	// Latest returns the committed answer, and Settings the lists in force.
	Latest   func() state.Solved
	Settings func() tier.Settings
	Past     Past
	// Current reports that the node has caught up with the log since it started.
	Current func() bool
	// Behind reports that the log is reaching the node late, and that a checkpoint can wait for it.
	Behind func() bool
	// Memory, if set, returns the share of its limit that the node holds.
	Memory func() float64
	// Solved is told what each cut took the solver, and Failed of each fault in inference.
	Solved func(time.Duration)
	Failed func()
	// Timed, if set, is told as each cut passes a stage.
	Timed func(timing.Event)
	Log   *slog.Logger
	// Tamper, if set, is how tests stall or spoil a copy. It returns the item to give it. TamperReplay does so for one that is being rebuilt.
	Tamper, TamperReplay func(*tier.Copy, *tier.Item) *tier.Item
}

// Host is one node's part of the tier. It is safe for concurrent use.
type Host struct {
	Config
	Shop *tier.Shop
	// Attach sets ledger and self. Run closes started, and sets ctx under mu once the book is worth following.
	ledger  *ledger.Ledger
	self    string
	ctx     context.Context
	started chan struct{}
	jobs    sync.WaitGroup

	mu       sync.Mutex
	book     *tier.Book
	applied  uint64
	imprints [][]imprint
	// version is that of the book when runners last matched it.
	version  uint64
	runners  [tier.Count]*runner
	standbys standbys
	backlog  backlog
	strain   strain
	pacer    tier.Pacer
	rebuilds [beforeNewest + 1]*rebuild
	silences [tier.Count]silence
	gate     tier.Gate
	gateTerm uint64
	// ruledAt is when the node last applied a ruling.
	ruledAt time.Time
	// offerTakes is how long this node's outputs have lately taken to reach the log.
	offerTakes time.Duration
	// disputes has when the log last said that each shard's copies differ.
	disputes [tier.Count]time.Time

	cores    *cores
	saves    saves
	offers   wait.Signal
	placed   wait.Beacon
	planners sync.Map
	// latePlans holds tickets by their asks.
	latePlans sync.Map
	atlas     atomic.Pointer[keptAtlas]

	draining            atomic.Bool
	differed, stoodIn   atomic.Uint64
	pressures           atomic.Pointer[pressures]
	spread              atomic.Int32
	busy, lastComplaint atomic.Int64
}

// New returns a host that can be given the log. It runs no copy until Run.
func New(config Config) *Host {
	if config.Timed == nil {
		config.Timed = func(timing.Event) {}
	}
	h := &Host{
		Config: config, Shop: &tier.Shop{Engine: config.Engine}, book: new(tier.Book), started: make(chan struct{}),
		cores: newCores(max(1, config.Engine.Shards)), offers: wait.NewSignal(), saves: newSaves(),
	}
	h.pressures.Store(new(pressures))
	return h
}

// Run hosts shards until ctx ends.
func (h *Host) Run(ctx context.Context) {
	close(h.started)
	for _, id := range tier.All() {
		if r := h.runner(id); r != nil {
			h.jobs.Go(r.run)
		}
	}
	h.awaitLog(ctx)
	h.mu.Lock()
	h.ctx = ctx
	h.match()
	h.mu.Unlock()
	h.jobs.Go(func() { h.offerOutputs(ctx) })
	h.jobs.Go(func() { h.keepStandbys(ctx) })
	// The solver takes longest to replay, so its stash waits for no other.
	for ids := range slices.Chunk(tier.All(), int(tier.Solver)) {
		h.jobs.Go(func() { h.keepStashes(ctx, ids) })
	}
	h.keepPlacement(ctx)
	// Nothing starts a job once it holds the lock and has seen ctx end.
	h.mu.Lock()
	h.match()
	h.mu.Unlock()
	h.jobs.Wait()
}

// awaitLog spares a starting node from loading shards that have since moved. One that finds
// no quorum goes by its own log, since a full disk may need a checkpoint before there can be one.
func (h *Host) awaitLog(ctx context.Context) {
	const patience = 3 * time.Second
	for began := time.Now(); !h.Current() && wait.Sleep(ctx, 10*time.Millisecond); {
		if s := h.ledger.Status(); time.Since(began) > patience && s.Applied >= s.Commit {
			return
		}
	}
}

// Apply takes the outcome of the entry that s has just applied, and completes it if the entry was the tier's.
func (h *Host) Apply(index uint64, s *state.State, out *state.Outcome) {
	h.mu.Lock()
	defer h.mu.Unlock()
	it := h.book.Apply(index, s, out)
	h.noteApplied(index, s)
	h.timeItem(&it)
	if it.Disputed|it.Settled != 0 {
		h.noteDisputes(&it)
	}
	if list := out.Work.Coming; list != nil {
		go h.Shop.ReadAhead(maps.Clone(s.Settings), *list)
	}
	if it.Addition != nil {
		h.Past.Add(it.Addition)
	}
	if it.For != 0 {
		h.backlog.note(&it)
		h.pacer.Note(h.book, &it, clock.Now())
		h.deliver(it)
	}
	if h.version != h.book.Version {
		h.match()
	}
}

func (h *Host) deliver(it tier.Item) {
	for id, r := range h.runners {
		if r != nil && it.For.Has(tier.ID(id)) && it.Index > r.from {
			r.push(task{item: &it})
		}
	}
	h.standbys.note(&it)
	if it.Output == nil {
		return
	}
	if it.Output.Shard == tier.Solver {
		h.ruledAt = time.Now()
	}
	if h.runners[it.Output.Shard] != nil {
		h.offers.Raise()
	}
	// Between reviews the pressure would outlast its cause.
	if h.Pressure() > lightPressure {
		h.weigh()
	}
}

// Restore replaces the book with a checkpoint's. The copies have missed entries, and so load again, unless they were stashed later.
func (h *Host) Restore(index uint64, saved *tier.Saved) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.book, h.backlog = saved.Book, backlog{}
	h.standbys.keepOnly(0)
	h.noteApplied(index, saved.State)
	h.Past.Add(&tier.Addition{Stamp: h.book.Stamp, Follows: h.book.Stamp})
	for _, r := range h.runners {
		if r != nil && (!r.stashed || r.from < index) {
			h.drop(r.id)
		}
	}
	h.match()
}

// match starts and stops copies to suit the book. It needs mu.
func (h *Host) match() {
	h.version = h.book.Version
	for _, id := range tier.All() {
		_, mine := h.book.Shards[id].Host(h.self)
		switch r := h.runners[id]; {
		case h.ctx == nil:
			if r != nil && !mine && h.applied >= r.from {
				h.drop(id)
			}
		case !mine || h.ctx.Err() != nil:
			h.drop(id)
		case r == nil:
			r = newRunner(h.ctx, h, id)
			h.standbys.handTo(r)
			h.runners[id] = r
			h.jobs.Go(r.run)
		}
	}
	h.placed.Fire()
}

func (h *Host) drop(id tier.ID) {
	if r := h.runners[id]; r != nil {
		r.stop()
		r.kept.clear()
		h.runners[id] = nil
	}
}

// reload replaces a copy that cannot go on from its queue.
func (h *Host) reload(r *runner) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.runners[r.id] == r {
		h.drop(r.id)
		h.match()
	}
}

func (h *Host) runner(id tier.ID) *runner {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.runners[id]
}

func (h *Host) lastApplied() uint64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.applied
}

// Inspect reads the book as this node has it.
func (h *Host) Inspect(read func(*tier.Book)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	read(h.book)
}

// Shards describes every shard.
func (h *Host) Shards() (shards []api.Shard) {
	h.Inspect(func(b *tier.Book) { shards = b.Describe() })
	return shards
}

// others lists the other nodes that hold a shard, those most likely to be up to date first.
func (h *Host) others(id tier.ID) (addrs []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	line := &h.book.Shards[id]
	for _, host := range line.Hosts {
		switch {
		case host.Addr == h.self:
		case tier.AuthorOf(host.Addr) == line.Author:
			addrs = slices.Insert(addrs, 0, host.Addr)
		default:
			addrs = append(addrs, host.Addr)
		}
	}
	return addrs
}

// speaks reports whether the log is likely to wait for this node's copy of a shard, and not for its twin.
func (h *Host) speaks(id tier.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return !h.twinLeads(id) || h.silentFor(id, standInAfter)
}

// twinLeads reports whether the shard's last output came from another node that still holds it. It needs mu.
func (h *Host) twinLeads(id tier.ID) bool {
	line := &h.book.Shards[id]
	return line.Author != tier.AuthorOf(h.self) && slices.ContainsFunc(line.Hosts, func(host tier.Host) bool { return tier.AuthorOf(host.Addr) == line.Author })
}

// Differed counts the times that a copy on this node has not reproduced the log.
func (h *Host) Differed() uint64 { return h.differed.Load() }

// Busy is all the time that this node's copies have worked.
func (h *Host) Busy() time.Duration { return time.Duration(h.busy.Load()) }

// propose is for an entry that is proposed again for as long as it is needed.
func (h *Host) propose(entry []byte) { _ = h.ledger.Propose(entry) }

func (h *Host) complain(err error) {
	h.Failed()
	if now, last := clock.Now(), h.lastComplaint.Load(); now.Sub(clock.Time(last)) >= complainEvery && h.lastComplaint.CompareAndSwap(last, int64(now)) {
		h.Log.Error("inference met a fault", "error", err)
	}
}
