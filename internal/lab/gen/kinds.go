package gen

import (
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
)

// KindClasses hurt only some kinds of packet. They need agents, since an even recording has just one kind.
var KindClasses = []Class{
	{"large-only", 0.95, lossOf(plainLoss, scenario.Match{MinBytes: 1000})},
	{"bit-errors", 0.95, bitErrors},
	{"mtu-hole", 0.95, lossOf(1, scenario.Match{MinBytes: 1401})},
	{"one-class", 0.95, withExtraKinds(lossOf(0.1, scenario.Match{DSCP: scenario.DSCP{Code: af21, Set: true}}))},
	{"best-effort-only", 0.95, withExtraKinds(lossOf(plainLoss, scenario.Match{DSCP: scenario.DSCP{Set: true}}))},
	{"udp-only", 0.95, withExtraKinds(lossOf(0.5, scenario.Match{Proto: scenario.Proto(evidence.UDP)}))},
}

const af21 = 18

func lossOf(loss float64, match scenario.Match) func(*stage) {
	return func(s *stage) {
		e := s.hurt(s.drawLink(plain))
		e.Loss, e.Match = loss, match
	}
}

// bitErrors spoil a tenth of full frames, and small ones in proportion to their length.
func bitErrors(s *stage) {
	l := s.drawLink(plain)
	e := s.hurt(l)
	e.Loss, e.MinBytes = 0.1, 1000
	s.hurt(l).Loss = 0.0045
}

func withExtraKinds(draw func(*stage)) func(*stage) {
	return func(s *stage) {
		for i := range s.net.Sites {
			s.net.Sites[i].AlsoProbe = []evidence.Kind{evidence.OfDSCP(af21), evidence.Datagrams}
		}
		draw(s)
	}
}
