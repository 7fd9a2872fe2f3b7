package solve

import (
	"math"
	"net/netip"
)

// Probes whose replies are identical share one way back, however routers hash, and one replier with its limits.
// Whatever is lost there falls on them by their number. So if it falls on those that cross the suspect, it is lost on the way out.
//
// Three kinds of probes have identical replies: a flow's and those that another site sends for it (borrow.go),
// an agent's UDP probes to one target (datagrams.go), and an agent's hop probes that one address answers (twins.go).

// sparedShare lets probes that avoid the fault suffer a little for reasons of their own.
const sparedShare = 0.1

// A fixedWay sums probes that have one way back.
type fixedWay struct {
	all count
	// expected is the bad probes that a fault on the way out would give, and fit the log of its rate for each that there was.
	expected, fit float64
}

// expose adds probes that meet the fault on their way out with the given chance.
func (v *view) expose(y *fixedWay, c count, chance float64) {
	rate := v.over(v.p * (sparedShare + (1-sparedShare)*chance))
	y.all.add(c, 1)
	y.expected, y.fit = y.expected+c.N*rate, y.fit+c.K*math.Log(rate)
}

// outward is the evidence that the bad probes went bad on their way out. One way can prove only so much, since a limit may fall in step with one flow.
func (y *fixedWay) outward() float64 {
	if y.all.K == 0 {
		return 0
	}
	return min(hopWeight, y.fit-y.all.K*math.Log(y.expected/y.all.N))
}

// errorWays holds the ways of ICMP errors. Those have no ports, so their two addresses decide.
type errorWays struct {
	ways   []*fixedWay
	byEnds map[[2]netip.Addr]*fixedWay
}

func (e *errorWays) between(agent, replier netip.Addr) *fixedWay {
	ends := [2]netip.Addr{agent, replier}
	if e.byEnds == nil {
		e.byEnds = map[[2]netip.Addr]*fixedWay{}
	}
	if e.byEnds[ends] == nil {
		e.byEnds[ends] = new(fixedWay)
		e.ways = append(e.ways, e.byEnds[ends])
	}
	return e.byEnds[ends]
}

func (e *errorWays) outward() (evidence float64) {
	for _, y := range e.ways {
		evidence += y.outward()
	}
	return evidence
}

// directionOpen reports whether the trial has yet to find which direction suffers, and can order probes for that.
func (v *view) directionOpen() bool {
	return (v.testing() || v.Finding.TwoWay && !v.holding(v.now)) && v.Live && v.Eager && !v.Suspect.isEnd()
}
