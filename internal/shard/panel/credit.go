package panel

import (
	"cmp"
	"math"
	"time"

	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

const (
	// A flow may report leeway times what its plan asks and ownRate more, which its agent sends to check on it.
	leeway, ownRate = 1.5, 2
	// It may save up for burstSeconds, since batches come in bunches, and always for leastBurst probes.
	burstSeconds, leastBurst = 4, 16
	// aimedHops of a flow may be aimed at together.
	aimedHops = 8
)

// allowed returns the probes a second that carry weight: end to end, or at hops. Files have no plan to keep to.
func (d *Desk) allowed(id topo.FlowID, aimed bool) float32 {
	if d.Map.Flows[id].Recorded {
		return math.MaxInt32
	}
	if d.Tally.Flows[id].Echo && d.Map.Flows[id].Mirror != 0 {
		id = d.Map.Flows[id].Mirror
	}
	switch f := &d.Flows[id]; {
	case aimed:
		return leeway*aimedHops*f.Aimed + 4*ownRate
	case f.Planned == 0:
		return planner.DestinationCap
	default:
		return leeway*(max(f.Planned, f.Lately)+f.Extra) + ownRate
	}
}

// discount thins out what flows have sent beyond their plans, so that no agent outweighs the others.
// An agent that is far beyond them in most of its records may count each probe many times, so it gets no leeway and saves nothing up.
func (d *Desk) discount() {
	const farBeyond, remembered = 8, 64
	items, beyond := d.Tally.News.Items, make([]int, len(d.Map.Agents))
	copy(beyond, d.Beyond) // One cut may hold too few of an agent's records to tell.
	asked := make([]float32, len(items))
	for i := range items {
		item := &items[i]
		if f := &d.Flows[item.Flow]; item.At > f.Credited {
			passed := float32(min(item.At.Sub(f.Credited), time.Minute).Seconds())
			// Well results are seldom news, so a record may cover far less time than has passed since the last credit.
			covers := passed
			if item.Before < item.At {
				covers = min(passed, float32(item.At.Sub(item.Before).Seconds()))
			}
			for i := range f.Credit {
				rate := d.allowed(item.Flow, i == 1)
				if f.Credit[i] = min(f.Credit[i]+rate*passed, rate*burstSeconds+leastBurst); i == 0 && item.TTL == 0 {
					// An agent's own checks are brief. Over all of a slow flow's time they would excuse a hundred probes for one.
					due := rate*max(1, covers) - ownRate*max(0, covers-burstSeconds)
					beyond[d.Map.Flows[item.Flow].Agent] += cmp.Compare(float32(item.Sent), farBeyond*due)
				}
			}
			f.Credited, asked[i] = item.At, f.Planned*covers
		}
	}
	for i := range items {
		item := &items[i]
		credit := &d.Flows[item.Flow].Credit[min(item.TTL, 1)]
		keep := float32(math.Floor(float64(*credit)))
		if beyond[d.Map.Flows[item.Flow].Agent] > 0 {
			keep = min(keep, max(1, float32(int(asked[i]))))
		}
		if keep < float32(item.Sent) {
			thin := thinner(keep/float32(item.Sent), mix(uint64(item.At), uint64(item.Flow)))
			item.Sent, item.Lost = uint16(keep), min(thin(item.Lost), uint16(keep))
			item.Back, item.Slow = min(thin(item.Back), item.Lost), min(thin(item.Slow), item.Sent-item.Lost)
		}
		*credit -= float32(item.Sent)
	}
	for i, n := range beyond {
		beyond[i] = min(max(n, 0), remembered)
	}
	d.Beyond = beyond
}

// thinner scales counts down, and rounds them by lot so that rates stay true.
func thinner(part float32, lot uint64) func(uint16) uint16 {
	return func(n uint16) uint16 { return uint16(part*float32(n) + float32(lot>>41)/(1<<23)) }
}
