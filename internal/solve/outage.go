package solve

import (
	"maps"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A trial sees one way into an outage, and a dead provider has hundreds. So an outage with no name is sized by the steady probes:
// it hurts every flow that died with it, and that no finding explains.

// A run is a flow's steady probes that were lost one after another.
type run struct {
	First, Last clock.Time
	Lost        float64
	// These are the flow's, once the run shows it dead.
	Site   string
	Prefix netip.Prefix
	Share  float32
}

const deadRun = 3

func (s *Solver) extendRun(b *blow) {
	st, f := s.streaks[b.Flow.ID], b.Flow
	r := &st.Run
	// Agents probe a dead flow less and less.
	if pause := b.At.Sub(r.Last); pause > s.params.Window || r.Lost < deadRun && (pause-slotLength/2).Seconds()*float64(f.Rate) > 1.5 {
		*r = run{First: b.At}
	}
	if r.Last, r.Lost = max(r.Last, b.At), r.Lost+b.weight; r.Lost >= deadRun && r.Site == "" {
		r.Site, r.Prefix, r.Share = f.Site, f.Prefix, f.Share
	}
	s.streaks[f.ID] = st
}

func (s *Solver) endRun(id seam.FlowID) {
	if st, known := s.streaks[id]; known {
		st.Run = run{}
		s.streaks[id] = st
	}
}

// withOutage adds the flows that died with a problem to the reach of its harms.
func (s *Solver) withOutage(p *problem, reach seam.Reach) seam.Reach {
	const parts = 1e9 // Whole numbers add up alike in any order.
	sites, prefixes, share := map[string]bool{}, map[netip.Prefix]bool{}, int64(0)
	for _, st := range s.streaks {
		if r := &st.Run; r.Share > 0 && r.First.Sub(p.Began.At).Abs() <= 2*s.params.Patience {
			sites[r.Site], prefixes[r.Prefix], share = true, true, share+int64(float64(r.Share)*parts)
		}
	}
	reach.Sites = slices.AppendSeq(reach.Sites, maps.Keys(sites))
	reach.Share, reach.PrefixCount = max(reach.Share, float64(share)/parts), float64(len(prefixes))
	return reach
}
