package state

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

type agentRecord struct {
	Site   string
	Newest clock.Time
	Totals Totals
	Offset time.Duration
	// Version is that of its program. A Retired agent is not listed.
	Version string
	Retired bool
	// Issued means that its last batch came with an issued credential.
	Issued bool
	// Incarnations are kept for ever: a spool may come back after any time. Runs counts their spans.
	Incarnations map[uint64]*incarnation
	Runs         int
	Digests      digests
	// SaysCurrent means that it marks the batches of its running incarnation.
	SaysCurrent bool
	// SaysBacklog means that it marks its backlog: it has done so, or it states a version, which promises that.
	SaysBacklog bool
	// Impaired is why its last batch, which came at ImpairedAt, said that it cannot measure.
	Impaired   evidence.Impairment
	ImpairedAt clock.Time
	// These are when its allowances are whole again.
	FlowsWhole, LinksWhole clock.Time
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s *State) applyBatch(body []byte) Outcome {
	in := readEntry(body)
	r, digest := in.receipt()
	encoded := in.Rest()
	if in.Err() != nil {
		return Outcome{Err: in.Err()}
	}
	if repeat, err := s.Repeat(r, encoded); repeat {
		return Outcome{Err: err}
	}
	if err := s.Check(&r); err != nil {
		return Outcome{Err: err}
	}
	agent, inc := s.add(&r, digest, encoded)
	s.charge(agent, &r)
	agent.noteImpairment(&r)
	agent.noteRunning(&r)

	// The spool of an earlier start was measured on a clock that may since have been set.
	agent.SaysCurrent = agent.SaysCurrent || r.Current
	agent.SaysBacklog = agent.SaysBacklog || !s.beforeVersion5() && (r.Backlog || agent.Version != "")
	if r.Sent != 0 && !r.Backlog && (r.Current || !agent.SaysCurrent || r.NotBefore != 0) {
		last, stood := inc.Counted[len(inc.Counted)-1].Last, inc.Offset.StoodAt
		inc.Offset.observe(&r, last, s.Version)
		if !agent.SaysBacklog && !s.beforeVersion5() {
			inc.Offset.distrust(&r, r.ID.Seq == last, inc.Offset.StoodAt > stood)
		}
		if inc.Offset.Known || s.beforeVersion5() {
			agent.Offset = inc.Offset.Applied
		}
	}
	offset, dated := inc.Offset.date(&r)
	out := Outcome{Took: true, Undated: !dated, Work: Work{Batch: encoded, Offset: offset, From: r.ID, Site: r.Site}}
	if !dated && !s.beforeVersion5() {
		out.Work.Presumed = inc.Offset.presume(&r, agent.Offset)
	}
	if inc.Unmapped {
		out.Restate, inc.Unmapped = s.Upgraded, !r.Introduces
	}
	// Evidence that cannot be weighed makes nothing fresh, but does show a site to wait for.
	newest := min(r.Newest.Add(offset), r.Received)
	if r.Results > 0 && out.Work.Presumed.Unproved {
		s.noteEvidence(min(r.Newest.Add(out.Work.Presumed.Offset), r.Received), 0)
	} else if r.Results > 0 && dated {
		s.noteEvidence(newest, agent.Newest)
	}
	if weighed := dated && !inc.Unmapped; !weighed && r.Results > 0 {
		s.noteAgent(agent, &r, 0, false)
		s.awaitSite(agent.Site, newest, &r)
		return out
	}
	s.noteAgent(agent, &r, newest, r.Results > 0)
	if r.Targets && !r.Backlog {
		s.noteTargets(newest)
	}
	return out
}

// add counts a new batch.
func (s *State) add(r *Receipt, digest uint64, encoded []byte) (*agentRecord, *incarnation) {
	agent := s.Agents[r.ID.Agent]
	if agent == nil {
		agent = &agentRecord{Incarnations: map[uint64]*incarnation{}}
		s.Agents[r.ID.Agent] = agent
	}
	inc := agent.Incarnations[r.ID.Incarnation]
	if inc == nil {
		inc = new(incarnation)
		agent.Incarnations[r.ID.Incarnation] = inc
	}
	agent.Runs -= len(inc.Counted)
	inc.Counted.add(r.ID.Seq)
	agent.Runs += len(inc.Counted)
	agent.Digests.add(digest)
	agent.Totals.add(r.Results)
	s.count(r.Results, encoded)
	return agent, inc
}

func (s *State) noteAgent(agent *agentRecord, r *Receipt, newest clock.Time, dated bool) {
	news := false
	if old := agent.Site; r.Site != "" && r.Site != old && (!r.Backlog || old == "") {
		agent.Site, news = r.Site, true
		s.leaveSite(old)
	}
	if dated && r.Backlog {
		s.awaitSite(agent.Site, newest, r)
	} else if dated {
		agent.Newest, news = newest, true
	}
	if news && agent.Site != "" && agent.Newest != 0 {
		s.noteSite(agent.Site, agent.Newest, true)
	}
}

// awaitSite lists a site as behind, unless its agents have made it active already.
// Salvaged evidence does not show that a retired site is back.
func (s *State) awaitSite(site string, newest clock.Time, r *Receipt) {
	if r.Salvaged && s.Overwrites[SiteSubject(site)].Number != 0 {
		return
	}
	if known := s.Sites[site]; site != "" && (known == nil || !known.Live && !s.beforeVersion3()) {
		s.noteSite(site, min(newest, r.Received.Add(-StaleAfter)), true)
	}
}

// leaveSite takes back what an agent did for a site that it has left, so that it speaks
// for one at a time. A site that its last agent has left, as when it is renamed, is forgotten.
func (s *State) leaveSite(name string) {
	site := s.Sites[name]
	if site == nil {
		return
	}
	newest, manned := clock.Time(0), false
	for _, agent := range s.Agents {
		if agent.Site == name {
			newest, manned = max(newest, agent.Newest), true
		}
	}
	if !manned {
		delete(s.Sites, name)
	} else if !s.upgrading() {
		site.Newest = min(site.Newest, cmp.Or(newest, s.LastCut.Add(-unknownAge)))
	}
}

func (s *State) count(results uint64, encoded []byte) {
	s.Totals.add(results)
	s.Fingerprint = crc32.Update(s.Fingerprint, castagnoli, encoded)
}

func (t *Totals) add(results uint64) {
	t.Batches++
	t.Results += results
}

// Counted reports whether a batch with this identity is saved.
func (s *State) Counted(id evidence.BatchID) bool {
	agent := s.Agents[id.Agent]
	return agent != nil && agent.Incarnations[id.Incarnation] != nil &&
		agent.Incarnations[id.Incarnation].Counted.has(id.Seq)
}

// Repeat reports whether a batch with this identity is saved, and gives an error unless
// it is known to have had these bytes. To call a clone's batch a duplicate would drop it.
func (s *State) Repeat(r Receipt, encoded []byte) (bool, error) {
	if !s.Counted(r.ID) {
		return false, nil
	}
	if known := s.Agents[r.ID.Agent].Digests; known.has(digestOfBatch(encoded)) || known.hasVersion1(r.ID, encoded) {
		return true, nil
	}
	return true, api.Errorf(api.Conflict, "a batch %d is already counted for this start of agent %q, and is not known to be this one: "+
		"the agent was cloned or restored, or has sent over %d batches since", r.ID.Seq, r.ID.Agent, digestWindow)
}

// AgentCount is how many agents and egresses are listed.
func (s *State) AgentCount() (n int) {
	for _, a := range s.Agents {
		if !a.Retired {
			n++
		}
	}
	return n
}

// AgentList describes every agent that has reported and is not retired, by name.
func (s *State) AgentList() []api.Agent {
	list := make([]api.Agent, 0, len(s.Agents))
	for name, a := range s.Agents {
		if a.Retired {
			continue
		}
		list = append(list, api.Agent{
			Name: name, Site: a.Site, Version: a.Version, Newest: a.Newest, Batches: a.Totals.Batches, Results: a.Totals.Results,
			ClockOffsetMs: float64((-a.Offset).Milliseconds()), Blind: a.impairment(s.LastCut).String(),
		})
	}
	slices.SortFunc(list, func(a, b api.Agent) int { return cmp.Compare(a.Name, b.Name) })
	return list
}
