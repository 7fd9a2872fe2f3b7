package tier

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard"
)

var orderSeeds = flag.Uint64("order-seeds", 200, "seeds for the tests of links' totals")

// A forked flow takes one of three branches. Its evidence goes through the state to its shard.
// The model keeps what each branch truly carried.
type forked struct {
	*rand.Rand
	state *state.State
	book  Book
	site  *siteCore
	now   clock.Time

	branch   int
	crossed  [3]struct{ sent, lost uint64 }
	answered bool
}

var forkedDef = evidence.FlowDef{Agent: "a", Site: "s", Flow: evidence.Flow{
	Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("10.0.0.1"), Proto: evidence.UDP, SrcPort: 61000, DstPort: 33434,
}}

func newForked(seed uint64) *forked {
	return &forked{
		Rand: rand.New(rand.NewPCG(seed, 46)), state: state.New(), now: clock.FromSeconds(1.8e9),
		site: newSiteCore(ID(shard.Of(forkedDef.Site)), new(shard.Lists)),
	}
}

func oneOf[T any](f *forked, from ...T) T { return from[f.IntN(len(from))] }

func branchAddr(n int) netip.Addr { return netip.AddrFrom4([4]byte{100, 65, 0, byte(1 + 4*n)}) }

func (f *forked) move() { f.branch = (f.branch + 1 + f.IntN(2)) % 3 }

func (f *forked) trace(at clock.Time, flags evidence.HopFlags) evidence.Trace {
	t := evidence.Trace{Time: at, Reached: true}
	for i, addr := range []netip.Addr{branchAddr(10), branchAddr(f.branch), branchAddr(20), forkedDef.Flow.Dst} {
		hop := evidence.Hop{TTL: uint8(i + 1), Addr: addr, Flags: flags}
		if flags == 0 {
			hop.RTT, hop.ReplyTTL = time.Millisecond, 60
		}
		t.Hops = append(t.Hops, hop)
	}
	return t
}

func (f *forked) probe(at clock.Time, dead bool) evidence.Probes {
	sent := 2 + f.IntN(3)
	replies := sent - f.IntN(2)
	if dead {
		replies = 0
	}
	c := &f.crossed[f.branch]
	c.sent, c.lost, f.answered = c.sent+uint64(sent), c.lost+uint64(sent-replies), f.answered || !dead
	return evidence.Probes{Time: at, Sent: uint32(sent), RTTs: slices.Repeat([]time.Duration{time.Millisecond}, replies)}
}

// pass ends in a cut, and now and then a restore.
func (f *forked) pass(d time.Duration) {
	for end := f.now.Add(d); f.now < end; {
		f.now = min(end, f.now.Add(20*time.Second))
		f.site.shard.Cut(f.now)
	}
	if f.IntN(300) == 0 {
		var file bytes.Buffer
		must(0, f.site.shard.Snapshot().Write(&file))
		f.site.shard = must(shard.Read(&file)).Start(f.site.config, new(shard.Lists))
	}
}

// audit holds the links to the model.
func (f *forked) audit() (all, unplaced uint64, err error) {
	unplaced = f.site.shard.Cut(f.now).Unplaced
	links, lack := f.site.shard.Answer(&shard.Question{Topic: shard.AboutMap}).Links, uint64(0)
	if !f.answered {
		clear(f.crossed[:])
	}
	for n, want := range f.crossed {
		var got api.MapLink
		if i := slices.IndexFunc(links, func(l api.MapLink) bool { return l.Far == branchAddr(n) }); i >= 0 {
			got = links[i]
		}
		if got.Lost > want.lost || got.Sent-got.Lost > want.sent-want.lost {
			return 0, 0, fmt.Errorf("branch %d shows %d lost of %d, but had %+v", n, got.Lost, got.Sent, want)
		}
		if (got.Flows == 1) != (n == f.branch) {
			return 0, 0, fmt.Errorf("branch %d shows %d flows, and the flow is on %d", n, got.Flows, f.branch)
		}
		all, lack = all+want.sent, lack+want.sent-got.Sent
	}
	if lack != unplaced {
		err = fmt.Errorf("the branches lack %d probes, and %d are unplaced", lack, unplaced)
	}
	return all, unplaced, err
}

func auditSeeds(t *testing.T, mostUnplaced float64, run func(*forked)) {
	t.Parallel()
	var all, unplaced uint64
	for seed := range *orderSeeds {
		f := newForked(seed)
		run(f)
		a, u, err := f.audit()
		if all, unplaced = all+a, unplaced+u; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
	if t.Logf("%d of %d probes are unplaced", unplaced, all); float64(unplaced) > mostUnplaced*float64(all) {
		t.Fail()
	}
}

// live has an agent with some clock go through an outage, retries, restarts and restatements.
func (f *forked) live() {
	const ticks, tick = 240, 500 * time.Millisecond
	skew := oneOf(f, 0, 0, 450*time.Millisecond, -200*time.Millisecond, 75*time.Second, -10*time.Minute)
	cut := 4 + f.IntN(80)
	back := cut + oneOf(f, 0, 6, 16, 40, 120)
	near := func(most int) (at []int) {
		for range f.IntN(most + 1) {
			at = append(at, max(1, cut-8+f.IntN(back-cut+24)))
		}
		return at
	}
	moves, restarts, restates := near(3), near(2), near(1)
	deadUntil, retried := oneOf(f, 0, 0, 0, cut, back, ticks), oneOf(f, 0, 0, 0.3)
	drain, pace, silence := back+oneOf(f, 0, 0, 10, 90), oneOf(f, 2, 10, 50), oneOf(f, 0, 0, 0, 3*time.Minute, 20*time.Minute)

	id, heard, traced := evidence.BatchID{Agent: forkedDef.Agent, Incarnation: 1}, false, f.now.Add(skew-tick)
	post := func(b *evidence.Batch, backlog bool) {
		from := api.Sender{Clock: f.now.Add(skew), NotBefore: api.NotYetHeard, Backlog: backlog, Have: &plan.Versions{}}
		if heard {
			from.NotBefore = f.now
		}
		out := f.state.Apply(state.BatchEntry(1, state.NewReceipt(b, from, f.now), evidence.Append(nil, b)))
		item := f.book.Apply(1, f.state, &out)
		must(f.site.take(&item))
		heard = must(true, out.Err)
	}
	var spool []*evidence.Batch
	for at := 0; at < ticks || len(spool) > 0; at++ {
		if at == back {
			f.pass(silence)
		}
		if slices.Contains(restarts, at) {
			id.Incarnation, id.Seq, heard = id.Incarnation+1, 0, false
		}
		id.Seq++
		b, began := &evidence.Batch{ID: id}, f.now.Add(skew-tick)
		if id.Seq == 1 || slices.Contains(restates, at) {
			b.Hello, b.Flows = &evidence.Hello{Site: forkedDef.Site, Rate: 100}, []evidence.FlowDef{forkedDef}
			b.Traces = append(b.Traces, f.trace(traced, evidence.Inferred*evidence.HopFlags(min(at, 1))))
		}
		b.Probes = append(b.Probes, f.probe(began.Add(100*time.Millisecond), at < deadUntil))
		if slices.Contains(moves, at) {
			f.move()
			traced = began.Add(200 * time.Millisecond)
			b.Traces = append(b.Traces, f.trace(traced, 0))
		}
		b.Probes = append(b.Probes, f.probe(began.Add(400*time.Millisecond), at < deadUntil))
		if at >= cut && at < back || at > 2 && at < ticks && f.Float64() < retried {
			spool = append(spool, b)
		} else {
			post(b, false)
			for n := 0; n < pace && len(spool) > 0 && (at < cut || at >= drain); n++ {
				i := f.IntN(min(len(spool), oneOf(f, 1, 1, 4)))
				post(spool[i], true)
				spool = slices.Delete(spool, i, i+1)
			}
		}
		f.site.shard.Cut(f.now)
		f.pass(tick)
	}
}

func TestAnAgentsProbesCountWhereTheyWentInAnyOrder(t *testing.T) {
	auditSeeds(t, 0.02, (*forked).live)
}

// imported deals a recording out among files, which come in any order with some pause between them.
// The flow is traced at every second step, and may move at every twelfth.
func (f *forked) imported(steps int, pause time.Duration, fileOf func(step int, trace bool) int) {
	var files [4]evidence.Batch
	start, moving := f.now.Add(-24*time.Hour), oneOf(f, 0.1, 0.5, 1)
	dies := oneOf(f, steps, steps, f.IntN(steps))
	for step := range steps {
		at := start.Add(time.Duration(step) * 10 * time.Second)
		if step%12 == 0 && f.Float64() < moving {
			f.move()
		}
		if b := &files[fileOf(step, true)]; step%2 == 0 {
			b.Traces = append(b.Traces, f.trace(at, 0))
		}
		b := &files[fileOf(step, false)]
		b.Probes = append(b.Probes, f.probe(at.Add(time.Second), step >= dies))
	}
	for _, i := range f.Perm(len(files)) {
		b := &files[i]
		b.Recorded, b.Flows = true, []evidence.FlowDef{forkedDef}
		f.pass(cmp.Or(pause, time.Second))
		f.site.shard.Add(b, 0, shard.Everywhere)
	}
}

func TestFilesOfSuccessiveTimesCountExactlyInAnyOrder(t *testing.T) {
	auditSeeds(t, 0, func(f *forked) {
		each := 2 * (5 + f.IntN(60))
		f.imported(4*each, oneOf(f, 0, 3*time.Minute), func(step int, _ bool) int { return step / each })
	})
}

// The losses of a flow that leaves the map before its first answer are unplaced.
func TestFilesThatComeAfterTheirFlowLeftTheMapCountWhereTheyWent(t *testing.T) {
	auditSeeds(t, 0.08, func(f *forked) {
		each := 2 * (5 + f.IntN(60))
		f.imported(4*each, 17*time.Minute, func(step int, _ bool) int { return step / each })
	})
}

func TestFilesWithMoreMovesThanAreKeptCountWhereTheyWent(t *testing.T) {
	auditSeeds(t, 0.5, func(f *forked) {
		each := 2 * (100 + f.IntN(200))
		f.imported(4*each, oneOf(f, 0, 3*time.Minute), func(step int, _ bool) int { return step / each })
	})
}

func TestFilesOfTheSameTimeCountWhereTheyWentInAnyOrder(t *testing.T) {
	auditSeeds(t, 0.15, func(f *forked) {
		turn := 12 * (1 + f.IntN(4))
		fileOf := oneOf(f,
			func(step int, _ bool) int { return (step + 6) / turn % 4 },
			func(step int, trace bool) int {
				if trace {
					return step / turn % 2
				}
				return 2 + f.IntN(2)
			})
		f.imported(40+f.IntN(300), oneOf(f, 0, 3*time.Minute), fileOf)
	})
}

// Only the first trace is in the file of the probes, which comes after the flow has left the map.
func TestALateFileFillsNoForgottenPath(t *testing.T) {
	for _, pause := range []time.Duration{3 * time.Minute, 20 * time.Minute, 3 * time.Hour} {
		f := newForked(0)
		start := f.now.Add(-time.Hour)
		traces := evidence.Batch{Recorded: true, Flows: []evidence.FlowDef{forkedDef}}
		probes := traces
		probes.Traces = append(probes.Traces, f.trace(start, 0))
		for n := range 3 {
			at := start.Add(time.Duration(n+1) * time.Minute)
			f.branch = n
			traces.Traces, probes.Probes = append(traces.Traces, f.trace(at, 0)), append(probes.Probes, f.probe(at.Add(time.Second), false))
		}
		f.site.shard.Add(&traces, 0, shard.Everywhere)
		f.pass(pause)
		f.site.shard.Add(&probes, 0, shard.Everywhere)
		if all, unplaced, err := f.audit(); err != nil || unplaced == all || pause < 15*time.Minute && unplaced > 0 {
			t.Errorf("after %v, %d of %d are unplaced: %v", pause, unplaced, all, err)
		}
	}
}

// traceAfterProbes imports a flow's first trace with its probes, and later the trace of a move among them.
// Other traffic keeps the first path on the map meanwhile.
func traceAfterProbes(pause time.Duration) error {
	f := newForked(0)
	start := f.now.Add(-time.Hour)
	first := evidence.Batch{Recorded: true, Flows: []evidence.FlowDef{forkedDef}}
	second := first
	first.Traces, first.Probes = []evidence.Trace{f.trace(start, 0)}, []evidence.Probes{f.probe(start, false)}
	f.branch = 1
	second.Traces, first.Probes = []evidence.Trace{f.trace(start.Add(time.Minute), 0)}, append(first.Probes, f.probe(start.Add(time.Minute), false))
	f.site.shard.Add(&first, 0, shard.Everywhere)
	other := evidence.Batch{Recorded: true, Flows: []evidence.FlowDef{forkedDef}, Traces: first.Traces}
	other.Flows[0].Flow.SrcPort++
	for ; pause > 30*time.Minute; pause -= 30 * time.Minute {
		f.site.shard.Add(&other, 0, shard.Everywhere)
		f.pass(30 * time.Minute)
	}
	f.pass(pause)
	f.site.shard.Add(&second, 0, shard.Everywhere)
	_, _, err := f.audit()
	return err
}

func TestALateTraceTakesBackTheProbesOfAFlowThatLeftTheMap(t *testing.T) {
	for _, pause := range []time.Duration{14 * time.Minute, 20 * time.Minute, 23 * time.Hour} {
		if err := traceAfterProbes(pause); err != nil {
			t.Errorf("after %v: %v", pause, err)
		}
	}
	auditSeeds(t, 0.5, func(f *forked) {
		turn := 12 * (1 + f.IntN(4))
		f.imported(40+f.IntN(300), 17*time.Minute, func(step int, trace bool) int {
			if trace {
				return step / turn % 3
			}
			return 0
		})
	})
}

func TestKnownATraceCannotTakeBackProbesThatAreForgotten(t *testing.T) {
	knownbug.Shows(t, `branch 0 shows 1 lost of 8, but had {sent:4 lost:0}`, traceAfterProbes(25*time.Hour))
}
