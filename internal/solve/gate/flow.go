package gate

import (
	"time"

	"hopscope/internal/model/seam"
)

// A flow holds what a followed flow's probes have met on its present path.
type flow struct {
	*seam.Flow
	legs []leg
	// arms go by TTL, with the destination's first.
	arms []arm
	// holes are the TTLs inside the claim at which it had no router, when it was first seen on this path.
	holes []int
}

// An arm is a flow's probes at one TTL.
type arm struct {
	count
	// usual is the round trip from before the fault, or 0.
	usual time.Duration
}

// A count is so many probes, of which so many were lost or slow.
type count struct{ sent, bad float64 }

// A leg is a step of a flow, with the TTL of its near end.
type leg struct {
	seam.Step
	ttl int
}

func (l leg) farTTL() int { return l.ttl + int(l.Gap) + 1 }

func legsOf(f *seam.Flow) (legs []leg) {
	for ttl, step := range f.Steps() {
		legs = append(legs, leg{step, ttl})
	}
	return legs
}

func newFlow(traced *seam.Flow, c *Claim) *flow {
	f := &flow{Flow: traced, legs: legsOf(traced), arms: make([]arm, len(traced.Hops)+1)}
	f.holes = c.holesOf(f.legs)
	// A younger path may have had the delay from its first probe.
	if traced.Since < c.Since {
		f.arms[0].usual = traced.Usual
		for i, hop := range traced.Hops {
			f.arms[i+1].usual = hop.RTT
		}
	}
	return f
}

// update takes a flow's new trace. Counts made on another path say nothing of this one.
func (f *flow) update(traced *seam.Flow, c *Claim) {
	if traced.Since != f.Since || len(traced.Hops) != len(f.Hops) {
		*f = *newFlow(traced, c)
		return
	}
	f.Flow, f.legs = traced, legsOf(traced)
}

// count takes in some probes. Against a claim of delay, a reply is slow if it has half of that.
func (f *flow) count(c *seam.Count, delay time.Duration) {
	if c.Unsure || c.At < f.Since || int(c.TTL) >= len(f.arms) {
		return
	}
	a := &f.arms[c.TTL]
	switch {
	case delay == 0:
		a.sent, a.bad = a.sent+float64(c.Sent), a.bad+float64(c.Lost)
	case c.RTT == 0 || a.usual == 0:
	case c.RTT-a.usual > delay/2:
		a.sent, a.bad = a.sent+1, a.bad+1
	default:
		a.sent++
	}
}
