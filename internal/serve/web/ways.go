package web

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/serve/server"
)

// waysOut sums up a site's egresses, over the prefixes that they probe.
type waysOut struct {
	Egresses []wayOut
	Moved    []movedTraffic
}

type wayOut struct {
	Name   string
	Astray bool
	// Carries counts the prefixes whose traffic takes it, and Reaches those that it probes and has a route to.
	Carries, Reaches int
	Share            float64
	Sent, Lost       float64
}

func (w wayOut) Loss() float64 { return w.Lost / w.Sent }

// movedTraffic is all that traces show to have gone from one egress to another.
type movedTraffic struct {
	From, To string
	Prefixes []netip.Prefix
	Share    float64
	Last     clock.Time
}

// waysOutOf returns nil for what is no site with egresses. The page also does without it if the read fails.
func waysOutOf(v *server.View, site string) *waysOut {
	if site == "" {
		return nil
	}
	ways, err := v.Ways(site)
	if err != nil || len(ways.Egresses) == 0 {
		return nil
	}
	out := new(waysOut)
	for _, name := range ways.Egresses {
		out.Egresses = append(out.Egresses, sumWayOut(&ways, name))
	}
	for _, row := range ways.Prefixes {
		if row.MovedFrom == "" {
			continue
		}
		at := slices.IndexFunc(out.Moved, func(m movedTraffic) bool { return m.From == row.MovedFrom && m.To == row.InUse })
		if at < 0 {
			at = len(out.Moved)
			out.Moved = append(out.Moved, movedTraffic{From: row.MovedFrom, To: row.InUse})
		}
		m := &out.Moved[at]
		m.Prefixes = append(m.Prefixes, row.Prefix)
		m.Share += row.Share
		m.Last = max(m.Last, row.MovedAt)
	}
	return out
}

func sumWayOut(ways *api.SiteWays, name string) wayOut {
	sum := wayOut{Name: name, Astray: slices.Contains(ways.Astray, name)}
	for _, row := range ways.Prefixes {
		if row.InUse == name {
			sum.Carries++
			sum.Share += row.Share
		}
		way, probed := row.By[name]
		if probed && !way.NoRoute {
			sum.Reaches++
		}
		for i := range api.Windows {
			sum.Sent += float64(way.Sent[i])
			sum.Lost += float64(way.Lost[i])
		}
	}
	return sum
}
