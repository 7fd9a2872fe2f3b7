package verdict

import (
	"encoding/json"
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
)

// Evidence is the case for a verdict, over the probes sent from From to To.
type Evidence struct {
	From clock.Time `json:"from"`
	To   clock.Time `json:"to"`
	// Crossing sums the flows through the place, and Avoiding the flows that
	// share sites or neighbouring links with them but go round it.
	Crossing Counts `json:"crossing"`
	Avoiding Counts `json:"avoiding"`
	// Low and High bound the loss, or the added delay in ms.
	Low  float64 `json:"low"`
	High float64 `json:"high"`
	// Flows is a sample of both kinds.
	Flows  []FlowEvidence `json:"flows,omitempty"`
	Rivals []Rival        `json:"rivals,omitempty"`
	// Series follows the crossing flows over time.
	Series []Sample `json:"series,omitempty"`
	// Sites and Prefixes are those affected; Prefixes may be cut short of PrefixCount.
	Sites       []string       `json:"sites,omitempty"`
	Prefixes    []netip.Prefix `json:"prefixes,omitempty"`
	PrefixCount int            `json:"prefix_count"`
	// Site is set if the place is on one site's way out and in, so that the other Sites suffer only towards that one.
	Site string `json:"site,omitempty"`
	// BetweenSites is set if only flows between agents are traced across the place. It leads to other sites, so their replies may cross it.
	BetweenSites bool `json:"between_sites,omitempty"`
	// Echoed is set if replies suffer with it between ends whose own flows do not cross it. Sites and Prefixes have those that were seen.
	Echoed bool `json:"echoed,omitempty"`
	// IntoSilence is set if only some flows across hidden hops suffer. The fault may then lie on the link into one of several silent routers, and hurt its other ways out.
	IntoSilence bool `json:"into_silence,omitempty"`
}

// HurtsReplies reports whether the verdict is open, and may hurt flows of the sites that no trace leads across it.
func (v *Verdict) HurtsReplies(sites []string) bool {
	e := v.Evidence
	return v.Open() && e != nil && (e.BetweenSites || e.Echoed) && (e.Site == "" || slices.Contains(sites, e.Site))
}

// Counts sums end-to-end probes. Bad ones were lost, or slow in a delay verdict.
type Counts struct {
	Flows int    `json:"flows"`
	Sent  uint64 `json:"sent"`
	Bad   uint64 `json:"bad"`
}

// FlowEvidence is one flow's path and counts.
type FlowEvidence struct {
	Agent string         `json:"agent"`
	Site  string         `json:"site"`
	Proto string         `json:"proto"`
	Src   netip.AddrPort `json:"src"`
	Dst   netip.AddrPort `json:"dst"`
	// Label is the IPv6 flow label, by which routers may pick its branch.
	Label   uint32 `json:"flow_label,omitempty"`
	Crosses bool   `json:"crosses"`
	// Path has a zero address for each silent hop.
	Path      Hops       `json:"path"`
	PathSince clock.Time `json:"path_since"`
	Sent      uint64     `json:"sent"`
	Bad       uint64     `json:"bad"`
}

// Hops are the routers of a path.
type Hops []netip.Addr

// MarshalJSON gives a list even if there are none. A checkpoint does not tell nil from empty.
func (h Hops) MarshalJSON() ([]byte, error) { return json.Marshal(append([]netip.Addr{}, h...)) }

// Rival is an explanation that was weighed against the verdict.
type Rival struct {
	Place
	What string `json:"what"`
	// Margin is the log-likelihood, in nats, by which it lost.
	Margin float64 `json:"margin"`
	Why    string  `json:"why"`
	// Direction is set on the rival that is a way back, if the verdict holds in one direction.
	Direction *Direction `json:"direction,omitempty"`
}

// Direction shows that probes suffer on their way out. A fault on a way back would fall alike on both flows of a pair.
type Direction struct {
	From clock.Time `json:"from"`
	To   clock.Time `json:"to"`
	// Crossing and Beside sum pairs of flows between the same ends, and Pairs lists some, with the crossing flow first.
	Crossing Counts            `json:"crossing"`
	Beside   Counts            `json:"beside"`
	Pairs    [][2]FlowEvidence `json:"pairs,omitempty"`
	// OneWay sums the crossing flows between agents. Its bad probes never arrived.
	OneWay Counts `json:"one_way"`
	// Of the crossing flows' lost probes, TCP listeners showed that LostOut never arrived, and that LostBack did.
	LostOut  uint64 `json:"lost_out,omitzero"`
	LostBack uint64 `json:"lost_back,omitzero"`
	// Borrowed lists some crossing flows, each with the same tuple as another site or egress sent it. Both have one way back.
	Borrowed [][2]FlowEvidence `json:"borrowed,omitempty"`
}

// Sample is the probes of one stretch of time.
type Sample struct {
	Time         clock.Time `json:"time"`
	Sent         uint64     `json:"sent"`
	Lost         uint64     `json:"lost"`
	AddedDelayMs float64    `json:"added_delay_ms"`
	// Seconds is set for a sample that sums up several.
	Seconds int `json:"seconds,omitempty"`
}

// Concerned returns the verdict's whereabouts, and the sites and prefixes that it affects.
func (v *Verdict) Concerned() []Place {
	if v.Evidence == nil {
		return v.Whereabouts()
	}
	return append(v.Whereabouts(), Place{Sites: v.Evidence.Sites, Prefixes: v.Evidence.Prefixes})
}
