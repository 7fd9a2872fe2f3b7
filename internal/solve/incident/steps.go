package incident

import (
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
)

// A quicker way back can make up for a delay, and shows in no trace. So the routers about the stretch are timed on a few
// witnesses. While round trips still step up there by the delay, timely replies from the targets show no repair.

// So many witnesses have each of those hops timed, so often a second, and more often once the delay seems over.
const timedWitnesses, timingRate, easedTimingRate = 4, 0.5, 2

// A hopTime is how late a hop's last reply was.
type hopTime struct {
	LateMs float64
	At     clock.Time
}

// usualAt returns the round trip to a hop without the delay, or 0.
func (w *witness) usualAt(ttl int) float64 {
	if ttl < 1 || ttl > len(w.HopRTTsMs) {
		return 0
	}
	return w.HopRTTsMs[ttl-1]
}

func (w *witness) timeHop(c *seam.Count) {
	if usual := w.usualAt(int(c.TTL)); usual > 0 && c.RTT > 0 {
		if len(w.Times) != len(w.HopRTTsMs) {
			w.Times = make([]hopTime, len(w.HopRTTsMs))
		}
		w.Times[c.TTL-1] = hopTime{milliseconds(c.RTT) - usual, c.At}
	}
}

// span returns the TTLs between which a delay may lie.
func (g *group) span(w *witness) (from, to int) {
	if g.Placed {
		return w.From, w.To
	}
	return 0, len(w.Path) + 1
}

// timedOnes returns the witnesses whose hops are timed.
func (g *group) timedOnes() []*witness {
	ws := keep(g.Members, func(w *witness) bool {
		return w.Suffered && w.Flow != nil && w.Flow.Live && !w.Echo && w.crosses() && len(w.HopRTTsMs) > 0
	})
	// A hop that was only inferred from other flows' traces has no baseline.
	untimed := func(w *witness) (n int) {
		from, to := g.span(w)
		for ttl := from; ttl <= to+1; ttl++ {
			if w.usualAt(ttl) == 0 {
				n++
			}
		}
		return n
	}
	slices.SortStableFunc(ws, func(a, b *witness) int { return untimed(a) - untimed(b) })
	return ws[:min(len(ws), timedWitnesses)]
}

// timingPins adds the orders that time the hops.
func (g *group) timingPins(pins []seam.Pin) []seam.Pin {
	rate := float32(timingRate)
	if g.Eased && g.Sight != readUnseen {
		rate = easedTimingRate
	}
	for _, w := range g.timedOnes() {
		from, to := g.span(w)
		for ttl := from - 1; ttl <= to+2; ttl++ {
			if w.usualAt(ttl) > 0 {
				pins = append(pins, seam.Pin{Key: w.key(), TTL: uint8(ttl), HopRate: rate})
			}
		}
	}
	return pins
}

// pastStep returns how many hops in a row, up to two, are later by about the delay than the one before them.
// The first lies in the stretch, and the second may be the target. known is unset if none there has answered lately.
func (g *group) pastStep(w *witness, now clock.Time) (most int, known bool) {
	lates := []float64{0}
	var ttls []int
	for i, t := range w.Times {
		if now.Sub(t.At) <= lately {
			lates, ttls = append(lates, t.LateMs), append(ttls, i+1)
		}
	}
	if !w.Estimated && len(ttls) > 0 {
		lates, ttls = append(lates, w.Reverse.LastMs-w.RTTMs), append(ttls, len(w.Path)+1)
	}
	from, to := g.span(w)
	for i, ttl := range ttls {
		if ttl <= from || ttl > to {
			continue
		}
		n := 0
		for n < 2 && i+1+n < len(lates) && math.Abs(lates[i+1+n]-lates[i]-g.SizeMs) <= g.SizeMs/4 {
			n++
		}
		most, known = max(most, n), true
	}
	return most, known
}

// routersPastStep is the least of the timed witnesses', or 0 unless two tell. One router may only be slow to answer, but two show the delay.
func (g *group) routersPastStep(now clock.Time) int {
	least, told := 2, 0
	for _, w := range g.timedOnes() {
		if n, known := g.pastStep(w, now); known {
			least, told = min(least, n), told+1
		}
	}
	if told < 2 || g.SizeMs < leastDelayMs {
		return 0
	}
	return least
}

// StartsAt reports whether a delay starts at such a router on each witness whose hops are timed, and on two at least.
func (in *Incident) StartsAt(such func(site string, router netip.Addr) bool, now clock.Time) bool {
	told := 0
	for _, g := range in.Groups {
		for _, w := range keep(g.timedOnes(), (*witness).lateOnOldWay) {
			first := slices.IndexFunc(w.Times, func(t hopTime) bool { return now.Sub(t.At) <= blindAfter && t.LateMs > w.LateMs/2 })
			// It may start at any router since the last that was timely.
			found := first >= 0 && such(w.Site, w.at(first+1))
			for i := first - 1; i >= 0 && w.Times[i].At == 0; i-- {
				found = found || such(w.Site, w.at(i+1))
			}
			if told++; !found {
				return false
			}
		}
	}
	return told > 1
}
