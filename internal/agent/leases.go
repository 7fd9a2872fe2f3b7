package agent

import (
	"math"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/agent/pace"
)

// allowedRate is h's lease, or the given rate if it has none. A lease that the
// cluster no longer confirms can only lower the rate.
func (c *Core) allowedRate(h *graph.Host, rate float64) float64 {
	switch {
	case h.Leased && c.orders.covered:
		rate = float64(h.Lease)
	case h.Leased:
		rate = min(float64(h.Lease), c.ownPart(aloneTargetRate))
	}
	return rate + float64(h.Extra)
}

// hopInterval is the least time between probes of a router. Without a lease, a
// router that leaves questions unanswered is asked less.
func (c *Core) hopInterval(h *graph.Host) time.Duration {
	o := &c.orders
	eased := o.hopRate / float64(int(1)<<(h.Strain/strainPerHalving))
	limit := h.Ration.Limit(c.now)
	if limit != 0 {
		eased = o.hopRate // its misses are explained
	}
	return max(limit, pace.Interval(c.allowedRate(h, min(c.ceiling(h), max(eased, o.silentRate)))))
}

// ceiling is the most that a router with no lease may be asked. One that the
// fleet may be overloading gets there gradually, so that the cluster can step in.
func (c *Core) ceiling(h *graph.Host) float64 {
	o := &c.orders
	if h.Eased == 0 {
		return o.hopRate
	}
	// A larger fleet has a lower silent rate, and waits longer for its plans.
	doubling := min(max(pace.Interval(o.silentRate)/4, time.Second), 12*time.Second)
	rate := max(float64(h.Lease), o.silentRate) * math.Exp2(float64(c.now.Sub(h.Eased))/float64(doubling))
	if rate < o.hopRate {
		return rate
	}
	h.Eased = 0
	return o.hopRate
}

// ease has a router at a mute TTL climb from below the rate at which it has answered.
// Agents go mute together, so each starts from a random part of that.
func (c *Core) ease(h *graph.Host, ttl int) {
	const answeredOver = 32 // seconds
	if !h.Leased {
		h.Lease, h.Eased = c.rng.Float32()*float32(c.tracer.levels[ttl].answered)/answeredOver, c.now
	}
}

// rationed reports whether h is leased, or may be about to be.
func rationed(h *graph.Host) bool { return h.Leased || h.Eased != 0 }

// setLease keeps the phase of a slow allowance. Otherwise a fleet whose leases
// begin or rise together would use them together.
func (c *Core) setLease(h *graph.Host, rate float32) {
	interval := pace.Interval(float64(rate))
	switch {
	case rate == 0 || rate >= 1:
	case h.Lease == 0 || h.Lease >= 1 || h.Eased != c.now:
		// The lease is new. The fleet may have sent its last probes together, so those set no phase.
		h.Allowance = pace.Allowance{}
		h.Allowance.Stagger(c.now, interval, c.rng.Float64())
	default:
		h.Allowance.Rescale(c.now, float64(h.Lease/rate))
	}
	h.Lease, h.Leased, h.Eased = rate, true, 0
}

// orderedInterval is hopInterval for the cluster's orders. They ignore strain,
// which the fault that they investigate may have caused.
func (c *Core) orderedInterval(h *graph.Host) time.Duration {
	return pace.Interval(c.allowedRate(h, c.orders.hopRate))
}

// canSpare reports whether h has replies left over once kept flows have theirs.
func (c *Core) canSpare(h *graph.Host) bool {
	const holesFirstFor = time.Minute
	return c.surveying || c.now.Sub(h.Missed) > holesFirstFor && h.Allowance.Wait(c.now, c.hopInterval(h), hopSlack/2) == 0 && h.Ration.Wait(c.now, 2) == 0
}

// Each miss halves the rate and about eight answers double it, so it settles
// where nine questions in ten are answered.
const (
	strainPerHalving = 8
	maxStrain        = 14 * strainPerHalving
)

// noteAsked records that a router was asked some times, and whether it answered the last.
func (c *Core) noteAsked(h *graph.Host, times int, answered bool) {
	if h.Asked == 0 {
		c.report.asked = append(c.report.asked, h)
	}
	h.Asked += uint32(times)
	strain, misses, perMiss := int(h.Strain), times, strainPerHalving
	if answered {
		h.Answered++
		strain, misses = max(0, strain-1-strain/32), misses-1
	}
	if c.surveying {
		perMiss /= 2 // it is alone, and must get through a lossy path in good time
	}
	h.Strain = uint8(min(strain+misses*perMiss, maxStrain))
}

// targetInterval is the least time between packets that reach t at h.
func (c *Core) targetInterval(t *target, h *graph.Host) time.Duration {
	if t.role != watched {
		return 1
	}
	return pace.Interval(c.allowedRate(h, c.orders.targetRate))
}
