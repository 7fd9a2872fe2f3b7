// Package maintenance says which verdicts lie within planned work, and so do not page.
package maintenance

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// Longest keeps a mistyped year from muting a provider for good.
	Longest      = 31 * 24 * time.Hour
	maxTextBytes = 1000
	// SlipWithin tells a window that is removed as a mistake from one that is removed because the work has ended.
	SlipWithin = 10 * time.Minute
	// startSlack allows for a verdict's start being an estimate, where work begins on the stroke.
	startSlack = time.Minute
)

// A Window is planned work on one AS, site or link, or on one AS at one site.
type Window struct {
	ID    string     `json:"id,omitempty"`
	From  clock.Time `json:"from,omitzero"`
	Until clock.Time `json:"until,omitzero"`
	ASN   uint32     `json:"asn,omitempty"`
	Site  string     `json:"site,omitempty"`
	// Link has the addresses at a link's two ends, or its near and far addresses as a verdict gives them.
	Link []netip.Addr `json:"link,omitempty"`
	// Mapped is what the cluster knows of Link.
	Mapped Mapped `json:"mapped,omitzero"`
	// Segments lets a link's window hold a segment that lists other links too. Windows that earlier releases stored lack it.
	Segments bool   `json:"segments,omitempty"`
	Note     string `json:"note,omitempty"`
	By       string `json:"by,omitempty"`
	// Added is when the log first listed it.
	Added clock.Time `json:"-"`
	// earlier leaves out the rules for hidden hops and for a name that widens.
	earlier bool
}

// Earlier returns windows that hold what they did in 0.1.2358, to replay its log.
func Earlier(windows []Window) []Window {
	windows = slices.Clone(windows)
	for i := range windows {
		windows[i].earlier = true
	}
	return windows
}

// Times are its start and end.
func (w *Window) Times() verdict.Spell { return verdict.Spell{From: w.From, To: w.Until} }

// Listed reports whether a window can still be removed. One that had ended when it was added stays for as long as it may prove a mistake.
func (w *Window) Listed(now clock.Time) bool {
	return w.Until > now || w.Until <= w.Added && now.Sub(w.Added) <= SlipWithin
}

// Validate says what is wrong with a window, if anything.
func (w *Window) Validate() error {
	switch {
	case (w.ASN != 0 || w.Site != "") == (len(w.Link) > 0):
		return errors.New("a window is for one AS, one site, one AS at one site, or one link")
	case len(w.Link) > 0 && (len(w.Link) != 2 || w.Link[0] == w.Link[1] || w.Link[0].BitLen() != w.Link[1].BitLen()):
		return errors.New("a link is two different addresses of one family")
	case w.From == 0 || w.Until <= w.From:
		return errors.New("a window needs a start, and an end after it")
	case w.Until > w.From.Add(Longest):
		return fmt.Errorf("a window lasts at most %d days", Longest/(24*time.Hour))
	case max(len(w.ID), len(w.Site), len(w.Note), len(w.By)) > maxTextBytes:
		return fmt.Errorf("a note or name has at most %d bytes", maxTextBytes)
	}
	return nil
}

// Subject words what the work is on.
func (w *Window) Subject() string {
	switch {
	case w.ASN != 0 && w.Site != "":
		return fmt.Sprintf("AS%d at site %q", w.ASN, w.Site)
	case w.ASN != 0:
		return fmt.Sprint("AS", w.ASN)
	case w.Site != "":
		return fmt.Sprintf("site %q", w.Site)
	}
	return fmt.Sprintf("link %v,%v", w.Link[0], w.Link[1])
}

// Covering returns the id of a window that holds a verdict's whole claim at its watermark, or "". before is that of its last version.
func Covering(windows []Window, v *verdict.Verdict, before string) string {
	if !v.Open() {
		return before
	}
	claim, lapsed := claimOf(v)
	for i := range windows {
		w := &windows[i]
		if w.inForce(v) && (lapsed && w.ID == before || w.holds(windows, &claim)) {
			return w.ID
		}
	}
	return ""
}

// Widened returns before if that window has held a verdict ever since it had fewer links, or "". changes are versions, oldest first.
// A new solver weighs a name afresh, on little evidence, and so may widen it though the harm is the same.
func Widened(windows []Window, v *verdict.Verdict, before string, changes []verdict.Verdict) string {
	claim, _ := claimOf(v)
	if !slices.ContainsFunc(windows, func(w Window) bool { return w.ID == before && !w.earlier && w.inForce(v) && w.isInSegment(&claim) }) {
		return ""
	}
	for i := len(changes) - 1; i >= 0; i-- {
		switch old := &changes[i]; {
		case old.ID != v.ID:
		case old.Maintenance != before:
			return ""
		case len(old.Links) > 0 && len(old.Links) < len(claim.Links) && subset(old.Links, claim.Links):
			return before
		}
	}
	return ""
}

// claimOf allows for work that drains the place, so that its name lapses.
func claimOf(v *verdict.Verdict) (claim verdict.Verdict, lapsed bool) {
	lapsed = v.LastNamed != nil && !slices.ContainsFunc(v.Candidates, func(p verdict.Place) bool { return !within(p, v.LastNamed.Place) })
	if claim = *v; lapsed && v.KeepsPlace() {
		claim.Place = v.LastNamed.Place
	}
	return claim, lapsed
}

// Planned returns the times of the windows that hold an open verdict's name, or would when in force.
func Planned(windows []Window, v *verdict.Verdict) (times []verdict.Spell) {
	if !v.Open() || v.State != verdict.Named && !v.KeepsPlace() {
		return nil
	}
	claim, _ := claimOf(v)
	for i := range windows {
		if w := &windows[i]; w.Until > v.Began() && (w.ID == v.Maintenance || w.holds(windows, &claim)) {
			times = append(times, w.Times())
		}
	}
	return times
}

// Mirroring returns the id of a link's window that holds a verdict's counterpart, or "". A window has the addresses of one
// version of IP, but the work hurts both. other may be nil, and its Maintenance is that of its last version.
func Mirroring(windows []Window, v, other *verdict.Verdict) string {
	if other == nil || !v.Open() || v.State != verdict.Named || v.Scope != verdict.ScopeLink || !subset(v.ASNs, other.ASNs) {
		return ""
	}
	id := Covering(windows, other, other.Maintenance)
	if !slices.ContainsFunc(windows, func(w Window) bool {
		return w.ID == id && w.inForce(v) && len(w.Link) > 0 && len(v.Links) > 0 && w.Link[0].Is4() != v.Links[0].Far.Is4()
	}) {
		return ""
	}
	return id
}

func (w *Window) inForce(v *verdict.Verdict) bool {
	return w.From <= v.Watermark && v.Watermark < w.Until
}

// holds reports whether the fault is part of the work.
func (w *Window) holds(windows []Window, v *verdict.Verdict) bool {
	switch {
	case len(w.Link) > 0:
		return len(v.Routers) == 0 && (w.isAll(windows, v) || w.explainsSegment(v))
	case w.ASN == 0:
		return v.Site == w.Site && !v.BeyondSite()
	case w.Site != "" && v.SeenOnlyFrom() != w.Site:
		return false
	}
	return w.holdsInNetwork(v)
}

// explainsSegment reports whether a segment lists the window's link, and began to suffer during the work.
// A fault on one of its other links would be a coincidence, and pages once the segment narrows to it.
func (w *Window) explainsSegment(v *verdict.Verdict) bool {
	beganInside := w.From.Add(-startSlack) <= v.Began() && v.Began() < w.Until
	return w.Segments && beganInside && w.isInSegment(v)
}

// isInSegment reports whether a segment lists the window's link.
func (w *Window) isInSegment(v *verdict.Verdict) bool {
	return v.Scope == verdict.ScopeSegment && len(v.Routers) == 0 && slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return w.isListed(l, v) })
}

// holdsInNetwork reports whether the fault is in the window's AS, wherever in the claim it lies.
func (w *Window) holdsInNetwork(v *verdict.Verdict) bool {
	// An unseen network may lie past any uplink that the provider has numbered. A window at a site says that this one is its neighbour.
	doubts := slices.DeleteFunc(slices.Clone(v.Doubts), func(d verdict.Doubt) bool { return w.Site != "" && d.ASN == 0 })
	switch {
	case !slices.Contains(v.ASNs, w.ASN):
		return false
	case len(v.Links) == 0 || len(v.Routers) > 0:
		return len(v.ASNs) == 1 && len(doubts) == 0
	}
	// A link at a border is both networks', unless its router in this one may be another's.
	doubted := slices.ContainsFunc(doubts, func(d verdict.Doubt) bool { return d.ASN != w.ASN })
	return !slices.Contains(v.Bystanders, w.ASN) && (!doubted || len(v.ASNs) == 1 && len(doubts) == 1)
}

func within(p, outer verdict.Place) bool {
	return subset(p.Links, outer.Links) && subset(p.Routers, outer.Routers) && subset(p.Sites, outer.Sites) && subset(p.Prefixes, outer.Prefixes)
}

func subset[T comparable](some, all []T) bool {
	return !slices.ContainsFunc(some, func(x T) bool { return !slices.Contains(all, x) })
}
