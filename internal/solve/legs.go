package solve

import (
	"math"
	"net/netip"

	"hopscope/internal/model/evidence"
)

// An agent asks a TCP listener whether a lost probe had arrived. That splits some of a flow's losses into those on the way out
// and those on the way back, with no agent at the far end and no sibling.

// bothLegs is the chance that flows which suffer on their way out suffer on their way back too.
const bothLegs = 0.2

// legs counts the lost probes that were shown to be lost on the way out, and on the way back.
type legs struct{ Out, Back uint16 }

func (l *legs) add(out, back uint16) { l.Out, l.Back = l.Out+out, l.Back+back }

// listened reports whether the flow may go to a listener.
func (w *witness) listened() bool {
	const https = 443
	return w.Flow.Tuple.Proto == evidence.TCP && w.Flow.Tuple.DstPort == https && w.N > 0
}

func (v *view) legsOf(w *witness) (sum legs) {
	for _, s := range w.arm(0).Slots {
		if s.At >= v.since() && v.wasActive(s.At) {
			sum.add(s.Legs.Out, s.Legs.Back)
		}
	}
	return sum
}

// A split is what listeners say of some flows.
type split struct {
	legs
	// out and back are the evidence that the fault hurts them on that leg. Each flow's part in out is among the units.
	out, back float64
	units     []unit
}

func (v *view) split(flows []*witness) (s split) {
	flows = keep(flows, (*witness).listened)
	for _, w := range flows {
		own := v.legsOf(w)
		s.add(own.Out, own.Back)
	}
	// A loss is split by the next answer. Dead flows get none, so the few that are split are the chance losses of well ones.
	if s.legs == (legs{}) || v.Symptom != loss || v.p > 0.9 && !v.bursts || !v.uses(ruleListeners) {
		return split{}
	}
	// Only some losses are split, so only that share of a flow's probes counts. One with few losses is taken to be like the rest.
	usual := float64(s.Out+s.Back) / counted(flows).K
	byTarget := map[netip.Addr]float64{}
	for _, w := range flows {
		own, dst := v.legsOf(w), w.Flow.Tuple.Dst
		n := w.N * (float64(own.Out+own.Back) + 2*usual) / (w.K + 2)
		gain := func(lost uint16) float64 {
			return v.flow(count{max(n, float64(lost)), float64(lost)}, false).gain[v.cell]
		}
		// A sick target loses probes on their way out too.
		out := min(hopWeight, byTarget[dst]+gain(own.Out)) - min(hopWeight, byTarget[dst])
		byTarget[dst] += gain(own.Out)
		s.out, s.back, s.units = s.out+out, s.back+gain(own.Back), append(s.units, unit{match{treated: w}, out})
	}
	return s
}

// outward is the evidence that the flows suffer on their way out, against on their way back alone.
func (s split) outward() float64 {
	if s.legs == (legs{}) {
		return 0
	}
	return s.out + either(math.Log(1-bothLegs)-s.back, math.Log(bothLegs))
}

// onlyBack reports whether the flows plainly suffer on their way back, and not on their way out.
func (s split) onlyBack(p *Params) bool {
	return s.back >= p.Margin && s.out < 0 && s.Back >= 4*s.Out
}
