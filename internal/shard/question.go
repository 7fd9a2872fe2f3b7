package shard

import (
	"net/netip"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/topo"
)

// Topic is what a question is about.
type Topic uint8

// The topics, each with the fields that it reads and those that it fills.
const (
	// AboutAddr asks whether Query.Addr is a router's or an agent's, and AboutAny whether Query selects any flow: Found.
	AboutAddr Topic = iota
	AboutAny
	// AboutFlows asks for those that Query selects: Novel, Rest, Total and Sites.
	AboutFlows
	// AboutAround asks for the branches between the ends of Flows: Novel and Series.
	AboutAround
	// AboutLinks asks for the counts of Links: Links. AboutMap asks for all: Links and Dests.
	AboutLinks
	AboutMap
	_ // Topics go between nodes by number.
	// AboutUplinks reads Owners and fills Uplinks, and AboutReplies fills Answered.
	AboutUplinks
	AboutReplies
	_
	_
	// AboutCrossing asks for the flows that meet Places, or if Back is set their links' other direction: Ends, Sites and Vicinity.
	// It leaves out those that are bound to an egress, and sets Found if there are any. With Prefixes, Ends has only the flows to those.
	// AboutBeside asks for those that a hash could send across Places, whose Vicinity it has: Ends and Sites.
	// AboutBehind asks where the flows end that go to Dests, or into Prefixes: Goals. All three read Since.
	AboutCrossing
	AboutBeside
	AboutBehind
	// AboutAgents fills Agents, without the flows to Places.
	AboutAgents
	// AboutDetours asks how Sites can reach Dests and Lasts, and which ways lead across Places: WaysOut, Detours, Vicinity and Mapped.
	AboutDetours
	// AboutEgresses fills Astray.
	AboutEgresses
	// AboutParts asks what the flows across Links have lost lately, and after Since: Parts.
	AboutParts
	// AboutExposures asks how Subjects fare, and which of Places they run into. It reads Owners and Blind: Exposures.
	AboutExposures
	// AboutAnswering asks which of Prefixes have ever answered: Answering.
	AboutAnswering
	// AboutCrossed asks for the flows that met Places from Since to Until, or with no Until have left them: Ends, Sites and Vicinity.
	// AboutWasBeside is AboutBeside for that time. Both read Lulls.
	AboutCrossed
	AboutWasBeside
	// AboutWays asks how Query.Site fares by each egress. It reads Places and IDs: Ways.
	AboutWays
)

// Question is one step of a look-up. Every shard that it concerns is asked it.
type Question struct {
	Topic  Topic
	Query  api.Query
	Flows  []verdict.FlowEvidence
	Links  []verdict.Link
	Places []verdict.Place
	// IDs has the verdict of each place.
	IDs []string
	// IntoSilence asks instead for the flows that go into silence where the places do. AboutDetours adds their ways to Vicinity.
	IntoSilence bool
	Subjects    []api.Subject
	// Blind names, in order, the agents that vouch for nothing.
	Blind []string
	// Owners has the networks of the addresses that the operator's list gives to another.
	Owners map[netip.Addr]uint32

	Back bool
	// Bare leaves out the Vicinity, which takes a walk over the map.
	Bare bool
	// OnlyHosts leaves out agents, and the hosts that no trace has shown for long.
	OnlyHosts bool
	Vicinity  *Vicinity
	Lasts     []Node
	// Since is when a fault began, and Until when it ended.
	Since, Until clock.Time
	// Lulls lie between its spells.
	Lulls []verdict.Spell

	Prefixes []netip.Prefix
	Sites    []string
	Dests    []topo.IP
}

// Concerns reports whether a shard can have anything to say. Those that cannot need not be asked.
func (q *Question) Concerns(shard int) bool {
	return q.Topic != AboutWays || Of(q.Query.Site) == shard
}

// Finding is one shard's part of the answer, as of its last cut.
type Finding struct {
	Found bool
	// Novel flows each show a branch that no earlier one does. Rest has enough of the others for the page.
	Novel, Rest []api.MapFlow
	Total       int
	Sites       []string
	Series      []api.TimeSlice
	// Links have no owners and no Watch. Their RoundTripLoss is in probes a second, so that shards add up.
	Links []api.MapLink
	// Dests has a hash of each destination, whose lowest bit is set if it has answered.
	Dests     []uint64
	Exposures []Exposed
	Answering []netip.Prefix
	Uplinks   []api.Uplink
	Answered  []netip.Addr
	Ends      []Ends
	Vicinity  *Vicinity
	// Joined and Left are when a route last moved onto the links that AboutCrossing asks about, and off them.
	Joined, Left clock.Time
	Agents       []api.AgentLoss

	Goals   []Goal
	Parts   map[uint64]Part
	WaysOut []WayOut
	Detours []Detour
	Astray  []api.StrayEgress
	Ways    *api.SiteWays
	// Mapped has those far ends of the places' links that are routers or agents.
	Mapped []netip.Addr
}

// Answer reads the shard, and changes nothing that it will report.
func (s *Shard) Answer(q *Question) *Finding {
	s.tally.Grow()
	f := new(Finding)
	switch q.Topic {
	case AboutAddr:
		f.Found = s.knowsHop(q.Query.Addr)
	case AboutAny:
		f.Found = len(s.gather(s.selected(q.Query), 1)) > 0
	case AboutFlows:
		s.flows(f, q.Query)
	case AboutAround:
		s.around(f, q.Flows)
	case AboutLinks:
		f.Links = s.linksAmong(q.Links)
	case AboutMap:
		s.survey(f)
	case AboutExposures:
		f.Exposures = s.exposures(q)
	case AboutAnswering:
		f.Answering = s.answering(q.Prefixes)
	case AboutCrossing:
		s.crossing(f, q)
	case AboutCrossed:
		s.crossed(f, q)
	case AboutWasBeside:
		s.wasBeside(f, q)
	case AboutBeside:
		s.beside(f, q)
	case AboutBehind:
		f.Goals = s.goalsOf(q)
	case AboutParts:
		f.Parts = s.parts(q)
	case AboutDetours:
		s.detours(f, q)
	case AboutEgresses:
		f.Astray = s.astray()
	case AboutWays:
		f.Ways = s.siteWays(q)
	case AboutAgents:
		f.Agents = s.agentLoss(q.Places)
	case AboutUplinks:
		f.Uplinks = s.uplinks(q.Owners)
	case AboutReplies:
		f.Answered = s.answered()
	}
	return f
}

// knowsHop reports whether an address is a router's or an agent's.
func (s *Shard) knowsHop(addr netip.Addr) bool {
	return s.topo.FindAddr(addr) != 0 || len(s.topo.AgentsAt(topo.IPOf(addr))) > 0
}
