package tally

import (
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/shard/topo"
)

var start = clock.FromSeconds(1e9)

// A fork is one flow that takes either of two branches.
type fork struct {
	*Tally
	flow topo.FlowID
}

func newFork() fork {
	m := topo.New()
	def := &evidence.FlowDef{Agent: "a", Site: "s", Flow: evidence.Flow{Src: netip.MustParseAddr("198.18.0.1"), Dst: netip.MustParseAddr("10.0.0.1")}}
	var id topo.FlowID
	m.Retrace(func() { id = m.DefineRecorded(def) })
	return fork{New(m, State{}), id}
}

func branch(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 65, 0, n}) }

func second(n int) clock.Time { return start.Add(time.Duration(n) * time.Second) }

func (f fork) trace(at int, n byte) {
	trace := &evidence.Trace{Reached: true}
	for i, addr := range []netip.Addr{branch(100), branch(n), branch(200), netip.MustParseAddr("10.0.0.1")} {
		trace.Hops = append(trace.Hops, evidence.Hop{TTL: uint8(i + 1), Addr: addr, RTT: time.Millisecond, ReplyTTL: 60})
	}
	f.AddTrace(f.flow, trace, second(at))
}

// probe loses a tenth.
func (f fork) probe(at int, sent uint32) {
	f.AddProbes(f.m.Flows[f.flow].Agent, f.flow, &evidence.Probes{Sent: sent, RTTs: make([]time.Duration, sent-sent/10)}, second(at))
}

func (f fork) into(n byte) (sum Link) {
	for l, c := range f.CountLinks() {
		if l > 0 && f.m.Addr(f.m.Links[l].Far) == branch(n) {
			sum = Link{sum.Sent + c.Sent, sum.Lost + c.Lost}
		}
	}
	return sum
}

func TestLinksCountTheProbesThatCrossedThemInAnyOrder(t *testing.T) {
	steps := map[rune]func(fork){
		'A': func(f fork) { f.trace(10, 1) },
		'a': func(f fork) { f.probe(20, 400) },
		'B': func(f fork) { f.trace(300, 2) },
		'b': func(f fork) { f.probe(300, 300) },
		'C': func(f fork) { f.trace(590, 2) },
		'c': func(f fork) { f.probe(595, 100) },
		' ': func(f fork) { f.Cut(second(600)) },
	}
	for _, order := range []string{"A a B b C c ", "AaBbCc ", "A c a B b ", "A C c a B b ", "A Cc aBb ", "Cc A a B b "} {
		f := newFork()
		for _, step := range order {
			steps[step](f)
		}
		if a, b, both := f.into(1), f.into(2), f.into(200); a != (Link{400, 40}) || b != a || both != (Link{800, 80}) {
			t.Errorf("%q gives %v and %v on the branches, and %v after them", order, a, b, both)
		}
		for at := 600; at < 800; at += 10 {
			f.Cut(second(at))
		}
		if len(f.Pasts) > 0 {
			t.Errorf("%q leaves %v", order, f.Pasts)
		}
	}
}

func TestLinksCountAHugeRecordWhole(t *testing.T) {
	f := newFork()
	f.trace(1, 1)
	f.probe(2, 100_010)
	if f.Cut(second(3)); f.into(1) != (Link{100_010, 10_001}) {
		t.Errorf("the link shows %v", f.into(1))
	}
}

func TestARecordedFlowCanOutlastAPause(t *testing.T) {
	for keep, want := range map[bool]uint64{true: 200, false: 100} {
		f := newFork()
		f.KeepRecorded = keep
		f.trace(1, 1)
		f.probe(2, 100)
		for at := 3; at < 1200; at += 30 {
			f.Cut(second(at))
		}
		if keep {
			f.probe(1200, 100)
		}
		if f.Cut(second(1201)); f.into(1).Sent != want || (f.m.Flows[f.flow].Traced != 0) != keep {
			t.Errorf("with keep %v the link shows %v, and the flow is %+v", keep, f.into(1), f.m.Flows[f.flow].Path.Links())
		}
	}
}

func TestAFlowsLastProbesFollowATraceThatComesLongAfter(t *testing.T) {
	f := newFork()
	f.trace(10, 1)
	f.probe(20, 400)
	f.probe(310, 400)
	f.Cut(second(600))
	f.trace(300, 2)
	f.Cut(second(601))
	if a, b := f.into(1), f.into(2); a != b {
		t.Errorf("two branches that carried as much show %v and %v", a, b)
	}
}
