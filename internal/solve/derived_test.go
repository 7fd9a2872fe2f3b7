package solve

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"hopscope/internal/base/table"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A restored twin builds all of this anew, so keeping it up to date must come to the same.
func TestTidyingAndRepoolingLeaveWhatARestoreWouldBuild(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	addr := func() netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, byte(random.IntN(12))}) }
	var kept, rebuilt gauges
	kept.link()
	rebuilt.link()
	at := newAtlas(new(seam.Globals))
	for range 200 {
		for range 10 {
			rate := seam.Rate{Step: seam.Step{Near: addr(), Far: addr(), Gap: uint8(random.IntN(2))}, PerSecond: float32(50 * random.IntN(2))}
			for _, gs := range []*gauges{&kept, &rebuilt} {
				id := gs.laneOf(at, rate.Step)
				gs.set(id, 0, &rate)
				if l := &gs.lanes[id]; rate.Near == rate.Far && l.load == 0 {
					l.load = gs.loads.newRow()
					gs.loads.add(l.load, slotOf(clock.Time(time.Hour)), 1) // It outlasts its rates.
				}
			}
		}
		was := at
		at = newAtlas(&seam.Globals{Routers: map[netip.Addr]seam.Router{addr(): {ID: addr()}, addr(): {Answers: seam.ByLinkIn}}})
		kept.repool(was, at)
		rebuilt.repool(nil, at)
		kept.reindex(clock.Time(time.Hour))
		rebuilt.reindex(clock.Time(time.Hour))
		rebuilt.link()
		rebuilt.links = kept.links
		if !reflect.DeepEqual(spelt(&kept), spelt(&rebuilt)) {
			t.Fatalf("%d lanes and %d gauges differ from the %d and %d of a restore", kept.size(), len(kept.All), rebuilt.size(), len(rebuilt.All))
		}
	}
}

// spelt replaces the hash tables, whose layout depends on their past, by all that they answer.
func spelt(gs *gauges) []any {
	bare := *gs
	bare.ids, bare.byStep, bare.ends = table.ByAddr[addrID]{}, table.Table[laneID]{}, nil
	all := []any{bare, maps.Collect(gs.byStep.All)}
	for last := range byte(16) {
		addr := netip.AddrFrom4([4]byte{192, 0, 2, last})
		all = append(all, gs.idOf(addr), fmt.Sprint(gs.endOf(addr)))
	}
	return all
}

func TestAMemberThatMovesOffARepairedLinkIsNotExcusedByIt(t *testing.T) {
	const during = clock.Time(time.Minute)
	via := func(far rune) *seam.Flow {
		return &seam.Flow{Hops: []seam.Hop{{Addr: hopAddr('a')}, {Addr: hopAddr(far)}}}
	}
	cured := func(far rune) cure {
		return cure{Across: seam.Draw{Through: []seam.Match{{Far: []netip.Addr{hopAddr(far)}}}}, Until: during}
	}
	trial, m := &trial{Cured: []cure{cured('x')}}, &member{Flow: via('b')}
	if trial.wasFault(m, during) {
		t.Error("another link's repair excuses it")
	}
	trial.Cured = append(trial.Cured, cured('b'))
	if !trial.wasFault(m, during) || trial.wasFault(m, 2*during) {
		t.Error("its own link's fault must excuse it while that lasted, and no longer")
	}
	m.update(trial, via('c'))
	if trial.wasFault(m, during) {
		t.Error("the link that it has left excuses it")
	}
}
