package solve

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Any burst of traces empties a limited router for a second, and asking it less does not end those bursts.
// Under light loss such seconds are easy to tell, so a trial leaves them out and keeps its pace. See journal/replies-for-trials.md.

const (
	// lightLoss is the most at which an overrun stands out. Under a lighter loss than faintest, chance would pass for one.
	lightLoss, faintest = 0.1, 0.03
	// largeFleet is the steady rate of about 400 agents, in millionths. In smaller fleets no gain was measured, and three agents had a false all-clear.
	largeFleet = 250_000 * 1e6
	// leastPace is half of what most limited routers give. It shows a loss of 3% in about 5 s.
	leastPace = 25
	// An overrun cuts the pace to slowTo of itself, at most every slowEvery.
	slowTo, slowEvery = 0.6, 2 * time.Second
	// So many of the latest slots are searched. The last unreported of them lack some counts, and the served before those give the rate.
	searchedSlots, unreportedSlots, servedSlots = 12, 2, 6
)

// recentReplies counts a router's replies by slot, from first on.
type recentReplies struct {
	first int64
	slots [searchedSlots]count
}

func (v *view) recentRepliesOn(arms []armKey) (r recentReplies) {
	r.first = slotOf(v.now) - searchedSlots + 1
	for _, key := range arms {
		for _, s := range key.arm(uint8(key.ttl)).Slots {
			if s.At >= r.first && s.At < r.first+searchedSlots {
				r.slots[s.At-r.first].add(s.Both, 1)
			}
		}
	}
	return r
}

// served returns the probes and losses a second of the latest whole slots, and whether all of those were overrun.
func (r *recentReplies) served(overrun []int64) (perSecond count, always bool) {
	always = true
	for i := searchedSlots - unreportedSlots - servedSlots; i < searchedSlots-unreportedSlots; i++ {
		perSecond.add(r.slots[i], 1/(servedSlots*slotLength).Seconds())
		always = always && slices.Contains(overrun, r.first+int64(i))
	}
	return perSecond, always
}

// noteOverruns adds the seconds that lost plainly more than the fault can take, and reports whether any is new.
func (v *view) noteOverruns(p *pace, r *recentReplies) (news bool) {
	aged := slotOf(v.now.Add(-v.Window))
	p.Overrun = slices.DeleteFunc(slices.Clone(p.Overrun), func(at int64) bool { return at < aged })
	most := v.over(2 * max(v.p, v.Rise, faintest))
	for i := 1; i < searchedSlots; i++ {
		at, second := r.first+int64(i), r.slots[i-1]
		second.add(r.slots[i], 1)
		hot := second.K >= 3 && second.rate() > most && second.versus(min(second.rate(), 0.99), most) > v.Witness
		if hot && !slices.Contains(p.Overrun, at) {
			p.Overrun, news = append(including(p.Overrun, at-1), at), true
		}
	}
	return news
}

// keepPace adapts a pace under light loss. The router may be asked at most so fast, and has given the replies in all.
func (v *view) keepPace(p *pace, arms []armKey, all count, most float64) {
	recent := v.recentRepliesOn(arms)
	news := v.noteOverruns(p, &recent)
	served, always := recent.served(p.Overrun)
	least := min(leastPace, underLimit*most)
	if always {
		least = max(slowestPace, min(least, underLimit*(served.N-served.K))) // The trial itself asks too much.
	}
	switch {
	case news && p.Eased == 0 && v.now.Sub(p.Slowed) > slowEvery:
		p.Rate, p.Slowed = max(min(least, p.Rate), slowTo*p.Rate), v.now
	case !news && v.mayEase(p, all) && served.N >= underLimit*least:
		// To ease a pace that was hardly served would leave none.
		p.Rate, p.Eased = slowTo*min(p.Rate, served.N), v.obeyedFrom()
	}
}

// obeyedFrom is when counts will be those of an order that is given now.
func (v *view) obeyedFrom() clock.Time { return v.now.Add(v.late + 2*slotLength) }

// betweenOverruns returns an arm without the slots in which its router was overrun.
func (p *pace) betweenOverruns(a *arm) *arm {
	if len(p.Overrun) == 0 {
		return a
	}
	overrun := func(s slot) bool { return slices.Contains(p.Overrun, s.At) }
	return &arm{Slots: slices.DeleteFunc(slices.Clone(a.Slots), overrun)}
}
