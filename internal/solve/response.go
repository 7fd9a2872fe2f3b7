package solve

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// This file weighs how loss has answered to load. Each hypothesis is a hidden Markov model of one number, the
// overload: the log of what is offered over what gets through. Up to 0, nothing is lost.
//
//   - A fault keeps its overload whatever the load, but for rare steps. One that comes in bursts draws a new one for each slot.
//   - A limit's overload follows the log of its load. A part of that is unseen, and drifts.
//
// So a steady loss speaks for a fault even with no swing, and so do an onset under a load that was borne before,
// and an outage. journal/limit-or-fault.md says how the numbers were chosen.

// A response is some doses in order of time, with what is known of the place that lost them.
type response struct {
	doses []dose
	// base is the background of loss.
	base float64
	// hidden and traces are the steady probes and the traces a second that may load it unseen.
	hidden, traces float64
	// passes is the least that a limit would let through, of at most swamped more probes than twice a dose's.
	passes, swamped float64
	// borne is the load under which it was well until just before the first dose, or 0.
	borne float64
	// wasWell is set if it was ever seen well. Only then may a fault come and go.
	wasWell bool
	// unsettled is set if agents are likely to be tracing across it.
	unsettled bool
	// full is set if it had no calm just before the loss, and obscured if it may be a link that no trace shows.
	full, obscured bool
}

func (r *response) String() string {
	text := fmt.Appendf(nil, "hidden %.0f, passes %.0f, borne %.0f, was well %v, unsettled %v, full %v, obscured %v:", r.hidden, r.passes, r.borne, r.wasWell, r.unsettled, r.full, r.obscured)
	for _, d := range r.doses {
		text = fmt.Appendf(text, " %.0f/%.0f@%.0f", d.K, d.N, d.load)
	}
	return string(text)
}

// steadiness is the most that a steady loss speaks for a fault while a place's load is unsettled. The rest must come from the swing.
const steadiness = 3.5

// levels is how many overloads are told apart. They lie densest around the mean one.
const levels = 39

// A belief gives each level a weight.
type belief [levels]float64

// A drift gives, for each level, the chances of those in the next slot.
type drift [levels]belief

// levelEdges bound the levels, as offsets from the mean overload.
var levelEdges = func() (edges [levels + 1]float64) {
	for i := range edges {
		edges[i] = 0.012 * math.Sinh(0.38*(float64(i)-levels/2.0))
	}
	return edges
}()

// An unseen load drifts by about so much in a slot: that of agents at their full rate, of steady probes, of some traces, and of many.
var slowDrift, steadyDrift, traceDrift, mappingDrift = driftBy(0.008), driftBy(0.03), driftBy(0.09), driftBy(0.2)

func driftBy(scale float64) *drift {
	d := new(drift)
	for from := range d {
		below := func(edge float64) float64 {
			return 1 / (1 + math.Exp(((levelEdges[from]+levelEdges[from+1])/2-edge)/scale))
		}
		for to := range levels {
			d[from][to] = below(levelEdges[to+1]) - below(levelEdges[to])
		}
	}
	return d
}

// odds is the evidence for a fault, against the limit that fits best.
// A limit may fill on top of another's steady loss. So if the lighter loads lose far less, the excess must be a fault's too.
func (r *response) odds() float64 {
	if len(r.doses) < 2 {
		return 0
	}
	byLoad := slices.SortedStableFunc(slices.Values(r.doses), func(a, b dose) int { return cmp.Compare(a.load, b.load) })
	odds, excess := r.oddsOverBase(), *r
	if excess.base = pooled(byLoad[:(len(byLoad)+1)/2]).rate(); excess.base > r.base && 2*excess.base < pooled(r.doses).rate() {
		odds = min(odds, excess.oddsOverBase())
	}
	// A limit that only some of the flows meet rises too gently for the model. That bars a fault, and proves no limit.
	return min(odds, max(0, odds-r.rise()))
}

// rise is the evidence that loss rises with the load, beyond chance. The scatter about the trend, as of bursts, discounts it.
func (r *response) rise() float64 {
	const byChance = 2
	// A trial adds its load just after the onset, so the calm before that would pass for a trend.
	doses := r.doses[max(0, slices.IndexFunc(r.doses, func(d dose) bool { return d.rate() > pooled(r.doses).rate()/8 })):]
	all := pooled(doses)
	var together, ofLoad, ofLoss float64
	for _, d := range doses {
		load, loss := d.load-all.load, d.rate()-all.rate()
		together, ofLoad, ofLoss = together+d.N*load*loss, ofLoad+d.N*load*load, ofLoss+d.N*loss*loss
	}
	if together <= 0 {
		return 0
	}
	trend := together * together / ofLoad
	scatter := max(all.rate()*(1-all.rate()), (ofLoss-trend)/float64(max(1, len(r.doses)-2)))
	return max(0, trend/scatter/2-byChance)
}

func (r *response) oddsOverBase() float64 {
	all := pooled(r.doses)
	mean := r.overload(count{all.N + 0.5, all.K})
	// Other flows than the tested ones may be as many again.
	hidden, rough := all.load+r.hidden, traceDrift
	if r.unsettled {
		rough = mappingDrift
	}
	// A full limit makes agents trace, so a smooth load is the rarer kind.
	const rarer = 1
	fault, strict := r.asFault(mean)
	limit := max(
		r.asLimit(mean, 0, steadyDrift)-rarer, r.asLimit(mean, hidden, steadyDrift)-rarer,
		r.asLimit(mean, 0, rough), r.asLimit(mean, hidden+r.traces, rough))
	proof := strict - limit
	// Where the unseen load may be large, it may be steady too, and only the swing speaks against that. Heavy loss draws traces.
	if r.unsettled || r.obscured || all.rate() > heavy && all.rate() < 0.9 {
		proof = min(proof, strict-r.asSteadyLimit(mean, hidden+r.traces)+steadiness*oneIf(r.unsettled))
	}
	// The lack of a proof shows no limit.
	odds := min(fault-limit, max(0, proof))
	// Loss that wanders is no fault's. A large limit that is only just full does that, where busy agents send no more in a push.
	const swamping, byChance = 100, 2
	if odds > 0 && r.asLimit(mean, swamping*all.load, slowDrift) > fault+byChance {
		return 0
	}
	return odds
}

// asFault is the log-likelihood of the doses under any fault, and under one that bursts of traces could not pass for.
func (r *response) asFault(mean float64) (fault, strict float64) {
	const steps, bursts, paused, dead = 0.01, 0.9, 0.3, 0.1
	fits := make([]belief, len(r.doses))
	for i, d := range r.doses {
		fits[i] = r.fit(d.count, mean, math.Inf(1))
	}
	anew := anyLevel(mean, math.Inf(1))
	for i := range anew {
		anew[i] *= 1 - paused - dead
	}
	anew[0], anew[levels-1] = anew[0]+paused, anew[levels-1]+dead
	steady := likelihoodOf(fits, anew, nil, anew, steps*oneIf(r.wasWell))
	if !r.wasWell {
		return steady, steady
	}
	if fault = either(steady, likelihoodOf(fits, anew, nil, anew, bursts)); !r.unsettled {
		return fault, fault
	}
	// Traces make no outages.
	const partly = 0.1
	var outages belief
	for i := range outages {
		outages[i] = anew[i] * partly
	}
	outages[0], outages[levels-1] = outages[0]+(1-partly)/2, outages[levels-1]+(1-partly)/2
	return fault, either(steady, likelihoodOf(fits, outages, nil, outages, 1))
}

// asLimit is their log-likelihood under a limit that bears an unseen load too.
func (r *response) asLimit(mean, unseen float64, by *drift) float64 {
	// An unseen load leaps this often, as at a reroute. A burst of traces can overload any limit by brief.
	const leaps, brief, loadError = 0.004, 1.2, 0.05
	var usual count
	for _, d := range r.doses {
		usual.add(count{1, math.Log(d.load + unseen)}, d.N)
	}
	under := func(load float64) float64 { return mean + math.Log(load+unseen) - usual.rate() }
	fits := make([]belief, len(r.doses))
	for i, d := range r.doses {
		fits[i] = r.fit(d.count, under(d.load), max(brief, math.Log((2*d.load+r.swamped)/r.passes)))
	}
	first := under(r.doses[0].load)
	start := anyLevel(first, math.Inf(1))
	if r.borne > 0 {
		for i, within := range anyLevel(first, first-under(r.borne)+loadError) {
			start[i] = (1-leaps)*within + leaps*start[i]
		}
	}
	return likelihoodOf(fits, start, by, anyLevel(mean, math.Inf(1)), leaps)
}

// asSteadyLimit is their log-likelihood under a limit whose unseen load does not move. It may bear other flows' swings or not.
func (r *response) asSteadyLimit(mean, unseen float64) float64 {
	own, usual := *r, 0.0
	own.doses = slices.Clone(r.doses)
	for i, d := range r.doses {
		own.doses[i].load, usual = d.load-d.beside, usual+d.beside/float64(len(r.doses))
	}
	return max(r.asLimit(mean, unseen, nil), own.asLimit(mean, unseen+usual, nil))
}

// overload returns the one that fits a count best.
func (r *response) overload(c count) float64 {
	return -math.Log(max(1e-9, min(1, (1-c.rate())/(1-r.base))))
}

// anyLevel is the chance of each level about a mean before any count is seen, without those over the highest.
// Slight and heavy loss are as likely as each other.
func anyLevel(mean, highest float64) (b belief) {
	const none, slight, total = 0.3, 0.02, 8
	below := func(overload float64) float64 {
		if overload = min(overload, highest); overload < 0 {
			return none * math.Exp(overload)
		}
		return none + (1-none)*min(1, math.Log1p(overload/slight)/math.Log1p(total/slight))
	}
	last := below(mean + levelEdges[0])
	for i := range b {
		next := below(mean + levelEdges[i+1])
		b[i], last = next-last, next
	}
	return b
}

// fit is the likelihood of a count at each level about a mean, beside that of its own rate. No level counts as over the highest.
func (r *response) fit(c count, mean, highest float64) (b belief) {
	// A dead link lets strays through as it goes down, and any one slot may be spoilt.
	const strays, spoilt = 0.001, 1e-4
	chance := func(overload float64) float64 {
		passed := max(strays, (1-r.base)*math.Exp(-max(0, overload)))
		return c.K*math.Log(1-passed) + (c.N-c.K)*math.Log(passed)
	}
	own, spread := r.overload(c), math.Sqrt((c.K+1)/(c.N-c.K+1)/c.N)
	best := chance(own)
	at := func(overload float64) float64 { return math.Exp(chance(overload) - best) }
	clean := at(0)
	for i := range b {
		low, high := min(highest, mean+levelEdges[i]), min(highest, mean+levelEdges[i+1])
		switch width := high - low; {
		case high <= 0:
			b[i] = clean
		case width <= spread:
			b[i] = at((low + high) / 2)
		default:
			// Only a part of so wide a level fits.
			b[i] = max(at((low+high)/2)*min(1, 2.5*spread/width), at(max(low, min(high, own)))*spread/width, clean*-low/width)
		}
		b[i] += spoilt
	}
	return b
}

// likelihoodOf is the log-likelihood of some fits. Between them the level drifts, if by is set, and is drawn anew with the given chance.
func likelihoodOf(fits []belief, now belief, by *drift, anew belief, chance float64) (sum float64) {
	for i := range fits {
		if i > 0 {
			if by != nil {
				now = by.after(&now)
			}
			for j := range now {
				now[j] = (1-chance)*now[j] + chance*anew[j]
			}
		}
		total := 0.0
		for j := range now {
			now[j] *= fits[i][j]
			total += now[j]
		}
		for j := range now {
			now[j] /= total
		}
		sum += math.Log(total)
	}
	return sum
}

func (d *drift) after(now *belief) (next belief) {
	for from, weight := range now {
		for to := 0; weight > 1e-9 && to < levels; to++ {
			next[to] += weight * d[from][to]
		}
	}
	return next
}
