package incident

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

const start = clock.Time(1.8e18)

func at(second float64) clock.Time { return start.Add(time.Duration(second * float64(time.Second))) }

var (
	near, far, detour = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	link              = verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Near: near, Far: far}}}
)

// A bench is a book with one named incident, and agents that serve its pins.
type bench struct {
	Book
	random *rand.Rand
	world  World
	flows  map[seam.Key]*seam.Flow
	// bad is the share of a flow's probes that the fault takes at a second, and drained reports whether flows avoid the link then.
	bad     func(second float64, flow int) float64
	drained func(second float64) bool
	silent  func(second float64) bool
	added   time.Duration
	// unseenMove picks the flows whose traces do not show a drain, and bend changes counts after the fault has. Either may be nil.
	unseenMove func(flow int) bool
	bend       func(second float64, flow int, c *seam.Count)
	// steered, if set, picks the flows that go round the link.
	steered func(flow int) bool
	// slowTrace, if set, picks the flows whose traces are still to come.
	slowTrace func(second float64, flow int) bool
	// hops is set if the far router answers.
	hops bool
}

func (b *bench) lose(sent uint32, rate float64) (lost uint32) {
	for range sent {
		if b.random.Float64() < rate {
			lost++
		}
	}
	return lost
}

func newBench(seed uint64, rate float64, added time.Duration, bad func(float64, int) float64) *bench {
	never := func(float64) bool { return false }
	b := &bench{random: rand.New(rand.NewPCG(seed, 0)), flows: map[seam.Key]*seam.Flow{}, bad: bad, drained: never, silent: never, added: added}
	b.world = World{
		Router: func(a netip.Addr) seam.Router { return seam.Router{ID: a, Kin: a} }, Plenty: 1, Limited: func(netip.Addr) bool { return false },
		Cover: func(*Incident, *seam.Flow) float64 { return 0 }, Allowed: func(*seam.Flow) float64 { return 0 },
	}
	panel, symptom := &Panel{Placed: true, Baseline: 0.003, Rate: rate, Share: 1, Added: added}, verdict.Loss
	if added > 0 {
		symptom = verdict.Delay
	}
	for i := range MostWitnesses {
		f := &seam.Flow{Agent: fmt.Sprint("agent", i%8), Site: "site", Live: true, Reached: true, Hops: []seam.Hop{{Addr: near, Fresh: true}, {Addr: far, Fresh: true}}}
		f.Tuple = evidence.Flow{Src: netip.AddrFrom4([4]byte{198, 18, 0, byte(i % 8)}), Dst: netip.AddrFrom4([4]byte{10, 0, byte(i / 2), 1}), SrcPort: uint16(i), Proto: evidence.TCP}
		b.flows[f.Key()], panel.Flows = f, append(panel.Flows, Candidate{Flow: f, From: 1, To: 2, Suffered: true, RTTs: []time.Duration{20 * time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond}})
	}
	b.Now = start
	in := b.Open(symptom, "")
	in.Date(start, false)
	in.Describe(&Finding{Place: link, Seen: start, Loss: rate, Evidence: new(verdict.Evidence)}, start)
	in.Watch(panel, start)
	return b
}

// until runs cuts up to a second, or until the verdict is no longer open, and returns it.
func (b *bench) until(second float64) verdict.Verdict {
	for b.Now < at(second) && b.Incidents[0].Open() {
		now := b.Now.Add(slotLength)
		s, report := now.Sub(start).Seconds(), seam.Report{}
		for _, pin := range b.Pins(&b.world) {
			if !b.silent(s) {
				report.Pinned = append(report.Pinned, b.serve(&pin, s, now))
			}
		}
		b.Advance(&seam.Cut{Now: now, Reports: []seam.Report{report}}, &b.world)
		b.Publish()
	}
	return b.Incidents[0].Verdict
}

func (b *bench) serve(pin *seam.Pin, second float64, now clock.Time) seam.Pinned {
	news, next, bad := seam.Pinned{Key: pin.Key}, far, b.bad(second, int(pin.Tuple.SrcPort))
	if b.drained(second) {
		if bad = 0; b.unseenMove == nil || !b.unseenMove(int(pin.Tuple.SrcPort)) {
			next = detour
		}
	}
	if b.steered != nil && b.steered(int(pin.Tuple.SrcPort)) {
		next = detour
	}
	f := *b.flows[pin.Key]
	if pin.Retrace > f.Traced && (b.slowTrace == nil || !b.slowTrace(second, int(pin.Tuple.SrcPort))) {
		if f.Traced = now; f.Hops[1].Addr != next {
			f.Since, f.Hops = now, []seam.Hop{f.Hops[0], {Addr: next, Fresh: true}}
		}
	}
	b.flows[pin.Key], news.Flow = &f, &f
	c := seam.Count{At: now, Sent: uint32(float64(pin.Rate)*slotLength.Seconds() + b.random.Float64()), RTT: 20*time.Millisecond + time.Duration(bad*float64(b.added))}
	for range c.Sent {
		if b.random.Float64() < 0.002 || b.added == 0 && b.random.Float64() < bad {
			c.Lost++
		}
	}
	if b.bend != nil {
		b.bend(second, int(pin.Tuple.SrcPort), &c)
	}
	if b.hops && pin.TTL != 0 {
		sent := uint32(float64(pin.HopRate)*slotLength.Seconds() + b.random.Float64())
		news.Counts = append(news.Counts, seam.Count{TTL: pin.TTL, At: now, Sent: sent, Lost: b.lose(sent, bad)})
	}
	if c.Sent > 0 {
		news.Counts = append(news.Counts, c)
	}
	return news
}

func during(until, rate float64) func(float64, int) float64 {
	return func(second float64, _ int) float64 {
		if second < until {
			return rate
		}
		return 0
	}
}

func TestAVerdictClearsSoonAfterItsRepairAndNotBefore(t *testing.T) {
	for seed := range uint64(40) {
		rate, added, repair := []float64{0.03, 0.1, 0.5, 1}[seed%4], time.Duration(0), float64(40+seed)
		if seed%8 == 7 {
			added = 30 * time.Millisecond
		}
		b := newBench(seed, rate, added, during(repair, rate))
		if v := b.until(repair); !v.Open() {
			t.Fatalf("seed %d: cleared at %v", seed, b.Now.Sub(start))
		}
		if v := b.until(repair + 30); v.State != verdict.Cleared || v.Ended.Sub(at(repair)).Abs() > 10*time.Second || len(v.Links) != 1 {
			t.Errorf("seed %d: 30 s after the repair it is %s, and ended at %v", seed, v.State, v.Ended.Sub(start))
		}
	}
}

func TestLessHarmIsNoRepair(t *testing.T) {
	flapping := func(on, every float64) func(float64, int) float64 {
		return func(second float64, _ int) float64 { return during(on, 1)(math.Mod(second, every), 0) }
	}
	for name, c := range map[string]struct {
		added time.Duration
		bad   func(float64, int) float64
	}{
		"loss eases":                 {0, func(s float64, _ int) float64 { return max(0.02, during(40, 0.5)(s, 0)) }},
		"loss narrows to some flows": {0, func(s float64, flow int) float64 { return max(during(40, 0.5)(s, 0), 0.5*float64(1-min(1, flow%11))) }},
		"loss narrows to one agent":  {0, func(s float64, flow int) float64 { return max(during(40, 0.5)(s, 0), 0.5*float64(1-min(1, flow%8))) }},
		"a link flaps":               {0, flapping(3, 22)},
		"a delay eases":              {60 * time.Millisecond, func(s float64, _ int) float64 { return max(0.2, during(40, 1)(s, 0)) }},
		"a queue comes and goes":     {50 * time.Millisecond, flapping(4, 16)},
	} {
		for seed := range uint64(5) {
			b := newBench(seed, 0.5, c.added, c.bad)
			if v := b.until(200); !v.Open() {
				t.Errorf("%s, seed %d: cleared at %v", name, seed, b.Now.Sub(start))
			}
		}
	}
}

func TestADrainedLinkKeepsItsVerdictUntilItIsSeen(t *testing.T) {
	b := newBench(1, 0.1, 0, during(800, 0.1))
	b.drained = func(second float64) bool { return second > 10 && second < 900 }
	if v := b.until(60); v.ReasonCode != verdict.Drained || !v.KeepsPlace() || v.LastNamed.Links[0].Far != far || v.Unconfirmed {
		t.Errorf("a minute after the drain it is %+v", v)
	}
	if v := b.until(890); !v.Open() || !v.Unconfirmed {
		t.Errorf("a quarter of an hour after, open is %v and unconfirmed %v", v.Open(), v.Unconfirmed)
	}
	if v := b.until(960); v.State != verdict.Cleared || !v.EndUnseen || v.Unconfirmed || len(v.Links) != 1 {
		t.Errorf("once it is put back it is %s, and ended at %v", v.State, v.Ended.Sub(start))
	}
}

func TestOnlyADayOrAnOperatorEndsAVerdictThatIsUnseen(t *testing.T) {
	unseen := func() *bench {
		b := newBench(1, 0.1, 0, during(1e6, 0.1))
		b.silent = func(second float64) bool { return second > 10 }
		b.until(700)
		return b
	}
	b := unseen()
	b.Advance(&seam.Cut{Now: at(701), Closed: []verdict.Verdict{{ID: "v-1", Closed: &verdict.Closing{At: at(701), By: "ops"}}}}, &b.world)
	if v := b.Incidents[0].Verdict; v.ReasonCode != verdict.ClosedByHand || v.Closed.By != "ops" || len(b.Incidents) != 2 || b.Incidents[1].Listed() {
		t.Errorf("closed by hand, it is %+v", v)
	}
	b = unseen()
	b.Adopt([]verdict.Verdict{b.Incidents[0].Verdict}, at(86300))
	if v := b.until(86400); !v.Open() || !v.Unconfirmed || v.ReasonCode != verdict.Unprobed {
		t.Errorf("just short of a day, it is %+v", v)
	}
	if v := b.until(86500); v.ReasonCode != verdict.Expired || v.State != verdict.Undetermined {
		t.Errorf("after a day, it is %+v", v)
	}
}

func TestAnIncidentIsMadeAgainFromItsVerdictAtAnyCut(t *testing.T) {
	const repair = 90
	for seed := range uint64(20) {
		b := newBench(seed, 0.05, 0, during(repair, 0.05))
		b.drained = func(second float64) bool { return seed%2 == 0 && second > 30 && second < 70 }
		for second := 1.0; second < repair; second += 0.5 + 12*b.random.Float64() {
			was := b.until(second)
			var logged []verdict.Verdict
			text, err := json.Marshal([]verdict.Verdict{was})
			if err = errors.Join(err, json.Unmarshal(text, &logged)); err != nil {
				t.Fatal(err)
			}
			b.Book = Book{}
			b.Adopt(logged, was.Watermark)
			if v := b.Incidents[0].Verdict; !v.Open() || v.ID != "v-1" || v.Standing() != was.Standing() || b.Issued != 1 {
				t.Fatalf("seed %d: at %.1f s %+v became %+v", seed, second, was, v)
			}
		}
		if v := b.until(repair + 40); v.State != verdict.Cleared || b.Now < at(repair) {
			t.Errorf("seed %d: at %v it is %s", seed, b.Now.Sub(start), v.State)
		}
	}
}

func TestTheHoldDownGrowsAfterShortSpellsRelapsesAndClumps(t *testing.T) {
	for _, c := range []struct{ spell, pause, struck, want float64 }{
		{60, 0, 1, 4}, {2, 0, 1, 25}, {9, 0, 1, 12.5}, {60, 2, 1, 25}, {60, 8, 1, 32}, {60, 40, 1, 48}, {60, 0, 0.5, 10.1}, {60, 0, 0.01, 25},
	} {
		if got := holdDown(at(c.spell).Sub(start), at(c.pause).Sub(start), c.struck).Seconds(); math.Abs(got-c.want) > 0.1 {
			t.Errorf("%+v: %.1f s", c, got)
		}
	}
}
