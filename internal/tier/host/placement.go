package host

import (
	"context"
	"slices"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/tier"
)

const (
	reviewEvery = 50 * time.Millisecond
	// repeatAfter is how long a command gets to reach the log.
	repeatAfter = 500 * time.Millisecond
	// A node is down while it is out of reach, or its log is staleAfter behind. Its shards
	// wait graceFor it to come back, unless one has had no output for quietAfter. Then half of staleAfter is too much.
	staleAfter = 2500 * time.Millisecond
	graceFor   = 2 * time.Second
	quietAfter = 2 * standInAfter
	// After stuckAfter with no output, a shard is moved even from nodes that seem well. One whose
	// outputs take long gets longer, up to maxPatience more, since a move would only add to its work.
	stuckAfter  = 1500 * time.Millisecond
	maxPatience = 15 * time.Second
	// A shard that is stuck while a copy loads is moved again after loadWithin, or up to twice that on a busy cluster.
	loadWithin    = 15 * time.Second
	mostDoublings = 4
	// A node whose copy is not ready within readyWithin, though it has cores to spare, gets no shards for shunFor.
	// Only one at a time does. One that is strained gives up a few instead, if others have room.
	readyWithin = time.Minute
	shunFor     = 5 * time.Minute
	// A node with a full disk follows the log, but can put no output in it. It gets no shards from
	// muteAfter its last beat until readyWithin after its next, or until it has room.
	muteAfter = 2500 * time.Millisecond
)

// keepPlacement tells the book what this node runs and, on the leader, says where shards should run.
func (h *Host) keepPlacement(ctx context.Context) {
	var told, placed time.Time
	var lead leadership
	var last tier.Presence
	var lastVersion uint64
	watch, reviewed := newWatch(), time.Now()
	for wait.Sleep(ctx, reviewEvery) {
		status := h.ledger.Status()
		h.noteSilence(status.Leader, time.Since(reviewed)-reviewEvery)
		reviewed = time.Now()
		if own, known := h.presence(status.Disk.Short); !known && (own != last || time.Since(told) > repeatAfter) {
			last, told = own, time.Now()
			h.propose(tier.Command{Presence: &own}.Entry(0))
		}
		var p *tier.Placement
		var betterLeaders []string
		now, leads := h.Latest().Time, status.IsLeader && h.Current()
		h.Inspect(func(b *tier.Book) {
			up, stalls := watch.up(b, &status, h.silent(quietAfter)), watch.stalls(b, h.stuck())
			stalls.Shorthanded = len(up) < len(status.Members)
			if leads {
				p = b.Place(up, stalls, now, time.Since(placed) > b.BalanceAfter(up))
				betterLeaders = b.BetterLeaders(up)
			}
		})
		if lead.yields(len(betterLeaders) > 0, time.Now()) {
			h.ledger.Yield(betterLeaders, "this node runs a busy solver")
		}
		if p != nil && (p.Version != lastVersion || time.Since(placed) > repeatAfter) {
			lastVersion, placed = p.Version, time.Now()
			h.propose(tier.Command{Placement: p}.Entry(0))
		}
	}
}

// silence is since when a shard has owed more than it had reached, under one leader.
type silence struct {
	reached reach
	leader  string
	since   time.Time
}

// reach is how far a shard's outputs have entered the log.
type reach struct {
	generation, held int
	seq              uint64
}

// reach needs mu.
func (h *Host) reach(id tier.ID) reach {
	line := &h.book.Shards[id]
	return reach{h.book.Generation, len(line.Partial), line.Seq}
}

// noteSilence does not hold it against a shard that this node has itself stood still.
func (h *Host) noteSilence(leader string, stood time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, id := range tier.All() {
		if s, reached := &h.silences[id], h.reach(id); s.reached != reached || s.leader != leader || leader == "" || h.book.Owed(id) == 0 {
			*s = silence{reached, leader, time.Now()}
		} else if stood > standInAfter {
			s.since = s.since.Add(stood)
		}
	}
}

// silent returns the shards that have owed an output for so long. It needs mu.
func (h *Host) silent(atLeast time.Duration) (set tier.Set) {
	for _, id := range tier.All() {
		if h.silentFor(id, atLeast) {
			set |= 1 << id
		}
	}
	return set
}

func (h *Host) silentFor(id tier.ID, atLeast time.Duration) bool {
	s := &h.silences[id]
	return !s.since.IsZero() && time.Since(s.since) > atLeast && s.reached == h.reach(id)
}

// stuck needs mu.
func (h *Host) stuck() (set tier.Set) {
	for _, id := range tier.All() {
		patience := min(4*h.book.Shards[id].Slowest, maxPatience)
		// A busy solver's next copy would take longer to load than almost any step.
		if h.book.MaySkip(id) {
			patience = maxPatience
		}
		set |= h.silent(stuckAfter+h.book.Inertia()+patience) & (1 << id)
	}
	return set
}

func (h *Host) isStuck(id tier.ID) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.stuck().Has(id)
}

// presence also reloads the copies that have fallen too far behind. Known means that the book says the same.
func (h *Host) presence(short bool) (own tier.Presence, known bool) {
	var lost []*runner
	h.mu.Lock()
	h.weigh()
	own = tier.Presence{Addr: h.self, Version: h.book.Version, Draining: h.draining.Load(), Standby: h.standbys.saved(), Fitness: h.fitness()}
	if short {
		own.Beat = time.Now().Unix()
	}
	said := h.book.Nodes[h.self]
	known = said.Draining == own.Draining && said.Standby == own.Standby && said.Beat == own.Beat && said.Fitness == own.Fitness
	// Each load costs both twins a core for seconds, so a node that is short of them does one at a time.
	loading := slices.ContainsFunc(h.runners[:], func(r *runner) bool { return r != nil && !r.loaded.Load() })
	for _, r := range h.runners {
		if r == nil {
			continue
		}
		line := &h.book.Shards[r.id]
		// When both copies are behind the log, to keep up with its twin is all that one can do.
		if r.sound.Load() != nil && r.seq.Load()+1 >= line.Seq && line.Seq > r.loadedAt.Load() && (r.id == tier.Solver || line.Author != tier.AuthorOf(h.self)) {
			r.current.Store(true)
		}
		ready := r.current.Load() && !r.trails(line, trailAfter)
		if ready {
			own.Ready |= 1 << r.id
		}
		host, _ := line.Host(h.self)
		known = known && h.book.Ready(r.id, host) == ready
		if r.hopeless(line) && !loading || r.queued.Load() > maxQueueBytes {
			lost, loading = append(lost, r), true
		}
	}
	h.mu.Unlock()
	for _, r := range lost {
		h.Log.Info("a copy has fallen behind, and loads again", "shard", r.id)
		h.reload(r)
	}
	return own, known
}

// fitness needs mu.
func (h *Host) fitness() tier.Fitness {
	var usual float64
	for _, r := range h.runners {
		if r != nil && r.loaded.Load() {
			usual += h.book.Shards[r.id].Cores
		}
	}
	cores := max(1, h.Engine.Shards)
	h.strain.note(h.Busy(), usual, cores, time.Now())
	h.weighMemory()
	return tier.Fitness{Cores: cores, Slowness: h.strain.slowness, Strained: h.strain.strained, Full: h.strain.full, Short: h.strain.short}
}

// watch is a node's memory of the members, for when it leads.
type watch struct {
	// commits holds the log's end at each review of the last staleAfter.
	commits       []uint64
	down, unready map[string]time.Time
	shunned       string
	shunnedAt     time.Time
	// A node's beat has stood at beats since still, and muted is when it had last stood too long.
	beats        map[string]int64
	still, muted map[string]time.Time
	// Each shard has been stuck since waited, with no more than so many moves.
	moves  [tier.Count]uint64
	waited [tier.Count]time.Time
	// overdue counts the moves that it has had since it got stuck, each for want of a loaded copy.
	overdue [tier.Count]int
}

func newWatch() *watch {
	return &watch{down: map[string]time.Time{}, unready: map[string]time.Time{}, beats: map[string]int64{}, still: map[string]time.Time{}, muted: map[string]time.Time{}}
}

// lasted returns how long a condition has held, going by the calls so far.
func lasted(since map[string]time.Time, addr string, holds bool) time.Duration {
	if !holds {
		delete(since, addr)
		return 0
	}
	if since[addr].IsZero() {
		since[addr] = time.Now()
	}
	return time.Since(since[addr])
}

func (w *watch) stalls(b *tier.Book, stuck tier.Set) tier.Stalls {
	stalls := tier.Stalls{Stuck: stuck}
	for _, id := range tier.All() {
		// Each move puts an end to some copy's loading, so the patience doubles once two have not helped.
		patience := (loadWithin + 3*b.Inertia()) << min(max(w.overdue[id]-1, 0), mostDoublings)
		late := !w.waited[id].IsZero() && time.Since(w.waited[id]) > patience
		switch moves := b.Shards[id].Moves; {
		case !stuck.Has(id):
			w.moves[id], w.waited[id], w.overdue[id] = moves, time.Now(), 0
		case moves != w.moves[id] || w.waited[id].IsZero():
			if w.moves[id], w.waited[id] = moves, time.Now(); late {
				w.overdue[id]++
			}
		case late:
			stalls.Overdue |= 1 << id
		}
	}
	return stalls
}

func (w *watch) mute(b *tier.Book, m *ledger.Member) bool {
	beat := b.Nodes[m.Addr].Beat
	if lasted(w.still, m.Addr, m.ShortOfDisk && w.beats[m.Addr] == beat) > muteAfter {
		w.muted[m.Addr] = time.Now()
	}
	w.beats[m.Addr] = beat
	return m.ShortOfDisk && time.Since(w.muted[m.Addr]) < readyWithin
}

func (w *watch) up(b *tier.Book, status *ledger.Status, quiet tier.Set) (up []tier.Node) {
	const reviews = int(staleAfter / reviewEvery)
	w.commits = append(w.commits[max(0, len(w.commits)-reviews):], status.Commit)
	for _, m := range status.Members {
		var hosts, missed, outdone bool
		for _, id := range tier.All() {
			line := &b.Shards[id]
			host, holds := line.Host(m.Addr)
			hosts, missed = hosts || holds, missed || holds && quiet.Has(id)
			// The slower of two solvers that are short of time says nothing of its node.
			outdone = outdone || holds && id != tier.Solver && !b.Ready(id, host) && slices.ContainsFunc(line.Hosts, func(twin tier.Host) bool { return b.Ready(id, twin) })
		}
		if lasted(w.unready, m.Addr, outdone && !b.Nodes[m.Addr].Strained) > readyWithin && time.Since(w.shunnedAt) > shunFor {
			w.shunned, w.shunnedAt = m.Addr, time.Now()
		}
		// Until this node has watched for long enough, a member's word of its log may only be old.
		behind := func(by int) bool { return len(w.commits) > by && m.Last < w.commits[len(w.commits)-1-by] }
		down := !m.Reachable || behind(reviews) || quiet != 0 && behind(reviews/2)
		if gone := lasted(w.down, m.Addr, down); !down || hosts && (gone < b.Inertia() || !missed && gone < graceFor) {
			up = append(up, tier.Node{Addr: m.Addr, Voter: m.Voter, Leads: m.Addr == status.Leader, Absent: down, Shunned: w.mute(b, &m) || m.Addr == w.shunned && time.Since(w.shunnedAt) < shunFor})
		}
	}
	return up
}

// Drain moves this node's shards to others, and keeps them off it until it restarts.
func (h *Host) Drain(ctx context.Context) error {
	<-h.started
	h.draining.Store(true)
	return h.Await(ctx, func(b *tier.Book) bool {
		return !slices.ContainsFunc(b.Shards[:], func(line tier.Line) bool {
			_, mine := line.Host(h.self)
			return mine
		})
	})
}

// Stay takes back a Drain, whether or not that succeeded.
func (h *Host) Stay() { h.draining.Store(false) }

// Await waits for the placement to be as wanted.
func (h *Host) Await(ctx context.Context, reached func(*tier.Book) bool) error {
	ctx, cancel := context.WithTimeout(ctx, 2*readyWithin)
	defer cancel()
	for {
		next, done := h.placed.Next(), false
		if h.Inspect(func(b *tier.Book) { done = reached(b) }); done {
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return api.Errorf(api.Conflict, "the shards have not finished moving; `hopscope cluster shards` shows where they are")
		}
	}
}
