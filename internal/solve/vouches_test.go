package solve

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve/incident"
)

func TestAnOutageVouchesForNoLesserLossOnItsFlows(t *testing.T) {
	addr := func(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, n, 1}) }
	flow := &seam.Flow{Agent: "agent", Live: true, Hops: []seam.Hop{{Addr: addr(1)}, {Addr: addr(2)}, {Addr: addr(3)}}}
	for _, c := range []struct {
		proved, found float64
		vouches       bool
	}{{0.99, 0.99, true}, {0.99, 0.7, false}, {0.9, 0.7, true}, {0.6, 0.7, true}} {
		s := New(Defaults())
		s.atlas = newAtlas(&seam.Globals{})
		p := s.newProblem(loss, period{})
		p.take(&trial{Finding: finding{Kind: inNetwork, Holds: []place{s.placeOf(verdict.Link{Near: addr(2), Far: addr(3)})}, Rate: c.proved}})
		p.life.Watch(&incident.Panel{Placed: true, Rate: c.proved, Share: 1, Flows: []incident.Candidate{{Flow: flow, From: 2, To: 3, Suffered: true}}}, s.Now)
		if s.vouches(s.placeOf(verdict.Link{Near: addr(1), Far: addr(2)}), c.found) != c.vouches {
			t.Errorf("%+v: it is the other way", c)
		}
	}
}
