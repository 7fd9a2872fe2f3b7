package solve

import (
	"net/netip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// Up to version 4 of the hub, a checkpoint held each lane and each streak whole.

type oldLane struct {
	Step  seam.Step
	Rates []struct {
		Shard               int
		Rate, Share, Padded int64
	}
	Load struct {
		Newest int64
		Sent   []float32
	}
	Places [2]place
	Lit    clock.Time
	Busy   bool
}

type oldStreak struct {
	Sum, Lost       float64
	Began, End, Hit clock.Time
	Run             struct {
		First, Last clock.Time
		Lost        float64
		Site        string
		Prefix      netip.Prefix
		Share       float32
	}
}

// convert adds lanes whose rates the gauges already count.
func (gs *gauges) convert(lanes []oldLane) {
	for i := range lanes {
		old := &lanes[i]
		id := gs.add(old.Step)
		l := &gs.lanes[id]
		l.busy, l.litSince = old.Busy, old.Lit
		gs.attach(l, old.Places)
		for _, r := range old.Rates {
			gs.replaceRate(l, laneRate{Rate: r.Rate, Share: r.Share, Padded: r.Padded, Shard: int32(r.Shard)})
		}
		if len(old.Load.Sent) != loadSlots {
			continue
		}
		l.load = gs.loads.newRow()
		for at := old.Load.Newest; at > old.Load.Newest-loadSlots; at-- {
			gs.loads.add(l.load, at, uint32(old.Load.Sent[uint64(at)%loadSlots]))
		}
	}
}

func (s *Solver) convertStreaks(flows []seam.FlowID, streaks []oldStreak) {
	for i, id := range flows {
		old, r := &streaks[i], &streaks[i].Run
		*s.streaks.At(uint64(id)) = streak{Sum: old.Sum, Began: old.Began, End: old.End, Lost: old.Lost, Hit: old.Hit, Run: run{r.First, r.Last, r.Lost}}
		if r.Lost >= deadRun {
			s.dead[id] = deadFlow{r.First, r.Site, r.Prefix, r.Share}
		}
	}
}
