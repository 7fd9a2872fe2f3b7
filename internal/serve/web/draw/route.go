package draw

import (
	"fmt"
	"slices"
	"strings"

	"hopscope/internal/serve/report"
)

// routeContext is how many hops a route shows on each side of those marked.
const routeContext = 1

// Stop is one line of a route.
type Stop struct {
	Label, Note string
	// Marked stops are named by the verdict, and the way Into one is if it follows another.
	Marked, Into bool
}

// Route lists the first flow through a marked place from top to bottom, with the hops far from that left
// out. It stands in for the graph on a narrow screen, and is nil if no flow has such a place.
func (p *Picture) Route() []Stop {
	for _, f := range p.Flows {
		stops := []Stop{{Label: f.Site, Note: "site"}}
		for _, addr := range f.Path {
			stops = append(stops, Stop{Label: report.Hop(addr), Note: report.Network(p.Hops[addr].ASN, p.Hops[addr].Network)})
			if !addr.IsValid() {
				stops[len(stops)-1].Note = "silent"
			} else if note := &stops[len(stops)-1].Note; p.Hops[addr].RepliesPerS > 0 {
				*note = strings.TrimPrefix(*note+"; limits its replies", "; ")
			}
		}
		stops = append(stops, Stop{Label: f.Dst.Addr().String(), Note: "destination"})
		for _, place := range p.Places {
			for i, named := range report.NamedHops(place, f, p.router) {
				s := &stops[i+1]
				s.Marked, s.Into = s.Marked || named, s.Into || named && stops[i].Marked && len(place.Routers) == 0
			}
			if marksEnd(place, f) {
				stops[len(stops)-1].Marked, stops[0].Marked = true, slices.Contains(place.Sites, f.Site)
			}
		}
		if slices.ContainsFunc(stops, isMarked) {
			return shortened(stops)
		}
	}
	return nil
}

func isMarked(s Stop) bool { return s.Marked }

func shortened(stops []Stop) (short []Stop) {
	skipped := 0
	for i, s := range stops {
		if i > 0 && i < len(stops)-1 && !slices.ContainsFunc(stops[max(i-routeContext, 0):i+routeContext+1], isMarked) {
			skipped++
			continue
		}
		if skipped == 1 {
			short = append(short, stops[i-1])
		} else if skipped > 1 {
			short = append(short, Stop{Note: fmt.Sprint(skipped, " hops")})
		}
		short, skipped = append(short, s), 0
	}
	return short
}
