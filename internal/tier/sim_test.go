package tier

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"hopscope/internal/engine"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/loadgen"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
)

const (
	epoch = clock.Time(1_800_000_000 * time.Second)
	tick  = state.CutInterval / 2
)

// sim is a cluster in virtual time. Its log is sound, but proposals on their way to it are lost, repeated and reordered.
type sim struct {
	*testing.T
	*Saved
	random *rand.Rand
	shop   *Shop
	now    clock.Time
	log    [][]byte
	flying [][]byte
	nodes  []*simNode
	// checkpoint is of the entry at saved.
	checkpoint []byte
	saved      uint64
	// meanwhile, if set, runs between the snapshots of a checkpoint.
	meanwhile func()
	// mayCrash lets a copy report a crash that it outlives.
	mayCrash bool
	// rough turns the faults on.
	rough bool
	// mayStray is set by an upgrade, or by a test that spoils a copy. Otherwise a copy that goes astray fails the test.
	mayStray        bool
	rebuilt, healed int
	answers         map[clock.Time]string
	lastSeen        clock.Time
	// skew is added to every batch's offset, which makes the shards count as another release's might.
	skew time.Duration
}

type simNode struct {
	addr   string
	copies [Count]*Copy
	queues [Count][]Item
	// It is down, or cut off from the log, until back, and takes nothing from its queues until woken.
	back, woken clock.Time
}

func newSim(t *testing.T, nodes int, seed uint64) *sim {
	s := &sim{T: t, Saved: Empty(), random: rand.New(rand.NewPCG(seed, 0)), shop: &Shop{Engine: engine.Config{Shards: 2}}, now: epoch, answers: map[clock.Time]string{}}
	for i := range nodes {
		s.nodes = append(s.nodes, &simNode{addr: fmt.Sprint("node", i)})
	}
	return s
}

func (s *sim) commit(entry []byte) state.Outcome {
	s.log = append(s.log, entry)
	out := s.State.Apply(entry)
	it := s.Book.Apply(uint64(len(s.log)), s.State, &out)
	it.Offset += s.skew
	for _, n := range s.nodes {
		for id, c := range n.copies {
			if c != nil && it.For.Has(c.ID) {
				n.queues[id] = append(n.queues[id], it)
			}
		}
	}
	at := s.State.Latest().Time
	if at < s.lastSeen || slices.ContainsFunc(s.Book.Shards[:Solver], func(l Line) bool { return l.Cut < at }) {
		s.Fatalf("the watermark is %v after %v, with the shards at %+v", at, s.lastSeen, s.Book.Describe())
	}
	s.lastSeen = at
	return out
}

func (s *sim) entries(o *Output, author uint32) [][]byte {
	entries, _ := s.Book.Entries(o, author, 0, len(o.Data))
	return entries
}

func (s *sim) chance(p float64) bool { return s.rough && s.random.Float64() < p }

func (s *sim) deliver() {
	flying := s.flying
	s.flying = nil
	for _, entry := range flying {
		if s.chance(0.1) {
			s.flying = append(s.flying, entry)
		}
		if !s.chance(0.1) {
			s.commit(entry)
		}
	}
}

// work has a copy take its queue, and notes its answers.
func (s *sim) work(n *simNode, id ID) {
	c := n.copies[id]
	for i := range n.queues[id] {
		if err := c.Take(&n.queues[id][i]); err != nil && !s.mayCrash {
			s.Fatal(err)
		}
		if last := len(c.Outbox) - 1; last >= 0 && c.Outbox[last].Answer != nil {
			a := c.Outbox[last].Answer
			s.answers[a.Time] = string(must(json.Marshal(a)))
		}
	}
	n.queues[id] = nil
}

// snapshot returns that of any running copy, or nil.
func (s *sim) snapshot(id ID) []byte {
	for _, n := range s.nodes {
		if n.copies[id] != nil && n.back <= s.now {
			if s.work(n, id); n.copies[id].Unsound == nil {
				var packed bytes.Buffer
				must(0, n.copies[id].Snapshot(uint64(len(s.log)))(&packed))
				return packed.Bytes()
			}
		}
	}
	return nil
}

func (s *sim) load(id ID) *Copy {
	if snapshot := s.snapshot(id); snapshot != nil {
		return must(RestoreCopy(id, s.shop, snapshot))
	}
	replay := NewReplay(s.Context(), Empty(), 1<<id, s.shop)
	if s.checkpoint != nil {
		open := func(read func(io.Reader) error) error { return read(bytes.NewReader(s.checkpoint)) }
		replay, s.rebuilt = must(ReplayCheckpoint(s.Context(), open, 1<<id, s.shop)), s.rebuilt+1
	}
	for i := s.saved; i < uint64(len(s.log)); i++ {
		replay.Apply(i+1, s.log[i])
	}
	if replay.Flush(); len(replay.Errors) > 0 {
		s.Fatal(replay.Errors)
	}
	return replay.Copies[0]
}

// save lets the log go on between the state and the snapshots, as it does in a server.
func (s *sim) save() {
	var file bytes.Buffer
	from, c := len(s.log), must(NewCheckpoint(s.State, func(read func(*Book)) { read(s.Book) }))
	for _, id := range All() {
		s.deliver()
		if s.meanwhile != nil {
			s.meanwhile()
		}
		snapshot := s.snapshot(id)
		if snapshot == nil {
			return
		}
		c.AddSnapshot(id, int64(len(snapshot)), func(w io.Writer) error {
			_, err := w.Write(snapshot)
			return err
		})
	}
	for i := from; i < len(s.log); i++ {
		c.Add(uint64(i+1), s.log[i])
	}
	must(0, c.Write(&file, uint64(len(s.log)), nil))
	s.checkpoint, s.saved = file.Bytes(), uint64(len(s.log))
}

func (s *sim) host(n *simNode) {
	own := Presence{Addr: n.addr, Version: s.Book.Version}
	for _, id := range All() {
		if _, mine := s.Book.Shards[id].Host(n.addr); !mine {
			n.copies[id], n.queues[id] = nil, nil
			continue
		} else if n.copies[id] == nil {
			n.copies[id] = s.load(id)
		}
		if own.Ready |= 1 << id; n.woken <= s.now {
			s.work(n, id)
		}
		if n.copies[id].Unsound != nil {
			s.heal(n, id)
		}
		// Both copies offer everything, every time. Only the book keeps that from counting twice.
		for _, offer := range n.copies[id].Outbox {
			if s.flying = append(s.flying, s.entries(offer.Output, AuthorOf(n.addr))...); offer.Answer != nil && s.Book.Shards[id].Leads(offer.Output) {
				s.flying = append(s.flying, must(state.AnswerEntry(*offer.Answer, s.State.Latest())))
			}
		}
	}
	s.flying = append(s.flying, Command{Presence: &own}.Entry(0))
}

// heal is for a copy that is astray. Any other fault has ended the test.
func (s *sim) heal(n *simNode, id ID) {
	if !s.mayStray {
		s.Fatalf("with no upgrade, shard %v on %s is unsound: %v", id, n.addr, n.copies[id].Unsound)
	}
	if twin := s.snapshot(id); twin != nil {
		n.copies[id], s.healed = must(RestoreCopy(id, s.shop, twin)), s.healed+1
	} else {
		s.flying = append(s.flying, Command{Handover: s.Book.Generation + 1}.Entry(0))
	}
}

func (s *sim) hurt() {
	n, id := s.nodes[s.random.IntN(len(s.nodes))], ID(s.random.IntN(Count))
	later := s.now.Add(time.Duration(s.random.IntN(16)) * tick)
	switch {
	case s.chance(0.1):
		s.flying = append(s.flying, Command{Move: &Move{id, api.Move{To: n.addr}}}.Entry(0))
	case s.chance(0.02):
		n.woken = later
	case s.chance(0.025):
		n.back = later
	case s.chance(0.015):
		for _, n := range s.nodes {
			if n.copies[id] != nil {
				*n = simNode{addr: n.addr, back: later}
			}
		}
	case s.chance(0.04):
		s.save()
	}
}

func (s *sim) step() {
	s.now = s.now.Add(tick)
	if s.hurt(); s.now.Sub(s.State.Time()) >= state.CutInterval {
		s.commit(state.CutEntry(s.now))
	}
	var up []Node
	for _, n := range s.nodes {
		if n.back <= s.now {
			up = append(up, Node{Addr: n.addr})
			s.host(n)
		}
	}
	if p := s.Book.Place(up, Stalls{}, s.now, true); p != nil {
		s.flying = append(s.flying, Command{Placement: p}.Entry(0))
	}
	s.deliver()
}

func (s *sim) anyCopy(id ID) *Copy {
	for _, n := range s.nodes {
		if n.copies[id] != nil {
			if s.work(n, id); n.copies[id].Unsound == nil {
				return n.copies[id]
			}
		}
	}
	return nil
}

func (s *sim) survey() *api.Survey {
	return engine.Lookup{Atlas: s.anyCopy(Solver).Atlas(), Ask: func(q *shard.Question) (findings []*shard.Finding) {
		for _, id := range Askable() {
			findings = append(findings, s.anyCopy(id).Answer(q))
		}
		return findings
	}}.Survey()
}

func (s *sim) named() bool {
	return slices.ContainsFunc(s.State.Record().Changes, func(v verdict.Verdict) bool { return v.State == verdict.Named })
}

// fleet has agents obey their plans on a small network, in which links start to lose. It returns a function that runs it for one cut.
func (s *sim) fleet(faults gen.Schedule, onsets ...float64) func() {
	network := must(gen.Classic.New("internet", "tiny", 1))
	if err := faults.Stage(network, gen.Options{WarmS: 12}); err != nil {
		s.Fatal(err)
	}
	for i := range network.Events {
		network.Events[i].Loss = 0.2
	}
	for i, at := range onsets {
		network.Events[i].AtS = at
	}
	var targets []byte
	for _, t := range network.Targets() {
		targets = fmt.Appendln(targets, t.Prefix, t.Addr, t.Weight)
	}
	s.commit(state.NewUpload(1, api.Targets, targets).Entry(0, 0))
	oracle, roster := loadgen.NewWorld(network.Scenario, epoch).Oracle(), loadgen.Roster(network.Scenario, 667, 0, 0)
	var drones []*loadgen.Drone
	have := make([]plan.Versions, len(roster))
	for _, who := range roster {
		drones = append(drones, loadgen.NewDrone(who.Name, 1, who.Hello, epoch))
		drones[len(drones)-1].Flat = true
	}
	var seq uint64
	return func() {
		seq++
		for i, drone := range drones {
			var b evidence.Batch
			drone.Step(s.now, oracle, &b)
			b.ID = evidence.BatchID{Agent: roster[i].Name, Incarnation: 1, Seq: seq}
			s.commit(state.BatchEntry(0, state.NewReceipt(&b, api.Sender{Clock: s.now}, s.now), evidence.Append(nil, &b)))
			if id, known := s.Book.PlanOf(b.ID.Agent, 1); known && s.anyCopy(id) != nil {
				u := s.anyCopy(id).Plan(b.ID.Agent, 1, have[i])
				if drone.Apply(u); u.Assignment != nil {
					have[i].Assignment = u.Assignment.Version
				}
				if u.Focus != nil {
					have[i].Focus = u.Focus.Version
				}
				if u.Coverage != nil {
					have[i].Coverage = u.Coverage.Version
				}
			}
		}
		s.step()
		s.step()
	}
}

func (s *sim) runFleet() {
	for fly := s.fleet(gen.Schedule{Faults: 4, GapS: 1, HoldS: 60}); s.now.Sub(epoch) < 40*time.Second || !s.named() && s.now.Sub(epoch) < 2*time.Minute; {
		fly()
	}
	s.rough = false
	for range 24 {
		s.step()
	}
}

// follow runs another cluster's log, with each shard on one of this cluster's nodes, and moves one every second if there are several.
func (s *sim) follow(log [][]byte) {
	for _, id := range All() {
		s.nodes[int(id)%len(s.nodes)].copies[id] = NewCopy(id, s.shop)
	}
	for _, entry := range log {
		if s.commit(entry).Work.Cut == nil || s.Book.Cuts%4 != 0 || len(s.nodes) == 1 {
			continue
		}
		id, to := ID(s.random.IntN(Count)), s.nodes[s.random.IntN(len(s.nodes))]
		moved := s.load(id)
		for _, n := range s.nodes {
			n.copies[id] = nil
		}
		to.copies[id] = moved
	}
}

func TestOneLogGivesOneAnswerWhereverShardsRunAndHoweverTheyFail(t *testing.T) {
	t.Parallel()
	s := newSim(t, 5, 1)
	s.rough = true
	s.runFleet()
	want, last := s.survey(), s.State.Latest()
	if last.Results != s.State.Acknowledged().Results || s.rebuilt == 0 || !s.named() {
		t.Fatalf("after %d rebuilds, %d of %d results give %+v", s.rebuilt, last.Results, s.State.Acknowledged().Results, last.Verdicts)
	}
	for _, nodes := range []int{1, 3, 16} {
		other := newSim(t, nodes, uint64(nodes))
		other.follow(s.log)
		if got := other.survey(); fmt.Sprintf("%+v", got) != fmt.Sprintf("%+v", want) {
			t.Errorf("on %d nodes the links' counts differ", nodes)
		}
		for at, answer := range s.answers {
			if diff := cmp.Diff(answer, other.answers[at]); diff != "" {
				t.Fatalf("on %d nodes the answer at %v differs: %s", nodes, at, diff)
			}
		}
	}
}

func (s *sim) runFor(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		s.step()
	}
}

func TestLostShardHoldsTheWatermark(t *testing.T) {
	s := newSim(t, 4, 1)
	s.runFor(2 * time.Second)
	for _, n := range s.nodes {
		if n.copies[3] != nil {
			n.woken = s.now.Add(70 * time.Second)
		}
	}
	s.runFor(65 * time.Second)
	if latest := s.State.Latest(); s.now.Sub(latest.Time) < time.Minute || latest.Stale(s.now) == "" {
		t.Errorf("with a shard silent, the watermark is %v old", s.now.Sub(latest.Time))
	}
	if s.runFor(10 * time.Second); s.now.Sub(s.State.Latest().Time) > time.Second {
		t.Errorf("the watermark is still %v old", s.now.Sub(s.State.Latest().Time))
	}
}

func TestCrashedShardReadsAsStaleAndThenRecovers(t *testing.T) {
	s := newSim(t, 1, 1)
	s.runFor(time.Second)
	c := s.anyCopy(Solver)
	c.core.Store(nil)
	if err := c.Take(&Item{Index: c.Index + 1}); err == nil || c.Unsound == nil {
		t.Fatalf("got %v", err)
	}
	s.commit(Command{Restart: 1}.Entry(0))
	if s.commit(Command{Restart: 1}.Entry(0)).Took {
		t.Error("a repeat of the restart was obeyed")
	}
	s.runFor(time.Second)
	s.save()
	*s.nodes[0] = simNode{addr: "node0"}
	before := s.State.Latest().Time
	if s.runFor(70 * time.Second); s.State.Latest().Time != before {
		t.Error("shards that know nothing gave an answer")
	}
	if s.runFor(time.Minute); s.State.Latest().Time == before {
		t.Error("they never answered again")
	}
}

func TestCopyNoticesWhenItDiffers(t *testing.T) {
	s := newSim(t, 1, 1)
	s.runFor(time.Second)
	ours, theirs := s.load(0), s.load(0)
	index := ours.Index
	for i, c := range []*Copy{ours, theirs} {
		c.Outbox = nil
		b := evidence.Batch{ID: evidence.BatchID{Agent: "a", Incarnation: 1, Seq: 1}, Probes: []evidence.Probes{{Time: s.now, Sent: uint32(1 + i)}}}
		must(0, c.Take(&Item{Index: index + 1, Batch: evidence.Append(nil, &b), Route: 1}))
		must(0, c.Take(&Item{Index: index + 2, Cut: &state.Cut{Time: s.now.Add(time.Second)}}))
	}
	logged := &Item{Index: index + 3, Output: theirs.Outbox[0].Output}
	if theirs.Take(logged) != nil || ours.Take(logged) == nil || ours.Unsound == nil {
		t.Errorf("copies that counted different evidence: %v, %v", ours.Unsound, theirs.Unsound)
	}
}

func TestLargeOutputIsTakenWholeFromOneAuthor(t *testing.T) {
	s := newSim(t, 0, 1)
	s.commit(state.CutEntry(epoch))
	var entries [2][][]byte
	for i := range entries {
		o := &Output{Seq: 1, Cut: epoch, Schema: reports.Schema, Data: bytes.Repeat([]byte{byte(i)}, 2*pieceBytes+1)}
		entries[i] = s.entries(o, 0)
	}
	a, b := entries[0], entries[1]
	for i, entry := range [][]byte{a[0], a[2], a[1], b[0], a[2], b[1], b[1], b[2], a[0], a[1], a[2]} {
		out := s.State.Apply(entry)
		if it := s.Book.Apply(0, s.State, &out); (it.Output != nil) != (i == 7) || i == 7 && bytes.Count(it.Output.Data, []byte{1}) != 2*pieceBytes+1 {
			t.Errorf("entry %d was taken: %v", i, out.Took)
		}
	}
}
