package solve

import (
	"cmp"
	"math"
	"slices"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// An echo loses what its cause does, and hurts about as much traffic.

const (
	// These are the most traffic that an echo is taken to hurt, for each part that its causes do. A link may carry
	// more replies than probes. But where several faults have begun together, one more is no surprise.
	echoOfOne, echoOfSeveral = 2, 1. / 3
	// Harm that spares some flows looks like their echo, and its share is only reckoned from a sample.
	scatteredEchoOfSeveral = 1
	// A fault's share is counted within this of its naming.
	countedAfter = 2 * time.Second
)

const ruleEchoSize Rule = "echo-size"

// tooLarge reports whether a harm hurts more traffic than the replies across its causes are taken to be.
func (s *Solver) tooLarge(w *harm, causes []*problem) bool {
	if s.outweighs(w, causes) {
		return true
	}
	takesReplies := func(p *problem) bool {
		return p.carriesOnlyReplies() && (w.WayBack || !w.Outward && p.leadsToSenders(w))
	}
	if slices.ContainsFunc(causes, takesReplies) {
		return false
	}
	share := w.Reach.Share
	if !s.severalFaults(causes) {
		share = max(share, s.sumApart(causes[0].Doubtful)) // Each trial sees only a part of a fault on a way back.
	}
	return share > s.mostEcho(causes, w.scattered())
}

// carriesOnlyReplies reports whether no flow to a prefix crosses its place, so that only its echo shows how much it hurts.
func (p *problem) carriesOnlyReplies() bool {
	hurt := p.verdict().Impact
	return hurt != nil && hurt.TrafficShare == 0
}

// leadsToSenders reports whether the flows across its place go to the agents that send most of a harm's, as do their replies.
func (p *problem) leadsToSenders(w *harm) bool {
	e := p.verdict().Evidence
	return e != nil && w.mostly(func(f *seam.Flow) bool {
		return slices.ContainsFunc(e.Flows, func(o verdict.FlowEvidence) bool { return o.Crosses && o.Dst.Addr() == f.Tuple.Src })
	})
}

// noteDoubt keeps the size of a harm that may be the problem's echo, in place of the last one at its suspect.
// It returns when the first such was found.
func (p *problem) noteDoubt(w *harm, now clock.Time) (since clock.Time) {
	since = w.First
	for _, o := range p.Doubtful {
		since = min(since, o.First)
	}
	p.Doubtful = slices.DeleteFunc(p.Doubtful, func(o *harm) bool { return o.Place == w.Place || now.Sub(o.Seen) > harmFor })
	p.Doubtful = append(p.Doubtful[max(0, len(p.Doubtful)+1-mostHarms):], &harm{Place: w.Place, Own: w.Own, Sufferers: w.Sufferers, First: since, Seen: w.Seen})
	return since
}

// counted reports whether the traffic across a problem's place is known.
func (s *Solver) counted(p *problem) bool {
	fresh := func(t *trial) bool { return t.Problem == p.ID && s.Now.Sub(t.Finding.At) < countedAfter }
	return p.verdict().Impact != nil && !slices.ContainsFunc(s.Trials, fresh)
}

// outweighs reports whether a harm is too large to go without a verdict beside its causes. Their figures may count it, so it asks their trials.
func (s *Solver) outweighs(w *harm, causes []*problem) bool {
	var sum float64
	for _, in := range causes {
		var share float64
		for _, t := range s.Trials {
			if t.Problem == in.ID && t.Finding.placed() {
				share = max(share, t.Reach.Share)
			}
		}
		sum += cmp.Or(share, 1)
	}
	return w.total() && w.Own > echoOfOne*sum
}

// mostEcho returns the largest share of traffic that is put down to the faults' replies. It is all, until each has been counted.
func (s *Solver) mostEcho(causes []*problem, scattered bool) float64 {
	var largest, sum float64
	for _, in := range causes {
		if !s.counted(in) {
			return 1
		}
		// No flow to a prefix crosses a site's way in, so that goes by the replies which are known to.
		share := cmp.Or(in.verdict().Impact.TrafficShare, max(in.Toll.Opposite, in.Toll.Replies.Share))
		largest, sum = max(largest, share), sum+share
	}
	switch {
	case !s.severalFaults(causes):
		return echoOfOne * largest
	case scattered:
		return scatteredEchoOfSeveral * sum
	}
	return echoOfSeveral * sum
}

// exceedsEcho reports whether a problem hurts too much traffic to be put down to the replies that cross named faults.
func (s *Solver) exceedsEcho(p *problem, share float64) bool {
	var causes []*problem
	scattered := true
	for _, w := range p.Harms {
		if w.BesideFault {
			scattered = scattered && w.scattered()
			for _, cause := range s.echoed(w) {
				causes = including(causes, cause)
			}
		}
	}
	return len(causes) > 0 && share > s.mostEcho(causes, scattered)
}

// singledOut reports whether a harm takes every flow to a few of the prefixes that a named link serves, by whichever way.
// That link is one of several between those ends, so its echo would spare most flows, and fall on all its prefixes alike.
func (s *Solver) singledOut(w *harm, in *problem) bool {
	e := in.verdict().Evidence
	if !w.total() || e == nil || in.mayBeRouter() || s.sameWire(w, in) || in.sameDelay(w) && w.Began.At.Sub(in.Began.At) < s.params.Window {
		return false
	}
	return 2*len(w.Reach.Prefixes) <= e.PrefixCount && mostlyAmong(w.Reach.Sites, e.Sites) && mostlyAmong(w.Reach.Prefixes, e.Prefixes)
}

// unlike returns the causes that a harm is not the size to be an echo of. A reply that crosses a fault loses
// no less than one crossing takes, and no more than one crossing of them all.
func (s *Solver) unlike(w *harm) (ids []string) {
	var all []string
	most, fewest := slightLoss, math.Inf(1)
	for _, in := range s.causes(w) {
		oneWay, roundTrip := s.crossings(w, in)
		// A round trip may cross it twice.
		if all = append(all, in.ID); s.plainlyLess(w.Count, oneWay) || s.plainlyLess(w.Count, count{2 * roundTrip.N, roundTrip.K}) {
			ids = append(ids, in.ID)
		}
		// So may the harm's flows, where no trace would show that.
		unseen := in.mayBeRouter() || s.sameWire(w, in) || s.mayCross(w, in) || slices.ContainsFunc(in.Links, func(l verdict.Link) bool { return !plain(l) })
		roundTrip.add(oneWay, 1)
		most, fewest = most+roundTrip.rate()*(1+oneIf(unseen)), min(fewest, roundTrip.N)
	}
	// The sufferers of harm that spares some flows were picked for their losses.
	if len(all) > 0 && w.total() && s.plainlyLess(count{fewest, fewest * min(1, most)}, w.Count) {
		return all
	}
	return ids
}

// plainlyLess reports whether one count's rate is under another's by more than chance, and by more than two ways' backgrounds may differ.
func (s *Solver) plainlyLess(less, more count) bool {
	alike := count{less.N + more.N, less.K + more.K}.rate()
	return less.K > 0 && less.rate() < 0.85*more.rate() && less.versus(less.rate(), alike)+more.versus(more.rate(), alike) >= s.params.Margin
}

type crossedKey struct {
	*trial
	problem string
}

// crossings counts a steady fault's probes in the seconds of a harm's: those that go one way, and round trips.
// It reads another trial's counts, so no look may call it.
func (s *Solver) crossings(w *harm, in *problem) (oneWay, roundTrip count) {
	t := s.finder(in)
	if t == nil || w.Symptom != loss || in.Bursts || in.flaps() || w.Bursts || s.Now.Sub(w.Seen) > settled || !w.wide() {
		return oneWay, roundTrip
	}
	if s.crossed == nil {
		// A harm that asks for one finding's counts asks for many.
		finders := slices.DeleteFunc(slices.Clone(s.Trials), func(t *trial) bool { return t.Joined == 0 || t.Finding.Kind != inNetwork })
		sums := make([][]slot, len(finders))
		parallel.Each(parallel.Cores(), len(finders), func(_, i int) { sums[i] = s.sumCrossings(finders[i]) })
		s.crossed = map[crossedKey][]slot{}
		for i, t := range finders {
			s.crossed[crossedKey{t, t.Problem}] = sums[i]
		}
	}
	// Counts are whole numbers, so they add up alike in any order.
	for _, sum := range recall(&s.crossed, crossedKey{t, t.Problem}, func() []slot { return s.sumCrossings(t) }) {
		oneWay.add(sum.OneWay, oneIf(sum.At >= w.Counted))
		roundTrip.add(sum.Both, oneIf(sum.At >= w.Counted))
	}
	return oneWay, roundTrip
}

// sumCrossings sums by slot the probes across a finding that no other explains.
func (s *Solver) sumCrossings(t *trial) []slot {
	return s.sumAcross(t, func(m *member) bool { return !s.mayExplain(loss, m) || !s.explained(loss, m.Flow, t) })
}

// sumAcross sums by slot the end-to-end probes of the wanted flows across a trial's suspect.
func (s *Solver) sumAcross(t *trial, wanted func(*member) bool) (sums []slot) {
	t.focus(s.atlas)
	for _, m := range t.Members {
		if _, crosses := t.meeting(m); !crosses || len(m.endToEnd()) == 0 || !wanted(m) {
			continue
		}
		// Both lists rise by time.
		i := 0
		for _, own := range m.endToEnd() {
			for i < len(sums) && sums[i].At < own.At {
				i++
			}
			if i == len(sums) || sums[i].At != own.At {
				sums = slices.Insert(sums, i, slot{At: own.At})
			}
			sums[i].OneWay.add(own.OneWay, 1)
			sums[i].Both.add(own.Both, 1)
		}
	}
	return sums
}
