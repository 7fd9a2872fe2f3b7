package solve

import (
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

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
				l := gs.lane(at, rate.Step)
				gs.set(l, 0, &rate)
				if rate.Near == rate.Far {
					l.Load.add(slotOf(clock.Time(time.Hour)), 1) // It outlasts its rates.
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
		if !reflect.DeepEqual(kept, rebuilt) {
			t.Fatalf("%d lanes and %d gauges differ from the %d and %d of a restore", len(kept.Lanes), len(kept.All), len(rebuilt.Lanes), len(rebuilt.All))
		}
	}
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
