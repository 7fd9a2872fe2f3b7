package solve

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// No probe tells the replies that cross a named fault from another fault on their way back. Such harm
// goes without a page only while it is small beside the named faults that began with it.

const (
	// These are the most traffic that an echo is taken to hurt, for each part that its causes do. A link may carry
	// more replies than probes. But where several faults have begun together, one more is no surprise.
	echoOfOne, echoOfSeveral = 2, 1. / 3
	// Harm that spares some flows looks like their echo, and its share is only reckoned from a sample.
	scatteredEchoOfSeveral = 1
	// A fault's share is counted within this of its naming.
	countedAfter = 2 * time.Second
)

// echoed returns those of a harm's causes that it may be put down to.
func (s *Solver) echoed(w *harm) []*problem {
	return slices.DeleteFunc(s.causes(w), func(in *problem) bool { return s.beyond(w, in) || s.singledOut(w, in) })
}

// beyond reports whether the fault is on an uplink that most of a harm's replies avoid. Only those to its site and from it cross there.
func (s *Solver) beyond(w *harm, in *problem) bool {
	site := s.uplinkOf(in)
	if site == "" {
		return false
	}
	enters := s.entersBy(in, site)
	return w.mostly(func(f *seam.Flow) bool { return f.Site != site && !f.Peer && !enters(f) })
}

// hostedBehind reports whether the fault is on an uplink, and most of a harm's flows go to its site. All their replies leave by it.
func (s *Solver) hostedBehind(w *harm, in *problem) bool {
	site := s.uplinkOf(in)
	return site != "" && w.mostly(s.entersBy(in, site))
}

func (w *harm) mostly(is func(*seam.Flow) bool) bool {
	return 2*len(slices.DeleteFunc(slices.Clone(w.Sufferers), is)) < len(w.Sufferers)
}

// entersBy returns a test for the flows that come into a site against the direction of its faulty uplink.
// Where no address shows that, they pass the last router before the site's agents.
func (s *Solver) entersBy(in *problem, site string) func(*seam.Flow) bool {
	var agents, doors []netip.Addr
	t := s.finder(in)
	for i := 0; t != nil && i < len(t.Members); i++ {
		if f := t.Members[i].Flow; f.Site == site {
			agents = including(agents, f.Tuple.Src)
		}
	}
	for i := 0; t != nil && i < len(t.Members); i++ {
		if f := t.Members[i].Flow; f.Site != site && f.Reached && len(f.Hops) > 0 && slices.Contains(agents, f.Tuple.Dst) {
			doors = including(doors, f.Hops[len(f.Hops)-1].Addr)
		}
	}
	out := linksOut(in.Links, in.verdict().Evidence)
	return func(f *seam.Flow) bool {
		for _, step := range f.Steps() {
			back := []verdict.Link{{Near: step.Near, Far: step.Far}}
			// The far end of the uplink passes for that last router if the site's own is silent.
			door := slices.Contains(doors, step.Far) && slices.ContainsFunc(out, func(l verdict.Link) bool { return !s.kin(l.Far, step.Far) })
			if f.Site != site && step.Far.IsValid() && (door || anyPair(out, back, s.opposite)) {
				return true
			}
		}
		return false
	}
}

// linksOut returns those of the links that lead out of the first router of a flow in the evidence.
func linksOut(links []verdict.Link, e *verdict.Evidence) []verdict.Link {
	return slices.DeleteFunc(slices.Clone(links), func(l verdict.Link) bool {
		return e == nil || !plain(l) || !slices.ContainsFunc(e.Flows, func(f verdict.FlowEvidence) bool { return f.Crosses && slices.Index(f.Path, l.Near) == 0 })
	})
}

// singledOut reports whether a harm takes every flow to a few of the prefixes that a named link serves, by whichever way.
// That link is one of several between those ends, so its echo would spare most flows, and fall on all its prefixes alike.
func (s *Solver) singledOut(w *harm, in *problem) bool {
	e := in.verdict().Evidence
	if !w.total() || e == nil || len(in.Routers) > 0 || s.sameWire(w, in) {
		return false
	}
	return 2*len(w.Reach.Prefixes) <= e.PrefixCount && mostlyAmong(w.Reach.Sites, e.Sites) && mostlyAmong(w.Reach.Prefixes, e.Prefixes)
}

// total reports whether it spares no flow of a place that leads to several prefixes.
func (w *harm) total() bool { return w.Whole && len(w.Reach.Prefixes) > 1 }

// scattered reports whether it has been seen to spare some flows of its place, and still does.
func (w *harm) scattered() bool { return w.Partial != 0 && !w.Even }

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

// uplinkOf returns the one site whose probes cross the fault, if that is on links out of its first router.
func (s *Solver) uplinkOf(in *problem) string {
	e := in.verdict().Evidence
	if e == nil || len(in.Links) == 0 || len(in.Routers) > 0 {
		return ""
	}
	out := linksOut(in.Links, e)
	for _, l := range in.Links {
		if !slices.Contains(out, l) && !anyPair(out, []verdict.Link{l}, s.opposite) {
			return ""
		}
	}
	// The census counts the other sites' flows to this one's agents too.
	sites := e.Sites
	if t := s.finder(in); t != nil && len(sites) > 1 {
		sites = s.sendersAmong(t.Members, in.Holds)
	}
	if len(sites) != 1 {
		return ""
	}
	return sites[0]
}

// severalFaults reports whether two of the incidents lie apart, so that no one router could be behind both.
func (s *Solver) severalFaults(causes []*problem) bool {
	return slices.ContainsFunc(causes, func(a *problem) bool {
		return slices.ContainsFunc(causes, func(b *problem) bool {
			return a.ID < b.ID && !anyPair(a.Links, b.Links, s.meet) && !s.atRouter(a.Links, b.Routers) && !s.atRouter(b.Links, a.Routers)
		})
	})
}

// mostEcho returns the largest share of traffic that is put down to the faults' replies. It is all, until each has been counted.
func (s *Solver) mostEcho(causes []*problem, scattered bool) float64 {
	var largest, sum float64
	for _, in := range causes {
		fresh := func(t *trial) bool { return t.Problem == in.ID && s.Now.Sub(t.Finding.At) < countedAfter }
		if in.verdict().Impact == nil || slices.ContainsFunc(s.Trials, fresh) {
			return 1
		}
		largest, sum = max(largest, in.verdict().Impact.TrafficShare), sum+in.verdict().Impact.TrafficShare
	}
	switch {
	case !s.severalFaults(causes):
		return echoOfOne * largest
	case scattered:
		return scatteredEchoOfSeveral * sum
	}
	return echoOfSeveral * sum
}

// causes returns the placed faults that the replies of a harm's flows may cross.
func (s *Solver) causes(w *harm) (causes []*problem) {
	for _, in := range s.Problems {
		// Flows that end at a router are no echo. Only a name that stands may speak for them.
		if (!w.Adrift || in.verdict().State == verdict.Named) && s.coincide(in, w) && within(w.Symptom, w.Rate, w.Excess, in.Rate, in.Excess) {
			causes = append(causes, in)
		}
	}
	return causes
}

// coincide reports whether a fault inside the network began with a harm, and has not ended well before it.
func (s *Solver) coincide(in *problem, w *harm) bool {
	if v := in.verdict(); in.Symptom != w.Symptom || !in.InNetwork || v.Ended != 0 && w.Seen > v.Ended.Add(s.params.Window) {
		return false
	}
	if in.Began.From > w.Began.To {
		return s.datedByEarlier(w, in)
	}
	if w.Symptom == delay && w.WayBack && !w.Even && in.asLateAs(2*w.Excess) {
		return true // Its figure may be that of round trips which cross it twice.
	}
	// A reroute may bring replies to an old fault, and the pauses between bursts hide when harm began.
	return in.beganWith(w) || w.Rerouted || in.Bursts && (!w.total() || w.Bursts)
}

// datedByEarlier reports whether loss on some flows of a place has its date from an unplaced fault that is over.
// If the given fault began before that ended, the flows which suffered from both show no second onset.
func (s *Solver) datedByEarlier(w *harm, in *problem) bool {
	return w.Symptom != delay && !w.Outward && !w.Even && slices.ContainsFunc(s.Problems, func(o *problem) bool {
		return o.Symptom == w.Symptom && o.verdict().State == verdict.Cleared && !o.placed() && o.Began.meets(w.Began) && in.Began.From <= o.life.LastHurt
	})
}

// beganWith takes a delay of the same size for the same one, since a delay's onset is known only from a gauge.
func (in *problem) beganWith(w *harm) bool {
	return in.Began.meets(w.Began) || in.strikesWith(w.Began) || w.Symptom == delay && in.asLateAs(w.Excess)
}

func (in *problem) asLateAs(excess time.Duration) bool {
	return math.Abs(float64(excess)/float64(in.Excess)-1) < 0.25
}

// passesForEcho reports whether a harm needs no verdict of its own. Harm that fits all flows of a place on its
// way out may well be one more fault, and so may any that fits a place where several faults have begun.
func (s *Solver) passesForEcho(w *harm, causes []*problem) bool {
	if slices.ContainsFunc(causes, func(in *problem) bool { return s.sameWire(w, in) || !w.Outward && s.hostedBehind(w, in) }) {
		return true
	}
	if s.outweighs(w, causes) {
		return false
	}
	if len(causes) > 0 && !w.Outward && w.WayBack || len(causes) == 1 && !w.Even && !w.Sure {
		return true
	}
	adjoin := func(a, b verdict.Link) bool { return s.kin(a.Far, b.Near) || s.kin(a.Near, b.Far) }
	return !w.Outward && slices.ContainsFunc(causes, func(in *problem) bool { return anyPair(w.suspects(), in.Links, adjoin) })
}

// sameWire reports whether a harm's flows may cross the named fault itself, under other addresses.
func (s *Solver) sameWire(w *harm, in *problem) bool {
	suspects := w.suspects()
	if in.Began.atOnce(w.Began) && slices.ContainsFunc(w.Candidates, func(p verdict.Place) bool { return s.atRouter(in.Links, p.Routers) }) && !w.Adrift {
		return true // A router that drops what it forwards is often named by one of its links.
	}
	return s.atRouter(suspects, in.Routers) || anyPair(suspects, in.Links, func(a, b verdict.Link) bool {
		return s.oneLink(a, b) || s.opposite(a, b) || s.oneSilence(a, b) && in.Began.atOnce(w.Began)
	})
}

// echoes reports whether a trial is after the replies that cross a placed fault.
func (s *Solver) echoes(w *harm) bool {
	return !w.Outward && (w.WayBack || w.Reason == noDirection) && len(s.causes(w)) > 0
}

// isEcho reports whether a harm is put down to the replies that cross placed faults, and notes it with the one if it has only one.
func (s *Solver) isEcho(w *harm) bool {
	if w.total() && w.Partial > w.Began.To && len(s.causes(w)) > 0 {
		// Its date is that of the echo which it has come on top of.
		w.Began = period{w.Partial.Add(-s.params.Window / 2), w.Partial, w.Seen}
	}
	w.Stirred = w.Stirred || s.stirred(w.Began.At)
	w.Rerouted = w.Rerouted || w.Stirred || w.Symptom == delay && !w.Even && s.stirredBefore(w.Began.At)
	causes := s.echoed(w)
	w.Echo, w.BesideFault = len(causes) > 0 && w.Echo && !w.total() || s.passesForEcho(w, causes), len(causes) > 0 && !w.Outward
	if w.Echo && len(causes) == 1 && w.wide() {
		causes[0].echoes = append(causes[0].echoes, w)
	}
	return w.Echo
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

// finder returns a trial that has placed the problem, if any has.
func (s *Solver) finder(in *problem) *trial {
	return first(s.Trials, func(t *trial) bool { return t.Problem == in.ID && t.Joined != 0 && t.Finding.placed() })
}
