package report

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"hopscope/internal/model/api"
)

// Paths lists each distinct path from each site once, with the probes of its flows.
func Paths(q api.Query, p *api.Paths) string {
	var s sheet
	s.line("Watermark %s. %d of %s flows.", Time(p.Watermark), len(p.Flows), Total(p))
	if len(p.SitesBehind) > 0 {
		s.line("Nothing recent from: %s.", List(p.SitesBehind))
	}
	if shared := SharedGateway(q, p); shared != "" {
		s.line("%s Pick one with --from.", shared)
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
		s.line("\n%s to %s, since %s. Flows: %d, such as %s", first.Site, first.Prefix, Time(first.PathSince), flows, MapFlow(first))
		s.hops(first, p.Hops)
		s.line("  Lost end to end in the last two minutes: %s", Share(lost, sent))
	}
	return s.aligned()
}

// MapFlow gives a flow with the kind of its packets, unless they are small and unmarked.
func MapFlow(f api.MapFlow) string {
	text := Flow(f.FlowEvidence)
	if f.Size != 0 {
		text += fmt.Sprintf(", %d bytes", f.Size)
	}
	if f.DSCP != 0 {
		text += fmt.Sprint(", DSCP ", f.DSCP)
	}
	return text
}

// Health words how all the flows that matched fare.
func Health(p *api.Paths) string {
	loss := "Lost in the last two minutes: " + Share(p.Lost, p.Sent) + "."
	var open, untraced []string
	for i := range p.Incidents {
		if v := &p.Incidents[i]; v.Open() && slices.Contains(p.Untraced, v.ID) {
			untraced = append(untraced, v.ID)
		} else if v.Open() {
			open = append(open, v.ID)
		}
	}
	switch p.Health {
	case api.Healthy:
		return "Healthy. " + loss
	case api.Faulty:
		if open == nil {
			return Plural(len(untraced), "open incident lies", "open incidents lie") + " on another branch of these paths, on their way back, or on an earlier route. " + loss
		}
		return Plural(len(open)+len(untraced), "open incident lies", "open incidents lie") + " on these paths. " + loss
	case api.Unconfirmed:
		return "Not confirmed: nothing shows that " + List(slices.Concat(open, untraced)) + " has been repaired. " + loss
	case api.AtRisk:
		if len(p.RepliesMayCross) == 0 {
			return "No open incident is known to lie on these paths, but they may meet " + List(p.MayCross) + " where no trace shows. " + loss
		}
		return "No open incident lies on the way out, but replies may cross " + List(slices.Concat(p.RepliesMayCross, p.MayCross)) + ". " + loss
	case api.Lossy:
		if len(p.Incidents) > 0 {
			return Plural(len(p.Incidents), "incident has", "incidents have") + " just ended on these paths, and none is open. " + loss
		}
		return "No open incident lies on the way out, but probes are lost: replies may cross one, or the hosts may limit them. " + loss
	case api.Partial:
		return "Partly unknown: no fault is seen, but there is no fresh evidence " + unseen(p) + ". " + loss
	case api.Unknown:
	}
	if p.Sent == 0 {
		return "Not measured: nothing here has answered, or been probed in the last two minutes."
	}
	if heard := min(cmp.Or(p.SilentSince, p.EvidenceThrough), p.EvidenceThrough); p.SilentSince != 0 || p.Watermark.Sub(heard) > api.SilentAfter/2 {
		return "Unknown: there has been no evidence since " + Time(heard) + ". " + loss
	}
	return "Unknown: there is no fresh evidence. " + loss
}

func unseen(p *api.Paths) string {
	var parts []string
	if len(p.SitesUnseen) > 0 {
		parts = append(parts, "from "+List(p.SitesUnseen))
	}
	if p.PrefixesUnseen > 0 {
		parts = append(parts, "for "+Plural(p.PrefixesUnseen, "listed prefix", "listed prefixes"))
	}
	if p.LinksUnseen > 0 {
		parts = append(parts, "for "+Plural(p.LinksUnseen, "link", "links"))
	}
	return strings.Join(parts, ", or ")
}

// LinksHealth words how all the links that matched fare.
func LinksHealth(page *api.LinkPage) string {
	switch page.Health {
	case api.Healthy:
		return "No open incident lies on these links, and all that carry flows are watched."
	case api.Partial:
		return "Partly unknown: no open incident lies on these links, but " + Plural(page.Unwatched, "is", "are") + " not watched."
	case api.Faulty:
		return "An open incident lies here."
	case api.Unconfirmed:
		return "Not confirmed: nothing shows that a fault here has been repaired."
	case api.AtRisk:
		return "No open incident is known to lie on these links, but " + List(page.MayCross) + " may, where no trace shows."
	case api.Lossy:
		return "No open incident lies on these links, but probes that cross them are lost somewhere on their round trip."
	case api.Unknown:
	}
	return "Unknown: nothing fresh watches these links."
}

// Reversed says that a link is shown in the other direction than was typed, or returns "".
func Reversed(typed, shown api.Query) string {
	if !shown.Reverses(typed) {
		return ""
	}
	return fmt.Sprintf("No trace goes from %s to %s, so this is the other direction.\n", typed.Near, typed.Far)
}

// SharedGateway warns that a private address is several sites' first hop, or returns "".
func SharedGateway(q api.Query, p *api.Paths) string {
	addr := cmp.Or(q.Addr, q.Near)
	if !addr.IsPrivate() || len(p.Sites) < 2 || !slices.ContainsFunc(p.Flows, func(f api.MapFlow) bool { return len(f.Path) > 0 && f.Path[0] == addr }) {
		return ""
	}
	return fmt.Sprintf("%s is a private address, and may be another gateway at each of %s. This is about all of them.", addr, List(p.Sites))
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
	if p.Truncated {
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

// Links is a table of links, under the incidents on them.
func Links(q api.Query, page *api.LinkPage) string {
	var s sheet
	s.line("Watermark %s. %d of %d links in %s.", Time(page.Watermark), len(page.Links), page.Total, Asked(q))
	s.line("%s", LinksHealth(page))
	for i := range page.Incidents {
		s.line("  %s", Verdict(&page.Incidents[i]))
	}
	s.line("\nLINK\tFLOWS\tTRAFFIC\tLOST ANYWHERE ON THE ROUND TRIP")
	for _, l := range page.Links {
		loss := "unknown"
		if l.ProbesPerS > 0 {
			loss = fmt.Sprintf("%.2f%%", 100*l.RoundTripLoss)
		} else if !l.Watched {
			loss = "not watched"
		}
		s.line("%s\t%d\t%s\t%s", Link(l.Link), l.Flows, Traffic(l.Traffic), loss)
	}
	return s.aligned()
}
