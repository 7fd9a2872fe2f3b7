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
}

// A deadFlow is one whose run has reached deadRun.
type deadFlow struct {
	Since  clock.Time
	Site   string
	Prefix netip.Prefix
	Share  float32
}

const deadRun = 3

func (s *Solver) extendRun(b *blow) {
	f := b.Flow
	r := &s.streaks.At(uint64(f.ID)).Run
	// Agents probe a dead flow less and less.
	if pause := b.At.Sub(r.Last); pause > s.params.Window || r.Lost < deadRun && (pause-slotLength/2).Seconds()*float64(f.Rate) > 1.5 {
		s.endRun(f.ID)
		r.First = b.At
	}
	r.Last, r.Lost = max(r.Last, b.At), r.Lost+b.weight
	if r.Lost >= deadRun && s.dead[f.ID].Site == "" {
		s.dead[f.ID] = deadFlow{r.First, f.Site, f.Prefix, f.Share}
	}
}

func (s *Solver) endRun(id seam.FlowID) {
	r := s.streakOf(id).Run
	if r.Lost >= deadRun {
		delete(s.dead, id)
	}
	if r != (run{}) {
		s.streaks.At(uint64(id)).Run = run{}
	}
}

// withOutage adds the flows that died with a problem to the reach of its harms.
func (s *Solver) withOutage(p *problem, reach seam.Reach) seam.Reach {
	const parts = 1e9 // Whole numbers add up alike in any order.
	sites, prefixes, share := map[string]bool{}, map[netip.Prefix]bool{}, int64(0)
	for _, r := range s.dead {
		if r.Share > 0 && r.Since.Sub(p.Began.At).Abs() <= 2*s.params.Patience {
			sites[r.Site], prefixes[r.Prefix], share = true, true, share+int64(float64(r.Share)*parts)
		}
	}
	reach.Sites = slices.AppendSeq(reach.Sites, maps.Keys(sites))
	reach.Share, reach.PrefixCount = max(reach.Share, float64(share)/parts), float64(len(prefixes))
	return reach
}
