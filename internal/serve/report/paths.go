package report

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// Paths lists each distinct path from each site once, with the probes of its flows.
func Paths(p *api.Paths) string {
	var s sheet
	s.line("Watermark %s. %d of %s flows.", Time(p.Watermark), len(p.Flows), Total(p))
	if len(p.SitesBehind) > 0 {
		s.line("Nothing recent from: %s.", List(p.SitesBehind))
	}
	s.line("%s", Health(p))
	for i := range p.Incidents {
		s.line("  %s", Verdict(&p.Incidents[i]))
	}
	for rest := slices.Clone(p.Flows); len(rest) > 0; {
		first, flows := rest[0], 0
		var sent, lost uint64
		rest = slices.DeleteFunc(rest, func(f api.MapFlow) bool {
			same := f.Site == first.Site && f.Prefix == first.Prefix && slices.Equal(f.Path, first.Path)
			if same {
				flows, sent, lost = flows+1, sent+f.Sent, lost+f.Bad
			}
			return same
		})
		s.line("\n%s to %s, since %s. Flows: %d, such as %s", first.Site, first.Prefix, Time(first.PathSince), flows, Flow(first.FlowEvidence))
		s.hops(first, p.Hops)
		s.line("  Lost end to end in the last two minutes: %s", Share(lost, sent))
	}
	return s.aligned()
}

// healthyLoss is above the usual loss of a round trip, and below any that users notice.
const healthyLoss = 0.01

func openIncidents(p *api.Paths) (n int) {
	for i := range p.Incidents {
		if p.Incidents[i].State != verdict.Cleared {
			n++
		}
	}
	return n
}

// heard is how far the evidence on the paths goes.
func heard(p *api.Paths) clock.Time {
	if p.SilentSince != 0 {
		return min(p.SilentSince, p.EvidenceThrough)
	}
	return p.EvidenceThrough
}

// Healthy reports whether the flows have been measured, lose little, and run into no open incident either way. One lost probe in a few proves nothing.
func Healthy(p *api.Paths) bool {
	return !silentSince(heard(p), p.Watermark) && openIncidents(p)+len(p.RepliesMayCross) == 0 && p.Sent > p.Lost && float64(p.Lost) <= max(healthyLoss*float64(p.Sent), 1)
}

// Health sums up all the flows that matched.
func Health(p *api.Paths) string {
	loss := "Lost in the last two minutes: " + Share(p.Lost, p.Sent) + "."
	switch open := openIncidents(p); {
	case silentSince(heard(p), p.Watermark):
		return "Unknown: there has been no evidence since " + Time(heard(p)) + ". " + loss
	case open > 0:
		return Plural(open, "open incident lies", "open incidents lie") + " on these paths. " + loss
	case p.Sent == 0:
		return "Not measured: nothing here has answered, or been probed in the last two minutes."
	case Healthy(p):
		return "Healthy. " + loss
	case len(p.RepliesMayCross) > 0:
		return "No open incident lies on the way out, but replies may cross " + List(p.RepliesMayCross) + ". " + loss
	case len(p.Incidents) > 0:
		return Plural(len(p.Incidents), "incident has", "incidents have") + " just cleared on these paths, and none is open. " + loss
	}
	return "No open incident lies on the way out, but probes are lost: replies may cross one, or the hosts may limit them. " + loss
}

// Asked says what a query selects.
func Asked(q api.Query) string {
	switch {
	case q.ASN != 0:
		return Network(q.ASN, "")
	case q.Near.IsValid():
		return fmt.Sprintf("the link %s -> %s", q.Near, q.Far)
	case q.Far.IsValid():
		return fmt.Sprint("the link into ", q.Far)
	case q.Addr.IsValid():
		return fmt.Sprint("the address ", q.Addr)
	case q.Prefix.IsValid():
		return fmt.Sprint("the prefix ", q.Prefix)
	}
	return "the site " + q.Site
}

// Total counts the flows that matched.
func Total(p *api.Paths) string {
	if p.Total >= api.MaxLookupFlows {
		return fmt.Sprint("at least ", p.Total)
	}
	return fmt.Sprint(p.Total)
}

func (s *sheet) hops(f api.MapFlow, hops map[netip.Addr]api.Hop) {
	for i, addr := range f.Path {
		s.line("  %2d  %s\t%s", i+1, Hop(addr), HopNotes(addr, hops[addr]))
	}
	switch {
	case !f.Reached:
		s.line("      %s\tnot reached", f.Dst.Addr())
	case f.RTTMs == 0:
		s.line("  %2d  %s\treached, round trip not measured", len(f.Path)+1, f.Dst.Addr())
	default:
		s.line("  %2d  %s\t%.1f ms", len(f.Path)+1, f.Dst.Addr(), f.RTTMs)
	}
}

// HopNotes says whose a hop is, and why replies from it may be missing.
func HopNotes(addr netip.Addr, hop api.Hop) string {
	if !addr.IsValid() {
		return "silent, which is not loss"
	}
	var notes []string
	if hop.ASN != 0 {
		notes = append(notes, Network(hop.ASN, hop.Network))
	}
	if hop.Unsure || hop.OrASN != 0 {
		notes = append(notes, "or perhaps "+otherOwner(hop.OrASN, ""))
	}
	if hop.RepliesPerS > 0 {
		notes = append(notes, fmt.Sprintf("limits its replies (%.0f a second reached us), which is not loss", hop.RepliesPerS))
	}
	return strings.Join(notes, "; ")
}

// Links is a table of links, under the incidents that mention what was asked for.
func Links(q api.Query, page *api.LinkPage, verdicts []verdict.Verdict) string {
	var s sheet
	s.line("Watermark %s. %d of %d links in %s.", Time(page.Watermark), len(page.Links), page.Total, Asked(q))
	for i := range verdicts {
		if Touches(page, &verdicts[i], q) {
			s.line("  %s", Verdict(&verdicts[i]))
		}
	}
	s.line("\nLINK\tFLOWS\tTRAFFIC\tLOST ANYWHERE ON THE ROUND TRIP")
	for _, l := range page.Links {
		loss := "unknown"
		if l.ProbesPerS > 0 {
			loss = fmt.Sprintf("%.2f%%", 100*l.RoundTripLoss)
		}
		s.line("%s\t%d\t%s\t%s", Link(l.Link), l.Flows, Traffic(l.Traffic), loss)
	}
	return s.aligned()
}
