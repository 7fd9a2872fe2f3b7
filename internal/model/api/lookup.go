package api

import (
	"net/netip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// MaxLookupFlows bounds the flows that one look-up gathers, and so its Total.
const MaxLookupFlows = 10_000

// Stamp heads every answer.
type Stamp struct {
	// Watermark is the cluster's, and never goes backward. AsOf is the cut at
	// which the map was read, which may be a few seconds earlier.
	Watermark   clock.Time `json:"watermark"`
	AsOf        clock.Time `json:"as_of"`
	SitesBehind []string   `json:"sites_behind"`
	// EvidenceThrough is as in an answer.
	EvidenceThrough clock.Time `json:"evidence_through,omitzero"`
}

// Hop is what is known of an address that a router answers from.
type Hop struct {
	// Router is the same for addresses that are listed as one router, or seem to be.
	Router  netip.Addr `json:"router"`
	ASN     uint32     `json:"asn,omitempty"`
	Network string     `json:"network,omitempty"`
	// Unsure is set if the router may be another network's, and OrASN if one is in sight.
	Unsure bool   `json:"owner_unsure,omitempty"`
	OrASN  uint32 `json:"or_asn,omitempty"`
	// RepliesPerS is what the router was seen to answer, if it has a limit. That may be higher.
	RepliesPerS float64 `json:"replies_per_s,omitempty"`
}

// MapLink is a link with the end-to-end probes that cross it.
type MapLink struct {
	verdict.Link
	NearASN uint32 `json:"near_asn,omitempty"`
	FarASN  uint32 `json:"far_asn,omitempty"`
	Flows   int    `json:"flows"`
	// Sent and Lost count every probe since the link was first seen.
	Sent uint64 `json:"sent"`
	Lost uint64 `json:"lost"`
	// ProbesPerS and RoundTripLoss cover about the last half minute. That loss
	// may have happened anywhere on the probes' way, so it blames no link.
	ProbesPerS    float64 `json:"probes_per_s"`
	RoundTripLoss float64 `json:"round_trip_loss"`
	Watch
	// Watched is set if a probe has got through it within WatchedFor. Only then has it a SecondsToSee.
	Watched bool `json:"watched"`
	// Joined and Left are when a route last moved onto the link, and off it.
	Joined clock.Time `json:"route_joined,omitzero"`
	Left   clock.Time `json:"route_left,omitzero"`
	// Key is the same for links that differ only in the near router's address.
	Key uint32 `json:"-"`
}

// Watch says how closely a link is watched.
type Watch struct {
	// Rate is the steady end-to-end probes a second that are planned across it.
	Rate float64 `json:"planned_probes_per_s"`
	// Traffic is an estimate of its share of all traffic.
	Traffic float64 `json:"traffic_share"`
	// SecondsToSee is the mean time in which steady probes alone would show a 3%
	// loss. It is 0 for a link that is not watched.
	SecondsToSee float64 `json:"seconds_to_see_3_percent,omitempty"`
}

// ReplyLimit is an address that gives only so many replies a second.
type ReplyLimit struct {
	Addr netip.Addr `json:"addr"`
	// Router is false for a target.
	Router bool    `json:"router"`
	Rate   float64 `json:"replies_per_s"`
}

// MapFlow is one flow with its path. Sent and Bad count its probes, and the lost
// ones, of the last two minutes.
type MapFlow struct {
	verdict.FlowEvidence
	Prefix  netip.Prefix `json:"prefix"`
	Reached bool         `json:"reached"`
	Traced  clock.Time   `json:"traced"`
	RTTMs   float64      `json:"rtt_ms"`
	// Size is that of its IP packets, if they are padded.
	Size uint16 `json:"size,omitempty"`
	DSCP uint8  `json:"dscp,omitempty"`
}

// Paths is some flows, with the hops and links on their way. Flows that show a
// new branch come first.
type Paths struct {
	Stamp
	Page
	Flows []MapFlow          `json:"flows"`
	Hops  map[netip.Addr]Hop `json:"hops"`
	Links []MapLink          `json:"links"`
	// Truncated is set if more flows matched than Total counts. What follows is about all of them, whichever page this is.
	Truncated bool `json:"truncated,omitempty"`
	Standing
}

// Standing is how all the traffic of a look-up fares.
type Standing struct {
	Health Health `json:"health"`
	// Sites are those of the flows.
	Sites []string `json:"sites"`
	// Incidents lie on its way. Sent and Lost count two minutes of the flows' probes.
	Incidents []verdict.Verdict `json:"incidents"`
	Sent      uint64            `json:"sent"`
	Lost      uint64            `json:"lost"`
	// Untraced names those of Incidents that none of the flows crosses now: they lie on another ECMP branch, in the other direction, or on an earlier route.
	Untraced []string `json:"incidents_untraced,omitempty"`
	// RepliesMayCross names the open verdicts that lie on none of these ways out, but may on the ways back, which no trace shows.
	RepliesMayCross []string `json:"replies_may_cross,omitempty"`
	// MayCross names the other open verdicts that may lie on its way, since it is not known all that they hurt.
	MayCross []string `json:"may_cross,omitempty"`
	// SilentSince is set if the agents that probe it have all sent nothing for some seconds.
	SilentSince clock.Time `json:"silent_since,omitzero"`
	// SitesUnseen, PrefixesUnseen and LinksUnseen are its parts that have no fresh evidence.
	SitesUnseen    []string `json:"sites_unseen,omitempty"`
	PrefixesUnseen int      `json:"prefixes_unseen,omitempty"`
	LinksUnseen    int      `json:"unwatched,omitempty"`
}

// Surroundings is what the map adds to an open verdict's own evidence.
type Surroundings struct {
	Paths
	// Series sums the verdict's sampled flows that cross the fault, for both symptoms.
	Series []TimeSlice
}

// TimeSlice counts the probes sent from one time until the next slice's.
type TimeSlice struct {
	Time             clock.Time
	Sent, Lost, Slow uint64
}

// LinkPage is a page of links.
type LinkPage struct {
	Stamp
	Page
	Links []MapLink `json:"links"`
	// Incidents lie on any link that matched, in either direction. For an AS they are at its routers, or hurt its prefixes.
	Incidents []verdict.Verdict `json:"incidents,omitempty"`
	Health    Health            `json:"health"`
	// MayCross names the other open verdicts that may lie on them, where no trace shows.
	MayCross []string `json:"may_cross,omitempty"`
	// Unwatched counts the links that matched and carry flows, but have no fresh replies.
	Unwatched int `json:"unwatched"`
}

// LimitPage is a page of the routers and targets that limit their replies.
type LimitPage struct {
	Stamp
	Page
	Limits []ReplyLimit `json:"limits"`
}

// Survey is a copy of the whole map's links, to be searched outside the engine.
type Survey struct {
	Links   []MapLink
	Limits  []ReplyLimit
	Targets TargetCounts
}

// TargetCounts counts destinations.
type TargetCounts struct {
	// Listed prefixes are those of the cluster's target list.
	Listed int `json:"listed"`
	// Probed addresses have had a flow, and Answering ones have replied to it.
	Probed    int `json:"probed"`
	Answering int `json:"answering"`
}

// selects reports whether the query's addresses, prefix and AS number all fit the link.
func (q *Query) selects(l *MapLink) bool {
	return (q.ASN == 0 || l.NearASN == q.ASN || l.FarASN == q.ASN) &&
		(!q.Near.IsValid() || l.Near == q.Near) && (!q.Far.IsValid() || l.Far == q.Far) &&
		(!q.Addr.IsValid() || l.Near == q.Addr || l.Far == q.Addr) && (!q.Prefix.IsValid() || q.Prefix.Contains(l.Far))
}

// Find returns a page of the links that the query selects.
func (s *Survey) Find(q Query) ([]MapLink, Page) {
	var found []int
	for i := range s.Links {
		if q.selects(&s.Links[i]) {
			found = append(found, i)
		}
	}
	found, page := PageOf(found, q)
	links := make([]MapLink, len(found))
	for i, at := range found {
		links[i] = s.Links[at]
	}
	return links, page
}
