// Package verdict defines the answer that on-call staff read.
package verdict

import (
	"net/netip"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// State says whether to page anyone.
type State string

// The states.
const (
	Named        State = "named"
	Undetermined State = "undetermined"
	Cleared      State = "cleared"
)

const (
	// UnprobedFor is how long a verdict pages while its sites report and nothing shows how its place is. It is then Unconfirmed.
	UnprobedFor = 10 * time.Minute
	// UnseenFor is how long it stays listed in all, unless its place is seen again or an operator closes it.
	UnseenFor = 24 * time.Hour
)

// Symptom is what traffic suffers.
type Symptom string

// The symptoms.
const (
	Loss  Symptom = "loss"
	Delay Symptom = "delay"
)

// Scope is the kind of place that a verdict names.
type Scope string

// The scopes.
const (
	ScopeLink        Scope = "link"
	ScopeSegment     Scope = "segment"
	ScopeRouter      Scope = "router"
	ScopeReturnPath  Scope = "return_path"
	ScopeDestination Scope = "destination"
)

// Link is one direction between two routers that answer, across HiddenHops that do not.
type Link struct {
	Near       netip.Addr `json:"near"`
	Far        netip.Addr `json:"far"`
	HiddenHops int        `json:"hidden_hops"`
}

// Place is where a fault lies, or might.
type Place struct {
	Scope    Scope          `json:"scope,omitempty"`
	Links    []Link         `json:"links,omitempty"`
	Routers  []netip.Addr   `json:"routers,omitempty"`
	Sites    []string       `json:"sites,omitempty"`
	Prefixes []netip.Prefix `json:"prefixes,omitempty"`
}

// Impact is how much a fault hurts, which decides whether it pages.
type Impact struct {
	// TrafficShare is the share of all traffic that crosses the place, or that suffers.
	TrafficShare float64 `json:"traffic_share"`
	Sites        int     `json:"sites"`
	Prefixes     int     `json:"prefixes"`
	// Sample is set by a cluster while Sites and Prefixes count only what probes have shown, so that there may be far more.
	Sample bool `json:"sample,omitempty"`
}

// Owner is a network that runs a named router.
type Owner struct {
	ASN  uint32 `json:"asn"`
	Name string `json:"name,omitempty"`
}

// Doubt says that the router which answers from an address may be another network's than the one given.
// Its ASN is 0 if that would be a neighbour which no trace shows.
type Doubt struct {
	Router netip.Addr `json:"router"`
	Owner
}

// LastNamed is the place that a verdict last named, and the last time at which it did.
type LastNamed struct {
	Place
	ASNs []uint32   `json:"asns,omitempty"`
	At   clock.Time `json:"at"`
}

// Closing is the end of a verdict whose repair was not seen. By and Note are set if an operator closed it.
type Closing struct {
	At   clock.Time `json:"at"`
	By   string     `json:"by,omitempty"`
	Note string     `json:"note,omitempty"`
}

// Verdict is one fault, under one ID for its whole life.
type Verdict struct {
	ID      string  `json:"id"`
	State   State   `json:"state"`
	Symptom Symptom `json:"symptom"`
	// Place is empty while the verdict is undetermined.
	Place
	ASNs     []uint32 `json:"asns,omitempty"`
	Networks []string `json:"networks,omitempty"`
	// Bystanders are those of ASNs that some of its links do not touch. They may have no part in the fault.
	Bystanders []uint32 `json:"possible_bystanders,omitempty"`
	// Owners pairs ASNs with their names, as Networks leaves out those that have none. The agents' own network comes last.
	Owners       []Owner `json:"owners,omitempty"`
	Doubts       []Doubt `json:"other_possible_owners,omitempty"`
	Loss         float64 `json:"loss,omitempty"`
	AddedDelayMs float64 `json:"added_delay_ms,omitempty"`
	// Only is set if flows of other kinds were shown to be spared, or to suffer far less.
	Only evidence.Kind `json:"only,omitempty"`
	// Reason words ReasonCode, for people. Explain sets both.
	Reason     string     `json:"reason,omitempty"`
	ReasonCode ReasonCode `json:"reason_code,omitempty"`
	// LastNamed is set while a verdict that has had a name is undetermined.
	LastNamed *LastNamed `json:"last_named,omitempty"`
	// Unconfirmed is set once nothing has shown the place for UnprobedFor. The verdict stays open, but should not page.
	Unconfirmed bool `json:"unconfirmed,omitempty"`
	// Closed is set in the last version of a verdict that ends with no proof of repair. It is undetermined, and ReasonCode says how it ended.
	Closed *Closing `json:"closed,omitempty"`
	// Counterpart is the id of a verdict that seems to be the same fault, as the other version of IP meets it.
	Counterpart string `json:"counterpart,omitempty"`
	// MergedInto is the id of the verdict that took it in, if that is how.
	MergedInto string     `json:"merged_into,omitempty"`
	Candidates []Place    `json:"candidates,omitempty"`
	Impact     *Impact    `json:"impact,omitempty"`
	Since      clock.Time `json:"since"`
	// SinceUnknown is set if Since is only an estimate, as when the fault's flows were not seen well just before it.
	SinceUnknown bool `json:"since_unknown,omitempty"`
	// Measured is when the loss or delay was last measured.
	Measured clock.Time `json:"measured,omitzero"`
	// Ended is when a cleared verdict's fault stopped. If nobody watched then, it is 0 and EndUnseen is set.
	Ended     clock.Time `json:"ended,omitzero"`
	EndUnseen bool       `json:"end_unseen,omitempty"`
	Watermark clock.Time `json:"watermark"`
	// A cluster adds these, by Follow. Severity never falls, and Shown is the verdict's first watermark.
	Severity Severity   `json:"severity,omitempty"`
	Shown    clock.Time `json:"shown,omitzero"`
	// Site is set if one site alone sees the harm, and its place is not in transit.
	Site string `json:"site,omitempty"`
	// Maintenance is the id of a window of planned work that holds its whole claim. It then does not page.
	Maintenance string `json:"maintenance,omitempty"`
	// Planned has the times of all windows that hold its name, past or to come. Only the history's versions have it.
	Planned []Spell `json:"planned,omitempty"`
	// Retracted has those of earlier versions that were a mistake.
	Retracted []Spell `json:"retracted,omitempty"`
	// Recurrences counts the times that it came back after clearing. Spells then has the first spell, and the latest.
	Recurrences int     `json:"recurrences,omitempty"`
	Spells      []Spell `json:"spells,omitempty"`
	// Held keeps the series while a new claim waits for its evidence.
	Held []Sample `json:"-"`
	// Record holds the witnesses. Like Evidence it is left out of lists, and it is not kept once the verdict has left the answer.
	Record *Record `json:"record,omitempty"`
	// Evidence is left out of lists, and served with a single verdict.
	Evidence *Evidence `json:"evidence,omitempty"`
}

// Answer is everything known at one watermark.
type Answer struct {
	Watermark clock.Time `json:"watermark"`
	// EvidenceThrough is when half of the active sites last measured. Unlike the watermark, it stands still when evidence stops.
	EvidenceThrough clock.Time `json:"evidence_through,omitzero"`
	ResultsCounted  uint64     `json:"results_counted"`
	SitesBehind     []string   `json:"sites_behind"`
	Verdicts        []Verdict  `json:"verdicts"`
}

// Mates returns the addresses that the other end of a link would have: in a /31 or /127, and in a /30 or /126.
func Mates(addr netip.Addr) []netip.Addr {
	switch addr.As16()[15] % 4 {
	case 0:
		return []netip.Addr{addr.Next()}
	case 1:
		return []netip.Addr{addr.Prev(), addr.Next()}
	case 2:
		return []netip.Addr{addr.Next(), addr.Prev()}
	}
	return []netip.Addr{addr.Prev()}
}

// Whereabouts returns the places that show whose traffic a verdict concerns: the one
// named or those suspected, and, where that is no link or router, the ends seen to suffer.
func (v *Verdict) Whereabouts() []Place {
	places := append([]Place{v.Place}, v.Candidates...)
	if e := v.Evidence; e != nil && len(v.Links)+len(v.Routers) == 0 && len(e.Prefixes) > 0 {
		places = append(places, Place{Sites: e.Sites, Prefixes: e.Prefixes})
	}
	return places
}
