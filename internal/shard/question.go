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
	// AboutExposure asks which of Places the flows of Query run into: Exposure and Fresh.
	AboutExposure
	// AboutUplinks reads Owners and fills Uplinks, and AboutReplies fills Answered.
	AboutUplinks
	AboutReplies
	// AboutProbed asks when a probe last crossed from Query.Near to Query.Far: Probed, and Found if just that link is known.
	AboutProbed
	// AboutEachProbed asks that of each of Links: Each.
	AboutEachProbed
	// AboutCrossing asks for the flows that meet Places, or if Back is set their links' other direction: Ends, Sites and Branches.
	// AboutBeside asks for those that pass both ends of one of Branches: Ends and Sites. AboutBehind asks for those that end at Lasts: Ends.
	// All three read Since.
	AboutCrossing
	AboutBeside
	AboutBehind
	// AboutAgents fills Agents.
	AboutAgents
)

// Question is one step of a look-up. Every shard is asked it.
type Question struct {
	Topic  Topic
	Query  api.Query
	Flows  []verdict.FlowEvidence
	Links  []verdict.Link
	Places []verdict.Place
	// Live leaves out imported flows when it asks of probes.
	Live bool
	// Owners has the networks of the addresses that the operator's list gives to another.
	Owners map[netip.Addr]uint32

	Back     bool
	Branches []Branch
	Lasts    []topo.IP
	// Since is when a fault began.
	Since clock.Time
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
	Dests    []uint64
	Exposure api.Exposure
	Uplinks  []api.Uplink
	Answered []netip.Addr
	Probed   clock.Time
	Each     []Crossing
	// Fresh has the destinations of the flows that Exposure.Heard is about, some more than once.
	Fresh    []topo.IP
	Ends     []Ends
	Branches []Branch
	Agents   []api.AgentLoss
}

// Crossing is when a probe last crossed a link. It is Exact if just that link is known.
type Crossing struct {
	At    clock.Time
	Exact bool
}

// Answer reads the shard, and changes nothing that it will report.
func (s *Shard) Answer(q *Question) *Finding {
	s.tally.Grow()
	f := new(Finding)
	switch q.Topic {
	case AboutAddr:
		f.Found = s.topo.FindAddr(q.Query.Addr) != 0 || len(s.topo.AgentsAt(topo.IPOf(q.Query.Addr))) > 0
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
	case AboutExposure:
		s.exposure(f, q.Query, q.Places)
	case AboutCrossing:
		s.crossing(f, q.Places, q.Back, q.Since)
	case AboutBeside:
		s.beside(f, q.Branches, q.Since)
	case AboutBehind:
		s.endingAt(f, q.Lasts, q.Since)
	case AboutAgents:
		f.Agents = s.agentLoss()
	case AboutUplinks:
		f.Uplinks = s.uplinks(q.Owners)
	case AboutReplies:
		f.Answered = s.answered()
	case AboutProbed:
		f.Probed, f.Found = s.lastProbed(q.Query.Near, q.Query.Far, q.Live)
	case AboutEachProbed:
		f.Each = make([]Crossing, len(q.Links))
		for i, l := range q.Links {
			f.Each[i].At, f.Each[i].Exact = s.lastProbed(l.Near, l.Far, q.Live)
		}
	}
	return f
}
