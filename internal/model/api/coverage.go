package api

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/gaissmai/bart"

	"hopscope/internal/model/plan"
)

const (
	// SlowSeconds is the time to see a 3% loss beyond which a link is a blind spot.
	SlowSeconds   = 60
	maxBlindSpots = 50
)

// Coverage says how well the links that traces have shown are watched.
type Coverage struct {
	Stamp
	Links int `json:"links"`
	// Bands count the links by the mean time in which steady probes show a 3% loss.
	Bands []Band `json:"bands"`
	// Slow and Unwatched count the links beyond the last band.
	Slow      int `json:"slow"`
	Unwatched int `json:"unwatched"`
	// Hidden counts the links that span silent routers, where only a segment can be named.
	Hidden         int          `json:"hidden"`
	LimitedRouters int          `json:"limited_routers"`
	LimitedTargets int          `json:"limited_targets"`
	Targets        TargetCounts `json:"targets"`
	// Unanswered lists the heaviest of the UnansweredCount listed prefixes with no answering host of their own.
	Unanswered      []Unanswered `json:"unanswered"`
	UnansweredCount int          `json:"unanswered_count"`
	// BlindSpots lists the slow and unwatched links with the most traffic.
	BlindSpots []MapLink `json:"blind_spots"`
	// AllBlindSpots is for pages, which go through them all.
	AllBlindSpots []MapLink `json:"-"`
}

// Band counts the links whose time is within Seconds, and beyond the band before.
type Band struct {
	Seconds float64 `json:"seconds"`
	Links   int     `json:"links"`
}

// Coverage sums up the survey.
func (s *Survey) Coverage() Coverage {
	c := Coverage{Bands: []Band{{Seconds: 5}, {Seconds: 15}, {Seconds: SlowSeconds}}, Targets: s.Targets}
	var blind []MapLink
	for _, l := range distinct(s.Links) {
		c.Links++
		if l.HiddenHops > 0 {
			c.Hidden++
		}
		band := slices.IndexFunc(c.Bands, func(b Band) bool { return l.SecondsToSee <= b.Seconds })
		switch {
		case !l.Watched:
			l.SecondsToSee = 0
			c.Unwatched++
			blind = append(blind, l)
		case band < 0:
			c.Slow++
			blind = append(blind, l)
		default:
			c.Bands[band].Links++
		}
	}
	slices.SortStableFunc(blind, func(a, b MapLink) int {
		return cmp.Or(cmp.Compare(b.Traffic, a.Traffic), cmp.Compare(b.Flows, a.Flows))
	})
	c.BlindSpots, _ = PageOf(blind, Query{Limit: maxBlindSpots})
	c.AllBlindSpots = blind
	for _, limit := range s.Limits {
		if limit.Router {
			c.LimitedRouters++
		} else {
			c.LimitedTargets++
		}
	}
	return c
}

// distinct adds together the links that are one, since a router has many
// addresses, and leaves out those that only an earlier reading of the traces showed. One that routes have left is not watched.
func distinct(links []MapLink) []MapLink {
	var merged []MapLink
	at := map[uint32]int{}
	for _, l := range links {
		if l.Flows == 0 && l.Left == 0 {
			continue
		}
		i, seen := at[l.Key]
		if !seen {
			at[l.Key], merged = len(merged), append(merged, l)
			continue
		}
		m := &merged[i]
		// It is listed under an address by which a look-up finds it as well watched.
		if l.Watched && (!m.Watched || l.SecondsToSee < m.SecondsToSee) {
			m.Link, m.Watch, m.Watched = l.Link, l.Watch, true
		}
		if rate := m.ProbesPerS + l.ProbesPerS; rate > 0 {
			m.RoundTripLoss = (m.RoundTripLoss*m.ProbesPerS + l.RoundTripLoss*l.ProbesPerS) / rate
			m.ProbesPerS = rate
		}
		m.Flows, m.Sent, m.Lost = m.Flows+l.Flows, m.Sent+l.Sent, m.Lost+l.Lost
	}
	return merged
}

// Replies is what tells which listed prefixes answer.
type Replies struct {
	Listed   []plan.Target
	Answered []netip.Addr
}

// Unanswered is a listed prefix whose own loss cannot be measured.
type Unanswered struct {
	Prefix       netip.Prefix `json:"prefix"`
	TrafficShare float64      `json:"traffic_share"`
	// Shared is set if a host answers in a narrower listed prefix within it. Its search may have settled there, which no flow tells.
	Shared bool `json:"answers_in_narrower,omitempty"`
}

// Unanswered returns the listed prefixes for which no address of their own is known to answer. The heaviest come first.
func (r *Replies) Unanswered() []Unanswered {
	var listed bart.Table[int]
	byTarget, total := map[netip.Addr][]int{}, 0.0
	for i, t := range r.Listed {
		listed.Insert(t.Prefix, i)
		total += t.Weight
		byTarget[t.First()] = append(byTarget[t.First()], i)
	}
	answers, shared := make([]bool, len(r.Listed)), make([]bool, len(r.Listed))
	for _, addr := range r.Answered {
		if i, ok := listed.Lookup(addr); ok {
			answers[i] = true
			for _, other := range byTarget[r.Listed[i].First()] {
				answers[other] = answers[other] || r.Listed[i].Tries(addr) && r.Listed[other].Tries(addr)
			}
		}
		// A wider search whose likely hosts are silent tries its last host, which may lie in a narrower prefix.
		for _, i := range listed.Supernets(netip.PrefixFrom(addr, addr.BitLen())) {
			t := r.Listed[i]
			shared[i] = !t.Addr.IsValid()
			answers[i] = answers[i] || !t.Addr.IsValid() && plan.Candidate(t.Prefix.Masked(), plan.HostsPerRound(t.Prefix)-1) == addr
		}
		for _, i := range byTarget[addr] {
			answers[i] = true
		}
	}
	silent := []Unanswered{}
	for i, t := range r.Listed {
		if !answers[i] {
			silent = append(silent, Unanswered{t.Prefix, t.Weight / cmp.Or(total, 1), shared[i]})
		}
	}
	slices.SortStableFunc(silent, func(a, b Unanswered) int { return cmp.Compare(b.TrafficShare, a.TrafficShare) })
	return silent
}
