package solve

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/seam"
)

// isNews reports whether an end's harm is a fault. A sick agent hurts no traffic. Nor does a target
// that was always lossy, one that is an agent, or one that is short of replies, as a router's own address is.
func (v *view) isNews(end *rival) bool {
	switch {
	case end.Kind == agent:
		return v.darkens(end)
	case end.Kind != site && !slices.ContainsFunc(end.on, func(c crossing) bool { return !c.Flow.Peer }):
		return false
	case v.Symptom == loss && end.Kind == target && v.vouches(end.drawable(), v.p):
		return true
	case v.Symptom == delay:
		return end.Kind != target
	case end.Kind == target && (v.shortOfReplies(end.Far) || v.amongRouters(end.Far) || !v.gauges.from(end.Far).empty()):
		return false
	}
	var before count
	for _, c := range end.on {
		before.add(c.Before, 1)
	}
	if !v.Live && end.Kind == target && !v.silenced() && !v.steadyBefore(end, before) {
		return false
	}
	if end.Kind == target && len(v.Cured) > 0 && v.p < 0.9 && !v.wasEverBetter(end) {
		return false
	}
	return before.versus(v.base, v.over(v.p*0.7)) >= v.Margin || end.Kind != target && before.N == 0 || end.Kind == target && v.diedUnseen(end)
}

// wasEverBetter reports whether an end plainly lost less than it does now, over some unbroken time before the onset.
// Before cannot tell: under a fault that has ended it keeps only the counts with no loss, and a lossy host has those too.
func (v *view) wasEverBetter(end *rival) bool {
	past := slices.DeleteFunc(pastOf(end.flows()), func(b bygone) bool { return b.At >= v.Onset })
	hurt := v.over(v.p * 0.7)
	for from := range past {
		var sum count
		for _, b := range past[from:] {
			if sum.add(b.Count, 1); sum.rate() < hurt && sum.versus(max(v.base, sum.rate()), hurt) >= v.Margin {
				return true
			}
		}
	}
	return false
}

// diedUnseen reports whether a silent target was well until a fault on the way to it hid how it was.
func (v *view) diedUnseen(end *rival) bool {
	var seen, masked count
	for _, c := range end.on {
		for _, b := range c.Past {
			if slices.ContainsFunc(v.Masks, func(m cure) bool { return m.covers(c.Flow, b.At) }) {
				masked.add(b.Count, 1)
			} else if b.At < v.Onset && !slices.ContainsFunc(v.Masks, func(m cure) bool { return m.covers(c.Flow, m.From) && b.At > m.From }) {
				seen.add(b.Count, 1)
			}
		}
	}
	excused := (masked.N > 0 || v.maskedWithNoPast(end)) && seen.K <= heavy*seen.N
	return v.Live && counted(v.panel).rate() == 1 && (excused || v.wellBeforeOutage(end))
}

// maskedWithNoPast reports whether none of a target's flows has a past, and its loss began under a fault on their way.
// Flows that rang a wider alarm were in the trial before it drew them, and so were never asked for one.
func (v *view) maskedWithNoPast(end *rival) bool {
	return !slices.ContainsFunc(end.on, func(c crossing) bool { return len(c.Past) > 0 }) &&
		slices.ContainsFunc(v.Masks, func(m cure) bool { return m.covers(end.first().Flow, v.Onset) })
}

// wellBeforeOutage reports whether a trial that has long followed harm inside the network ends at a target whose past begins well.
// Its onset may lie in the middle of that harm, and no verdict need have been about its place when it opened.
func (v *view) wellBeforeOutage(end *rival) bool {
	if v.Tried[0].isEnd() || v.now.Sub(v.Opened) < v.Window {
		return false
	}
	var calm count
	for _, b := range pastOf(end.flows()) {
		if b.Count.rate() > heavy {
			break
		}
		calm.add(b.Count, 1)
	}
	return v.wereWell(calm)
}

// shortOfReplies reports whether a target has a limit that may explain its loss. None explains a long silence.
func (v *view) shortOfReplies(target netip.Addr) bool {
	limit := float64(v.Limits[target])
	return limit > 0 && (!v.silenced() || limit*v.Heard.Sub(slotTime(v.began)).Seconds() < v.Hurt)
}

// provedBySilence ends the dose test of a target that has long ignored every probe. Agents keep to a host's ration
// by themselves, so no swing can raise its load, and the test would never end.
func (v *view) provedBySilence(end *rival) bool {
	const enough = 20
	// The panel's counts leave out a calm at the end, so its time must not count either.
	all, lasted := counted(v.panel), slotTime(v.ended).Sub(slotTime(v.began))
	proved := v.Live && end.Kind == target && end.drawable() == v.Suspect && all.K == all.N && all.N >= enough && lasted >= 3*v.Patience
	v.Dosed = v.Dosed || proved
	return proved
}

// heedRation keeps a trial in step with its target's limit, which the planner may find at any time.
// Its loss is then shown only if it proves to be a fault. A silence that was put down to the limit is tried again once it is long.
func (v *view) heedRation() {
	switch f := &v.Finding; {
	case v.Suspect.Kind != target || v.Limits[v.Suspect.Far] == 0:
	case v.shortOfReplies(v.Suspect.Far):
		v.Chronic, v.Rationed = v.Chronic || v.waited(v.Patience), true
	case v.Rationed && f.Quiet:
		v.Rationed = false
		v.reopen()
	}
}

// darkens reports whether an agent loses most of its probes, and no other shows that its site is well. The site is then hurt or blind.
func (v *view) darkens(end *rival) bool {
	const most = 0.5
	own := end.first().Flow
	return v.Symptom == loss && max(v.p, v.lossOf(own.Agent)) >= most && !slices.ContainsFunc(slices.Concat(v.panel, v.others), func(w *witness) bool {
		return w.Flow.Site == own.Site && w.Flow.Agent != own.Agent && w.gain[v.cell] < 0
	})
}

// lossOf returns the share of an agent's probes that are lost. Where its flows suffer unequally, the fitted rate may be that of the mildest.
func (v *view) lossOf(agent string) float64 {
	var all count
	for _, m := range v.Members {
		if m.Flow.Agent == agent && !v.explained(v.Symptom, m.Flow, v.trial) {
			all.add(m.since(0), 1)
		}
	}
	return all.rate()
}

// amongRouters reports whether an address is likely a router's: it shares a link's /30 or /126 with one, or lies
// where links are numbered from. A router that answers from its loopback shows none of its own.
func (c *court) amongRouters(addr netip.Addr) bool {
	const several = 3
	link, block, seen := netip.PrefixFrom(addr, addr.BitLen()-2), netip.PrefixFrom(addr, addr.BitLen()-8).Masked(), 0
	for a := block.Addr(); block.Contains(a); a = a.Next() {
		if !c.gauges.into(a).empty() || c.Routers[a] != (seam.Router{}) {
			if seen++; seen > several || link.Contains(a) {
				return true
			}
		}
	}
	return false
}
