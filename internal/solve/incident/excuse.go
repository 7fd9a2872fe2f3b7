package incident

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// After a repair some witnesses may go on suffering for another reason: a sick host, or a fault that their replies cross.
// Or they show what is left of the fault, as on one member of a bundle. The hop past the stretch tells these apart,
// since what is left of the fault takes the probes that expire there too. Where it cannot, only a whole host or
// a known fault explains a witness. Witnesses are picked for their losses, so a calm is proved only on later probes.

const (
	// holdoutsOver is the most time over which one witness's harm is summed.
	holdoutsOver = 40 * time.Second
	// hopsTake is how long the hop is asked before another fault that is known may be blamed without its word.
	hopsTake = 8 * time.Second
	// Loss at a host that is under a fault's by the factor farLess is not what is left of that fault.
	farLess = 6
)

// An echo is the loss, or the share of late replies, at another fault.
type echo struct {
	rate   float64
	bursts bool
}

// An excuse says why a witness's harm is not this fault's.
type excuse uint8

const (
	noExcuse excuse = iota
	// pastHop is harm that the hop past the stretch does not share. If few witnesses are left, that hop's replies stand in for the target's.
	pastHop
	sickHost
	otherFault
)

func sum(ws []*witness, counts func(*witness) series, from clock.Time) (c count) {
	for _, w := range ws {
		c.add(counts(w).from(from).sum())
	}
	return c
}

func hopCounts(w *witness) series { return w.Hop }

// telling returns the counts that show how the witness's stretch is.
func (w *witness) telling() series {
	if w.Excuse == pastHop {
		return w.Hop
	}
	return w.counts()
}

// standsOut reports whether a witness suffers by itself. One clump may take several probes of whichever flows were being probed.
func (g *group) standsOut(w *witness, from clock.Time) bool {
	s := w.counts().from(from)
	c := s.sum()
	return c.Bad >= 3 && s.struck()*float64(len(s)) > 2.5 && c.exceeds(g.Baseline) >= changeCost
}

// sift returns the witnesses that are not excused, and those of them on which the hop shows that the fault remains.
// repaired is set if other witnesses have already shown a repair.
func (g *group) sift(ws []*witness, repaired bool, off Rules, now clock.Time) (telling, remnants []*witness) {
	from := max(min(g.Changed, g.Strong).Add(time.Second), now.Add(-holdoutsOver))
	var sick []*witness
	// All witnesses of a place cross it, so only a trial can show that one agent's loss is its own. That covers them.
	if !off.LossyHosts && !g.Placed {
		sick = g.sickHosts(ws, sourceOf, from)
	}
	rest := without(ws, sick)
	if remnants = g.remnants(rest, from); g.AddedMs > 0 && len(remnants) < 2 {
		remnants = nil // One baseline may be wrong.
	}
	var twice []*witness
	if !off.HopRepair {
		g.askHop(rest, from, now)
		twice = g.hurtTwice(rest, from)
		remnants = without(remnants, twice)
	}
	for _, w := range remnants {
		w.Excuse = noExcuse
	}
	if others := without(ws, keep(ws, byHop)); !mostlyByHop(rest) && g.represented(others) {
		ws, rest = others, without(others, sick)
	}
	if !off.LossyHosts {
		sick = append(sick, without(g.sickHosts(rest, targetOf, from), remnants)...)
	}
	echoed := keep(without(without(ws, sick), remnants), func(w *witness) bool {
		asked := w.Excuse != pastHop && w.Doubted != 0 && now.Sub(w.Doubted) >= hopsTake && len(remnants) < 2 && now.Sub(g.Strong) > settling
		return asked && (slices.Contains(twice, w) || (g.standsOut(w, from) || w.Excuse == otherFault) && g.mayEcho(w.counts().from(from).sum()))
	})
	if telling = without(without(ws, sick), echoed); !g.canTell(telling, ws, repaired) {
		telling, sick, echoed = ws, nil, nil
	}
	for _, w := range ws {
		was := w.Excuse
		switch {
		case slices.Contains(sick, w):
			w.Excuse = sickHost
		case slices.Contains(echoed, w):
			w.Excuse = otherFault
		case was != pastHop:
			w.Excuse = noExcuse
		}
		if was == noExcuse && w.Excuse != noExcuse {
			g.Sifted = now
		}
	}
	return telling, remnants
}

func byHop(w *witness) bool { return w.Excuse == pastHop }

func mostlyByHop(ws []*witness) bool { return 3*len(keep(ws, byHop)) > 2*len(ws) }

// canTell reports whether the rest of some witnesses had a fair part in the harm, so that their calm would show its end.
func (g *group) canTell(rest, all []*witness, repaired bool) bool {
	var before count
	for _, w := range rest {
		before.add(w.Worst)
	}
	size := g.Rate * g.Share
	tookPart := 3*len(keep(rest, suffered)) >= len(keep(all, suffered)) && (g.Rate >= light || before.versus(g.over(size/4), g.over(size*0.75)) < fairlySure)
	return (repaired || tookPart) && g.represented(rest)
}

// remnants returns the witnesses that suffer by themselves, and whose hop misses as many of their probes while it answers their agents' other flows.
func (g *group) remnants(ws []*witness, from clock.Time) []*witness {
	holdouts := keep(ws, func(w *witness) bool { return g.standsOut(w, from) })
	return keep(holdouts, func(w *witness) bool {
		rate := w.counts().from(from).sum().rate()
		return w.Hop.from(from).sum().versus(rate, rate/8) >= fairlySure && sum(g.beside(w, ws, from), hopCounts, from).versus(rate/8, rate) >= fairlySure
	})
}

// beside returns the witnesses that do not stand out, and whose hop's replies come home by the same way as another's.
func (g *group) beside(w *witness, ws []*witness, from clock.Time) []*witness {
	return keep(ws, func(o *witness) bool {
		return o != w && o.Agent == w.Agent && o.at(g.hopOf(o)) == w.at(g.hopOf(w)) && !g.standsOut(o, from)
	})
}

// askHop has the hop past the stretch asked on the witnesses that still suffer, and excuses them if it does not share their harm.
// It must have shown the fault itself, or the fault may lie elsewhere than it was placed.
func (g *group) askHop(ws []*witness, from, now clock.Time) {
	g.HopShows = g.HopShows || g.Placed && sum(keep(ws, suffered), hopCounts, 0).versus(g.over(g.Rate), g.Baseline) >= changeCost
	since, hopCalm := from, false
	if g.HopShows {
		if hop, _ := g.follow(ws, hopCounts, g.floor(g.Rate), g.Share); hop.sight == readCalm {
			since, hopCalm = max(from, hop.Calm), true
		}
	}
	var own, asked, others, excused, theirs count
	for _, w := range ws {
		c := w.counts().from(from).sum()
		switch {
		case w.Excuse == pastHop:
			excused.add(w.Hop.from(max(from, w.Doubted)).sum())
			theirs.add(c)
		case c.Bad == 0:
			w.Doubted = 0
			others.add(w.Hop.from(from).sum())
		default:
			w.Doubted = cmp.Or(w.Doubted, now)
			own.add(w.counts().from(max(since, w.Doubted)).sum())
			asked.add(w.Hop.from(since).sum())
		}
	}
	for _, w := range ws {
		if w.Excuse == pastHop && excused.exceeds(max(0.6*theirs.rate(), g.Baseline)) >= sure {
			w.Excuse = noExcuse
		}
	}
	both := count{own.Sent + asked.Sent, own.Bad + asked.Bad}.rate()
	remains := own.exceeds(g.Baseline) >= fairlySure || g.HopShows && g.Sight == readHurt && own.Sent > 0
	g.Asking = mostlyByHop(ws) || remains && (now.Sub(g.Strong) > settling || hopCalm)
	// The hop's replies take their own way back, so a part of them may meet another fault, on any flow.
	if !g.HopShows || !g.Asking || g.PastStep > 0 || asked.rate() >= min(own.rate()/4+others.rate(), 0.6*own.rate()) || own.exceeds(both)+asked.versus(max(asked.rate(), g.Baseline), both) < sure {
		return
	}
	for _, w := range ws {
		// A few dead flows may get too few of the hop's probes to show in the sum.
		c, answers := w.counts().from(since).sum(), w.Hop.from(since).sum()
		if w.Doubted == 0 || w.Excuse == pastHop || c.Bad == 0 {
			continue
		}
		needed := min(fairlySure, 4*c.rate())
		if g.Share < 1 {
			needed = fairlySure // The other flows' hops do not speak for this one's.
		}
		answered := answers.versus(c.rate()/8, c.rate()) >= needed
		if answered || sum(g.beside(w, ws, from), hopCounts, since).versus(c.rate(), c.rate()/8) >= fairlySure {
			w.Excuse, w.Doubted, g.Sifted = pastHop, now, now
		}
	}
}

// sickHosts returns the witnesses of the few agents or targets that lose several times as much as all others, and on all of their flows.
// One or two flows that lose much may be what is left of the fault, so only one host with so few is believed.
func (g *group) sickHosts(ws []*witness, hostOf func(*witness) netip.Addr, from clock.Time) (sick []*witness) {
	const times, fewest = 4, 8
	type host struct {
		ws []*witness
		count
		excess float64
	}
	var hosts []host
	for _, w := range ws {
		i := slices.IndexFunc(hosts, func(h host) bool { return hostOf(h.ws[0]) == hostOf(w) })
		if i < 0 {
			i, hosts = len(hosts), append(hosts, host{})
		}
		hosts[i].ws = append(hosts[i].ws, w)
		hosts[i].add(w.counts().from(from).sum())
	}
	rest := sum(ws, (*witness).counts, from)
	mean, worst := max(rest.rate(), usualLoss), 0
	for i := range hosts {
		hosts[i].excess = hosts[i].exceeds(mean)
	}
	slices.SortStableFunc(hosts, func(a, b host) int { return cmp.Compare(b.excess, a.excess) })
	for i, h := range hosts[:(len(hosts)+1)/3] {
		needed := float64(sure)
		if h.ws[0].Excuse == sickHost {
			needed = fairlySure // An excuse that came and went would look like a fault that does.
		}
		rest.add(count{-h.Sent, -h.Bad})
		if usual := max(rest.rate(), usualLoss); h.Bad >= 3 && h.rate() >= times*usual && h.exceeds(usual) >= needed {
			worst = i + 1
		}
	}
	believed := false
	for _, h := range hosts[:worst] {
		spared := keep(h.ws, func(w *witness) bool { return w.counts().from(from).sum().Bad == 0 })
		switch few := len(h.ws) < tracedEnough; {
		case 2*len(spared) >= len(h.ws) && 3*sum(spared, (*witness).counts, from).Sent > h.Sent, 3*len(spared) >= 2*len(h.ws):
			continue
		case g.AddedMs == 0 && h.rate() < g.Rate/farLess:
		case g.Placed && g.Share == 1 && !few && h.exceeds(g.over(g.Rate)) >= sure:
			// What is left of a fault does not lose more than all of it did.
		case few && believed, !g.AtRest && len(keep(without(ws, h.ws), suffered)) < fewest:
			continue
		default:
			believed = believed || few
		}
		sick = append(sick, h.ws...)
	}
	return sick
}

// mayEcho reports whether a witness suffers about as much as it would if its replies crossed another fault that is placed.
// A few flows that suffer as much as ever are just what a fault on some flows looks like, so only the hop excuses those.
func (g *group) mayEcho(c count) bool {
	if g.Placed && g.Share < 1 && c.versus(max(c.rate(), g.Baseline), g.over(g.Rate)) < sure {
		return false
	}
	return slices.ContainsFunc(g.echoes, func(e echo) bool {
		least := g.over(1 - (1-e.rate)/(1-e.rate/2)) // A fault in both directions shows as twice its size.
		return c.rate() < 3*g.over(e.rate) && (e.bursts || c.rate() >= least || c.versus(max(c.rate(), g.Baseline), least) < sure)
	})
}

// SuffersOnly reports whether one group is hurt, and all others are calm or well.
func (in *Incident) SuffersOnly(id uint32) bool {
	other := func(g *group) bool { return g.ID != id && g.Sight != readCalm && g.Sight != readWell }
	return in.Suffers(id) && !slices.ContainsFunc(in.Groups, other)
}
