package state

import (
	"maps"
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

// A log holds refused commands too, and a state that lacks earlier entries cannot tell which those are.
// So the log says which took effect, and what a retirement had heard of its site.

// A site with more starts of agents than this is retired without them, to keep the entry small.
const maxHeard = 10_000

type agentStart struct {
	agent       string
	incarnation uint64
}

// Confirmation is what to log once the command with this ticket has taken effect.
func (c Command) Confirmation(ticket Ticket) Change {
	return Change{Confirms: c.name(ticket), Subject: c.Subject}
}

// Confirmed names the command that an entry confirms, or returns 0.
func Confirmed(entry []byte) Ticket { return changeIn(entry).Confirms }

// Retirement is the change that retires a site.
func (s *State) Retirement(site string) Change {
	heard := s.lastBatches(site)
	return Change{RetireSite: site, Heard: heard[:min(len(heard), maxHeard)]}
}

// AgentRetirement is the change that retires an agent, with its egresses.
func (s *State) AgentRetirement(name string) Change {
	var heard []evidence.BatchID
	for vantage := range s.Agents {
		if agent, _ := evidence.SplitVantage(vantage); agent == name || vantage == name {
			heard = append(heard, s.lastBatchesOf(vantage)...)
		}
	}
	return Change{RetireAgent: name, Heard: heard[:min(len(heard), maxHeard)]}
}

func (s *State) lastBatches(site string) (ids []evidence.BatchID) {
	for name, agent := range s.Agents {
		if agent.Site == site {
			ids = append(ids, s.lastBatchesOf(name)...)
		}
	}
	return ids
}

func (s *State) lastBatchesOf(agent string) (ids []evidence.BatchID) {
	for start, inc := range s.Agents[agent].Incarnations {
		ids = append(ids, evidence.BatchID{Agent: agent, Incarnation: start, Seq: inc.Counted[len(inc.Counted)-1].Last})
	}
	return ids
}

// hasHeard reports whether this history had a batch, though its entry may be lost.
func (s *State) hasHeard(id evidence.BatchID) bool {
	last, known := s.heard[agentStart{id.Agent, id.Incarnation}]
	return known && id.Seq <= last || s.Counted(id)
}

// unwrap returns what an entry does, and the command that it is part of, if any.
func unwrap(entry []byte) (c Command, inner []byte, isCommand bool) {
	if len(entry) >= entryHeaderSize && kind(entry[1]) == kindCommand {
		if c, inner, err := readCommand(entry[entryHeaderSize:]); err == nil {
			return c, inner, true
		}
	}
	return Command{}, entry, false
}

// ApplyPastDamage is Apply for another history's log, of which earlier entries are lost. Such a state serves only for salvage.
// A command is taken not to have been refused for anything in those entries: see Doubts.
func (s *State) ApplyPastDamage(entry []byte) {
	if len(entry) < entryHeaderSize || kind(entry[1]) == kindAnswer { // An answer builds on the one before.
		return
	}
	c, inner, isCommand := unwrap(entry)
	// The lost commands count, or a late repeat would undo a later command.
	s.Commands = max(s.Commands, c.After)
	if isCommand && !s.Overtaken(c) && !s.Revoked[c.Author] {
		s.recall(changeIn(inner))
	}
	s.Apply(entry)
}

// recall puts back what a retirement found, since the entries that led to it may be lost.
func (s *State) recall(c Change) {
	if c.RetireSite != "" {
		s.Sites[c.RetireSite] = new(siteRecord)
	}
	if s.heard == nil {
		s.heard = map[agentStart]uint64{}
	}
	for _, id := range c.Heard {
		if s.heard[agentStart{id.Agent, id.Incarnation}] = id.Seq; c.RetireAgent == "" {
			continue
		}
		if s.Agents[id.Agent] == nil {
			s.Agents[id.Agent] = &agentRecord{Incarnations: map[uint64]*incarnation{}}
		}
		// It was listed, and silent.
		agent := s.Agents[id.Agent]
		agent.Retired, s.LastCut = false, max(s.LastCut, max(agent.Newest, agent.ImpairedAt).Add(api.SilentAfter+1))
	}
}

// Doubts holds what lies past damage in another history's log, and may be left to the operator.
type Doubts struct {
	// Lists are those that may have been refused, unless a confirmed one followed.
	Lists map[api.Setting]Setting
	// Sites are all that it may have retired.
	Sites map[string]bool
}

// NewDoubts returns none.
func NewDoubts() Doubts { return Doubts{map[api.Setting]Setting{}, map[string]bool{}} }

// Sift gives s an entry from past damage, unless that is a command which the log does not confirm.
func (d Doubts) Sift(s *State, entry []byte, confirmed func(Ticket) bool) {
	c, inner, isCommand := unwrap(entry)
	if site := changeIn(inner).RetireSite; site != "" {
		d.Sites[site] = true
	}
	switch {
	case !isCommand || c.Partial:
		s.ApplyPastDamage(entry)
	case s.Overtaken(c) || s.Revoked[c.Author]: // It changed nothing.
	case confirmed(c.name(ticketOf(inner))):
		s.ApplyPastDamage(entry)
		maps.DeleteFunc(d.Lists, func(name api.Setting, _ Setting) bool { return ListSubject(name) == c.Subject })
	case kind(inner[1]) == kindSettingPart, kind(inner[1]) == kindInheritedPart:
		if list := s.peekList(inner); list != nil {
			d.Lists[list.Name] = *list
		}
	}
}

// peekList returns the list that the last part of an upload would put in force, if that is another than the present one.
func (s *State) peekList(part []byte) *Setting {
	scratch := New()
	scratch.Settings = maps.Clone(s.Settings)
	for _, u := range s.LaterUploads {
		scratch.LaterUploads = append(scratch.LaterUploads, &upload{u.ID, u.Next, slices.Clip(u.Packed)})
	}
	return scratch.Apply(part).Work.Setting
}
