package panel

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/topo"
)

// hurt is a seam.Harm whose flow has yet to be described.
type hurt struct {
	id topo.FlowID
	seam.Harm
}

// harm sums the cut's bad results by flow.
func (d *Desk) harm() []seam.Harm {
	var all []hurt
	for i := range d.Tally.News.Items {
		item := &d.Tally.News.Items[i]
		lost := item.Lost
		if lost|item.Slow == 0 {
			continue
		}
		if mirror := d.Map.Flows[item.Flow].Mirror; mirror != 0 && d.Map.Flows[mirror].Traced != 0 {
			lost -= item.Back // The mirror flow answers for the way back.
		}
		if !item.Recent || lost|item.Slow == 0 || !d.shown(item.Flow) {
			continue
		}
		if n := len(all); n == 0 || all[n-1].id != item.Flow {
			all = append(all, hurt{id: item.Flow})
		}
		all[len(all)-1].add(&seam.Harm{At: item.At, Sent: uint32(item.Sent), Lost: uint32(lost), Slow: uint32(item.Slow)})
	}
	slices.SortFunc(all, func(a, b hurt) int { return cmp.Compare(a.id, b.id) })
	flows := all[:0]
	for _, h := range all {
		if n := len(flows); n > 0 && flows[n-1].id == h.id {
			flows[n-1].add(&h.Harm)
		} else {
			flows = append(flows, h)
		}
	}
	// Loss and delay are sampled apart, so that a great delay cannot drown a small loss.
	var lossy, slow []hurt
	for _, h := range flows {
		if h.Weight = d.weight(h.id, h.At); h.Lost > 0 {
			lossy = append(lossy, h)
		} else {
			slow = append(slow, h)
		}
	}
	harm := d.sample(slices.Grow([]seam.Harm(nil), min(len(flows), seam.MaxHarm)), lossy, seam.MaxHarm-min(len(slow), seam.MaxHarm/4))
	return d.sample(harm, slow, seam.MaxHarm-len(harm))
}

func (h *hurt) add(more *seam.Harm) {
	h.At, h.Sent, h.Lost, h.Slow = max(h.At, more.At), h.Sent+more.Sent, h.Lost+more.Lost, h.Slow+more.Slow
}

// sample appends up to room of the flows. It keeps their sum of weights, and takes those of trials no more often than they weigh.
func (d *Desk) sample(harm []seam.Harm, flows []hurt, room int) []seam.Harm {
	var total float64
	for i := range flows {
		total += float64(flows[i].Weight)
	}
	stride, room := total/float64(room), room+len(harm)
	next := stride * float64(mix(uint64(d.Tally.Now), uint64(len(harm)))>>11) / (1 << 53)
	all := len(harm)+len(flows) <= room
	for i, h := range flows {
		if all && i%warmAhead == 0 {
			d.warmHurt(flows[i:min(i+warmAhead, len(flows))])
		}
		if !all {
			for next, h.Weight = next-float64(h.Weight), 0; next < 0; next += stride {
				h.Weight += float32(stride)
			}
		}
		if h.Weight == 0 || len(harm) == room {
			continue
		}
		if h.Flow = d.view(h.id); h.Slow > 0 {
			h.Excess = duration(d.Tally.Flows[h.id].Delay.Excess)
		}
		if h.Lost > 0 {
			h.Chronic = d.chronic(h.id)
		}
		harm = append(harm, h.Harm)
	}
	return harm
}

func (d *Desk) warmHurt(flows []hurt) {
	ids := make([]topo.FlowID, 0, warmAhead)
	for i := range flows {
		ids = append(ids, flows[i].id)
	}
	d.Map.WarmFlows(ids)
}

// chronic is a flow's seam.Harm.Chronic.
func (d *Desk) chronic(id topo.FlowID) float32 {
	const oldest, old, newest = 100 * time.Second, 20 * time.Second, 3 * time.Second
	sent, lost := d.counted(id, oldest, old)
	if lost < 2 || d.Map.Flows[id].Recorded {
		return 0
	}
	sentSince, lostSince := d.counted(id, old, newest)
	return min((lost-1)/sent, (lostSince+2)/sentSince)
}

// weight is the steady probes that one sent at the given time stands for.
func (d *Desk) weight(id topo.FlowID, at clock.Time) float32 {
	const leastRate = 0.01
	f := &d.Flows[id]
	if at <= f.From || at > f.Until {
		return 1
	}
	steady := max(d.steady(id), leastRate)
	return steady / (steady + f.Extra)
}

// mix hashes two numbers together.
func mix(a, b uint64) uint64 {
	x := a*0x9e3779b97f4a7c15 ^ b
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	x = (x ^ x>>32) * 0xd6e8feb86659fd93
	return x ^ x>>32
}
