package gen

import (
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
)

// KindClasses hurt only some kinds of packet, on as many links as the class plain does.
// They need agents, since an even recording has just one kind.
var KindClasses = []Class{
	{"large-only", 0.95, lossOf(plainLoss, scenario.Match{MinBytes: 1000})},
	{"bit-errors", 0.95, lossOf(0.1, scenario.Match{MinBytes: 1000})},
	{"mtu-hole", 0.95, lossOf(1, scenario.Match{MinBytes: 1401})},
	{"one-class", 0.95, withExtraKinds(lossOf(0.1, scenario.Match{DSCP: scenario.DSCP{Code: af21, Set: true}}))},
	{"best-effort-only", 0.95, withExtraKinds(lossOf(plainLoss, scenario.Match{DSCP: scenario.DSCP{Set: true}}))},
	{"udp-only", 0.95, withExtraKinds(lossOf(0.5, scenario.Match{Proto: scenario.Proto(evidence.UDP)}))},
}

const af21 = 18

func lossOf(loss float64, match scenario.Match) func(*stage) {
	return func(s *stage) {
		several(s)
		for i := range s.net.Events {
			if e := &s.net.Events[i]; e.Kind == scenario.LinkLoss {
				e.Loss, e.Match = loss, match
			}
		}
	}
}

func withExtraKinds(draw func(*stage)) func(*stage) {
	return func(s *stage) {
		for i := range s.net.Sites {
			s.net.Sites[i].AlsoProbe = []evidence.Kind{evidence.OfDSCP(af21), evidence.Datagrams}
		}
		draw(s)
	}
}
