package state

import (
	"slices"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
)

// AgentSubject is the Subject of a command that retires an agent.
func AgentSubject(name string) string { return "agent " + name }

// retireAgent takes an agent and its egresses off the list until they report again.
// Their records stay, or a spool that came back would count twice.
func (s *State) retireAgent(name string) error {
	switch a := s.Agents[name]; {
	case a == nil || a.Retired:
		return api.Errorf(api.NotFound, "no agent is named %q; `hopscope status --agents` lists them", name)
	case s.heardLately(a):
		return api.Errorf(api.Conflict, "agent %q has reported in the last %v, and would be listed again; stop it first", name, api.SilentAfter)
	}
	for vantage, a := range s.Agents {
		if agent, _ := evidence.SplitVantage(vantage); agent == name || vantage == name {
			a.Retired = true
		}
	}
	return nil
}

func (s *State) heardLately(a *agentRecord) bool {
	return s.LastCut.Sub(max(a.Newest, a.ImpairedAt)) <= api.SilentAfter
}

// StrayAgentRetirements is StrayRetirements for agents.
func (s *State) StrayAgentRetirements(stray *State) map[string]Command {
	commands := map[string]Command{}
	for name, theirs := range stray.Agents {
		last, commanded := stray.Overwrites[AgentSubject(name)]
		if agent, _ := evidence.SplitVantage(name); !commanded {
			last = stray.Overwrites[AgentSubject(agent)] // An egress went with its agent.
		}
		if own := s.Agents[name]; !theirs.Retired || own == nil || own.Retired || s.heardLately(own) || s.Revoked[last.Author] {
			continue
		}
		if !slices.ContainsFunc(s.lastBatchesOf(name), func(id evidence.BatchID) bool { return !stray.hasHeard(id) }) {
			commands[name] = Command{Author: last.Author, Subject: AgentSubject(name), After: s.Commands}
		}
	}
	return commands
}

// noteRunning takes what a batch says of the agent as it runs now. A backlog speaks of the past.
func (a *agentRecord) noteRunning(r *Receipt) {
	if r.Backlog || r.Salvaged {
		return
	}
	if a.Retired = false; r.NewVersion {
		a.Version = r.Version
	}
}

// AgentVersion is the last that an agent has stated.
func (s *State) AgentVersion(name string) string {
	if a := s.Agents[name]; a != nil {
		return a.Version
	}
	return ""
}
