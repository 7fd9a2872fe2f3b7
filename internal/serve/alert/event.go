package alert

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Faults that begin together are one event, and an event pages at most three times: for two faults, and once as a storm.
// Every other critical verdict alerts as a warning, under a page that fires until it has ended too.
// Each choice rests only on the history before it, so every node makes the same one, and none is taken back.

const (
	together = 10 * time.Second
	// In a storm most flows suffer already, so a date is loose. Harm with no name, or no sure date, that shows within this is more of the same.
	stormSettles = 2 * time.Minute
	// An event is a storm once it needs more than ownPages, or has stormFaults.
	ownPages, stormFaults = 2, 8
)

type event struct {
	since clock.Time
	// pages are those of its faults that page by themselves.
	faults, pages []*episode
	// resumed are those that have ended while their fault went on, which has since alerted anew.
	resumed []*episode
	storm   *episode
}

// admit adds an episode, in place of an earlier one of the same fault if there is one.
func (ev *event) admit(e *episode, v *verdict.Verdict) {
	sameFault := func(old *episode) bool {
		was := old.latest
		succeeded := (was.ReasonCode == verdict.ClosedByHand || was.ReasonCode == verdict.Expired) && was.Since == v.Since && was.Symptom == v.Symptom
		return (was.ID == v.ID || succeeded) && !slices.Contains(ev.resumed, old)
	}
	if i := slices.IndexFunc(ev.faults, sameFault); i >= 0 {
		ev.resumed = append(ev.resumed, ev.faults[i])
	}
	ev.faults = append(ev.faults, e)
}

// count returns how many faults some of its episodes are about.
func (ev *event) count(episodes []*episode) int {
	var apart []*episode
	for _, e := range episodes {
		if !slices.Contains(ev.resumed, e) && !slices.ContainsFunc(apart, func(o *episode) bool { return o.mirrors(e.labelled()) }) {
			apart = append(apart, e)
		}
	}
	return len(apart)
}

// mirrors reports whether v is the episode's fault in the other version of IP, and needs no call to another network or site.
func (e *episode) mirrors(v *verdict.Verdict) bool {
	told := e.labelled()
	return v.Counterpart == told.ID && (told.Site == "" || told.Site == v.Site) && (len(v.ASNs) == 0 || !otherParty(told, v) && !firstParty(told, v))
}

// file puts an episode into its event as it gets critical labels, and returns the page that stands for it, or nil if it pages itself.
func (h *history) file(e *episode, v *verdict.Verdict) *episode {
	if e.event == nil {
		e.event = h.eventOf(v)
		e.event.admit(e, v)
	}
	ev := e.event
	if slices.Contains(ev.pages, e) {
		return nil
	}
	i := slices.IndexFunc(ev.pages, func(page *episode) bool { return page.covers(v) })
	switch {
	case ev.storm != nil:
	case ev.count(ev.faults) >= stormFaults, i < 0 && ev.count(ev.pages) >= ownPages:
		ev.storm = &episode{stages: []stage{{Verdict: v}}, event: ev}
	case i >= 0:
		if page := ev.pages[i]; !slices.Contains(page.rest, e) {
			page.rest = append(page.rest, e)
		}
		return ev.pages[i]
	default:
		ev.pages = append(ev.pages, e)
	}
	return ev.storm
}

func (h *history) eventOf(v *verdict.Verdict) *event {
	h.live = slices.DeleteFunc(h.live, func(ev *event) bool {
		return !slices.ContainsFunc(ev.faults, func(e *episode) bool { return e.fires(v.Watermark) })
	})
	if i := slices.IndexFunc(h.live, func(ev *event) bool { return ev.takes(v) }); i >= 0 {
		return h.live[i]
	}
	ev := &event{since: v.Since}
	h.events, h.live = append(h.events, ev), append(h.live, ev)
	return ev
}

func (ev *event) takes(v *verdict.Verdict) bool {
	if slices.ContainsFunc(ev.faults, func(e *episode) bool { return e.ends == 0 && e.mirrors(v) }) {
		return true
	}
	after := v.Since.Sub(ev.since)
	if ev.storm != nil && (after < 0 || v.SinceUnknown || v.State != verdict.Named) {
		return after.Abs() <= stormSettles
	}
	return after.Abs() <= together
}

// covers reports whether a page has already sent on-call to the network or the router that v is in.
func (e *episode) covers(v *verdict.Verdict) bool {
	told := e.labelled()
	asns := parties(told)
	sameCall := len(asns) > 0 && !lacks(parties(v), asns)
	switch {
	case e.ends != 0 || e.lost != 0 || told.Symptom != v.Symptom:
		return false
	case e.mirrors(v):
		return true
	case told.Site != "" && told.Site != v.Site:
		// A silence on that site must hide no more than the other direction of its link.
		return len(v.Links) == 1 && slices.ContainsFunc(told.Links, func(l verdict.Link) bool { return anyAdjoin([]netip.Addr{l.Far}, []netip.Addr{v.Links[0].Far}) })
	}
	return sameCall || anyAdjoin(addrsOf(e.claim), addrsOf(v))
}

func addrsOf(v *verdict.Verdict) []netip.Addr {
	addrs := slices.Clone(v.Routers)
	for _, l := range v.Links {
		addrs = append(addrs, l.Near, l.Far)
	}
	return addrs
}

// anyAdjoin reports whether two sets have one address in common, or the two ends of one link.
func anyAdjoin(some, others []netip.Addr) bool {
	return slices.ContainsFunc(some, func(a netip.Addr) bool {
		return a.IsValid() && (slices.Contains(others, a) || slices.Contains(others, verdict.Mates(a)[0]))
	})
}
