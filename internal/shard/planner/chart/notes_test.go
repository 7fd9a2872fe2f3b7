package chart

import (
	"cmp"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

// Hops of a path that have no address.
const (
	unasked = 0
	inVain  = 254
)

// fleet is a chart of flows that two agents trace: "other", and "needy", whose notes are read.
type fleet struct {
	*Chart
	now     clock.Time
	refs    evidence.Ref
	hearing planner.Hearing
}

func newFleet() *fleet {
	c := New(topo.New(), State{}, nil)
	return &fleet{Chart: c, now: clock.FromSeconds(1e9), hearing: planner.Hearing{Asked: 50}}
}

// add traces n new flows, each to a destination of its own.
func (f *fleet) add(agent string, n int, path ...byte) (ids []topo.FlowID) {
	for range n {
		f.refs++
		def := evidence.FlowDef{Ref: f.refs, Flow: evidence.Flow{Src: hop(255), Dst: netip.AddrFrom4([4]byte{10, 0, byte(f.refs >> 8), byte(f.refs)})}}
		ids = append(ids, f.m.Define(f.m.AddAgent(agent, agent), 1, &def))
	}
	f.retrace(ids, path...)
	return ids
}

func (f *fleet) retrace(ids []topo.FlowID, path ...byte) {
	for _, id := range ids {
		trace := evidence.Trace{Reached: true}
		for i, n := range append(slices.Clone(path), 253) {
			h := evidence.Hop{TTL: uint8(i + 1)}
			if n == unasked {
				h.Flags = evidence.Inferred
			} else if n != inVain {
				h.Addr, h.ReplyTTL = hop(n), 60
			}
			trace.Hops = append(trace.Hops, h)
		}
		f.m.Trace(id, &trace, f.now)
	}
}

// notes runs some rounds, and returns the needy agent's last notes.
func (f *fleet) notes() (notes []plan.Note) {
	for range 4 {
		f.now = f.now.Add(4 * time.Second)
		f.regroup()
		for _, agent := range []string{"other", "needy"} {
			f.Flows(nil, agent, 1)
			notes = f.Notes(f.now, func(netip.Addr) planner.Hearing { return f.hearing })
		}
	}
	return notes
}

func TestFills(t *testing.T) {
	const holes = 20
	for _, c := range []struct {
		name  string
		setUp func(*fleet)
		hole  []byte
		// want is the address that every hole gets, or 0.
		want byte
	}{
		{"the only way in", func(f *fleet) { f.add("other", 60, 1, 2, 3, 4) }, []byte{1, unasked, 3, 4}, 2},
		{"too few witnesses", func(f *fleet) { f.add("other", 8, 1, 2, 3, 4) }, []byte{1, unasked, 3, 4}, 0},
		{"parallel links", func(f *fleet) {
			f.add("other", 60, 1, 2, 3, 4)
			f.add("other", 1, 1, 12, 3, 4)
		}, []byte{1, unasked, 3, 4}, 0},
		{"another way in, from elsewhere", func(f *fleet) {
			f.add("other", 60, 1, 2, 3, 4)
			f.add("other", 60, 11, 12, 3, 4)
		}, []byte{11, unasked, 3, 4}, 12},
		{"perhaps a silent twin", func(f *fleet) {
			f.add("other", 60, 1, 2, 3, 4)
			f.hearing.Missed = 25
		}, []byte{1, unasked, 3, 4}, 0},
		{"a link that one trace invented", func(f *fleet) {
			f.add("other", 60, 1, 2, 3, 4)
			f.add("other", 1, 1, 2, 13, 14)
		}, []byte{1, unasked, 13, 14}, 0},
		{"before a silent router", func(f *fleet) {
			f.add("other", 60, 1, 2, inVain, 4)
			f.add("other", 1, 1, 2, 5)
			f.add("other", holes, 1, unasked, 5)
		}, []byte{1, unasked, unasked, 4}, 2},
		{"before a silent router, beside another", func(f *fleet) {
			f.add("other", 60, 1, 2, inVain, 4)
			f.add("other", 60, 1, inVain, inVain, 4)
			f.add("other", 1, 1, 2, 5)
			f.add("other", holes, 1, unasked, 5)
		}, []byte{1, unasked, unasked, 4}, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := newFleet()
			c.setUp(f)
			f.add("needy", holes, c.hole...)
			notes := f.notes()
			wrong := slices.ContainsFunc(notes, func(n plan.Note) bool { return n.Kind != plan.Fill || n.TTL != 2 || n.Addr != hop(c.want) })
			if wrong || c.want != 0 && len(notes) != holes {
				t.Errorf("got %+v", notes)
			}
		})
	}
}

func TestFlowsAreDoubtedWhereOthersHaveTurnedOff(t *testing.T) {
	f := newFleet()
	movers := f.add("other", 2, 1, 2, 3, 9)
	through, hidden := f.add("needy", 1, 1, 2, 3, 9), f.add("needy", 1, 1, unasked, 3, 9)
	f.add("needy", 1, 1, 7, 3, 9)
	f.now++
	f.retrace(movers, 1, 12, 13, 9)
	notes := f.notes()
	want := []plan.Note{
		{Flow: f.m.Flows[through[0]].Ref, TTL: 2, Kind: plan.Verify, Addr: hop(2), Span: 1, Stamp: f.m.Flows[movers[0]].Traced},
		{Flow: f.m.Flows[hidden[0]].Ref, TTL: 3, Kind: plan.Verify, Addr: hop(3), Stamp: f.m.Flows[movers[0]].Traced},
	}
	if !slices.Equal(notes, want) {
		t.Errorf("got %+v, want %+v", notes, want)
	}
	if f.retrace(through, 1, 2, 3, 9); slices.Contains(f.notes(), want[0]) {
		t.Error("a flow that has been traced since is still doubted")
	}
}

func TestHolesAreNotFilledFromAnotherEgress(t *testing.T) {
	for _, hole := range [][]byte{{1, unasked, unasked, 4}, {1, unasked, 3, 4}} {
		f, name := newFleet(), evidence.Vantage("needy", "b")
		f.add("other", 60, 1, 2, cmp.Or(hole[2], inVain), 4)
		f.add("other", 1, 1, 2, 5)
		f.add("other", 20, 1, unasked, 5)
		f.add("needy", 20, hole...)
		f.add(name, 20, hole...)
		if len(f.notes()) != 20 {
			t.Fatalf("%v is not filled by the same way out", hole)
		}
		f.Flows(nil, name, 1)
		if notes := f.Notes(f.now, func(netip.Addr) planner.Hearing { return f.hearing }); len(notes) > 0 {
			t.Errorf("%v: %d notes, such as %+v", hole, len(notes), notes[0])
		}
	}
}
