package api

import (
	"net/netip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// PathEgresses answers with SiteWays.
const PathEgresses = "/v1/egresses"

// Windows is how many stretches of time a Way is counted over.
const Windows = 3

// WindowEnds gives the age in seconds of each window's oldest second. The first holds the newest results.
var WindowEnds = [Windows]int{4, 8, 30}

// SiteWays says how each prefix fares from one site, by each of its egresses.
type SiteWays struct {
	Site string     `json:"site"`
	AsOf clock.Time `json:"as_of"`
	// AgeS is how long ago that was, so that the reader needs no clock in step with the cluster's.
	AgeS     float64  `json:"age_s"`
	Egresses []string `json:"egresses"`
	// Astray lists those that are not believed. They have no Way.
	Astray []string `json:"astray,omitempty"`
	// Faults has every open verdict, whether or not this site meets it.
	Faults []Fault `json:"faults"`
	// Prefixes has those that some egress probes, and the probed ones inside them, heaviest first.
	Prefixes []PrefixWays `json:"prefixes"`
}

// Fault is what steering needs of an open verdict.
type Fault struct {
	ID           string  `json:"id"`
	Named        bool    `json:"named"`
	Loss         float64 `json:"loss,omitempty"`
	AddedDelayMs float64 `json:"added_delay_ms,omitempty"`
	// Only is set if one kind of packet suffers alone. An egress's probes may then all pass.
	Only evidence.Kind `json:"only,omitempty"`
}

// PrefixWays is one prefix, as seen from one site.
type PrefixWays struct {
	Prefix netip.Prefix `json:"prefix"`
	// Share is its part of the site's traffic.
	Share float64 `json:"share"`
	// Inside counts the site's other listed prefixes that a route to this one would carry, and InsideShare is their part.
	Inside      int     `json:"inside,omitempty"`
	InsideShare float64 `json:"inside_share,omitempty"`
	// LastRouter is equal for prefixes behind one router, and unset if that is silent.
	LastRouter netip.Addr `json:"last_router,omitzero"`
	// Traffic has the agents' own probes, which go as traffic does. InUse is the egress that their newest trace took, if it shows one.
	Traffic Way            `json:"traffic"`
	InUse   string         `json:"in_use"`
	By      map[string]Way `json:"by"`
	// MovedFrom is the egress that traffic took before, while its earlier traces are kept. It was first seen on InUse at MovedAt.
	MovedFrom string     `json:"moved_from,omitempty"`
	MovedAt   clock.Time `json:"moved_at,omitzero"`
}

// Way is the round trips to one prefix by one way out.
type Way struct {
	// A busy flow is scaled down, so counts may have fractions.
	Sent  [Windows]float32 `json:"sent"`
	Lost  [Windows]float32 `json:"lost"`
	RTTMs float32          `json:"rtt_ms,omitempty"`
	// Crosses has the ids of the faults that a flow meets.
	Crosses []string `json:"crosses,omitempty"`
	// NoRoute is set if the egress's probes fall through to another's way.
	NoRoute bool `json:"no_route,omitempty"`
}
