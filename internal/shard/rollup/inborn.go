package rollup

import (
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// inbornDelay returns the delay, in ms, that a flow has had since it began, and so takes for its usual round trip.
// Trials make many flows during a fault and probe them hard, so a link's chart would show a fraction of its delay.
// It is that of an older flow between the same ends which is slow, and has about the same round trip.
// Only the flows that trials follow are looked at, since the search would cost too much for all.
func (r *Rollup) inbornDelay(id topo.FlowID, sum *Sum) float32 {
	if sum.Timed == 0 || sum.Echo || !r.t.Flows[id].Followed || r.t.Flows[id].Delay.Run >= tally.SteadyRun {
		return 0
	}
	flow := &r.m.Flows[id]
	rtt, added := sum.RTTMs/float32(sum.Timed), sum.AddedMs/float32(sum.Timed)
	var excess float32
	for _, other := range r.m.DestFlows(flow.Dest) {
		d := &r.t.Flows[other].Delay
		if d.Run < tally.SteadyRun || r.m.Flows[other].Site != flow.Site || tally.SecondOf(flow.Since) < tally.Second(d.SlowSince) {
			continue
		}
		off := rtt - d.Usual - d.Excess
		// The least is taken, so that the list's order counts for nothing.
		if max(off, -off, added) < d.Excess/2 && (excess == 0 || d.Excess < excess) {
			excess = d.Excess
		}
	}
	return excess
}
