package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Holder is an enrolled agent's credential. It keeps its ID through every renewal, so no renewal outruns a revocation.
type Holder struct {
	Name, Site, ID string
	// Cluster names the secret under which it enrolled. Replacing that ends it.
	Cluster string
	// Token is the id of the one that it enrolled with.
	Token         string
	Key, Previous auth.Digest
	// Keys counts those that it has had, and so orders two histories of it.
	Keys              uint64
	Enrolled, Renewed clock.Time
	// Was is an id that it had in a history which is lost. Revoking that revokes this.
	Was string `json:",omitempty"`
	// Replaced are the last revoked ids that held the name before it, oldest first.
	Replaced []forerunner `json:",omitempty"`
}

// forerunner is a revoked id, and that of whoever revoked it.
type forerunner struct{ ID, By string }

// rememberedHolders keeps a voucher small. Beyond it, the operator has to revoke the backup's holder again.
const rememberedHolders = 16

// Principal is who the holder's key speaks for.
func (h *Holder) Principal() auth.Principal {
	expires := time.Unix(h.Renewed.Add(auth.KeyLife).Std().Unix(), 0).UTC()
	return auth.Principal{Role: auth.Agent, Name: h.Name, Site: h.Site, ID: h.ID, Expires: expires}
}

// Enrolment is an api.Enrolment as a node has checked it.
type Enrolment struct {
	Name, Site, Cluster string
	Key, Old            auth.Digest
	// Was is the id that the agent says it has had.
	Was string
	// Vouched is the record in the agent's voucher, if a node that is still trusted signed that.
	Vouched *Holder `json:",omitempty"`
	// Token is the id of a sound token for this site. Without one, NoToken says why.
	Token, NoToken string
	Terms          auth.Terms
	// Given is the voters' time.
	Given clock.Time
}

// Enrolling returns what an enrolment would leave in force, or why it is refused.
func (s *State) Enrolling(e *Enrolment) (Holder, error) {
	h := s.Holders[e.Name]
	if s.hasForgotten(e) {
		h = *e.Vouched
	}
	own := e.shows(&h)
	// A revoked agent still has its token, and must not come back by it.
	if own && s.barred(&h) || s.Revoked[e.Was] || s.Revoked[e.Key.ID()] {
		return Holder{}, api.Errorf(api.Denied, "the credential of agent %q is revoked", e.Name)
	}
	if !own || !s.inForce(&h, e.Cluster, e.Given) || h.Site != e.Site {
		if err := s.checkToken(e, &h, own); err != nil {
			return Holder{}, err
		}
		h.Site, h.Token = e.Site, e.Token
	}
	if !own {
		if err := s.checkName(e); err != nil {
			return Holder{}, err
		}
		h = Holder{Name: e.Name, Site: e.Site, ID: e.Key.ID(), Cluster: e.Cluster, Token: e.Token, Enrolled: e.Given}
		s.noteForerunners(&h, e.Was)
	}
	if h.Key != e.Key {
		h.Key, h.Previous, h.Keys = e.Key, h.Key, h.Keys+1
	}
	h.Renewed = e.Given
	return h, nil
}

// shows reports whether the agent has a holder's key.
func (e *Enrolment) shows(h *Holder) bool {
	return h.Cluster == e.Cluster && (h.Key == e.Key || h.Key == e.Old)
}

// enrol also brings back the revocations that a voucher shows.
func (s *State) enrol(e *Enrolment) error {
	h, err := s.Enrolling(e)
	if err != nil {
		return err
	}
	for _, id := range s.replacedBy(&h) {
		s.Revoked[id] = true
	}
	s.Holders[h.Name] = h
	return nil
}

// revoke refuses an id from now on, and with it an agent that has enrolled again since it had that id.
func (s *State) revoke(id string, by revoker) {
	if s.Revoked[id] {
		return
	}
	ids := []string{id}
	for _, h := range s.Holders {
		if h.Was == id && !s.Revoked[h.ID] {
			ids = append(ids, h.ID)
		}
	}
	for _, id := range ids {
		s.Revoked[id] = true
		if by.Given != 0 {
			s.Revokers[id] = by
		}
	}
}

// noteSender records whether an agent's last batch came with its enrolled key.
func (s *State) noteSender(agent, credential string) {
	if record := s.Agents[agent]; record != nil && !s.beforeVersion7() {
		host, _ := evidence.SplitVantage(agent)
		record.Issued = credential != s.Holders[host].ID
	}
}

func (s *State) barred(h *Holder) bool { return s.Revoked[h.ID] || s.Revoked[h.Was] }

func (s *State) inForce(h *Holder, cluster string, now clock.Time) bool {
	return h.Cluster == cluster && !s.Revoked[h.ID] && !h.Principal().ExpiredBy(now.Std())
}

// checkToken is for an agent whose own key, if it has one, is not enough.
func (s *State) checkToken(e *Enrolment, h *Holder, own bool) error {
	need := "has no credential of its own"
	switch {
	case own && h.Site != e.Site:
		need = "is enrolled at site " + h.Site
	case own:
		need = "has not renewed its credential in time"
	case e.Was != "":
		need = "has a key that the cluster does not know"
	}
	switch {
	case e.Token == "":
		return api.Errorf(api.Unauthorized, "agent %q %s, so it needs a token: %s", e.Name, need, e.NoToken)
	case s.Revoked[e.Token]:
		return api.Errorf(api.Unauthorized, "agent %q %s, and its token is revoked", e.Name, need)
	case h.Token != e.Token && s.enrolledWith(e.Token) >= e.Terms.Agents:
		return api.Errorf(api.Unauthorized, "the token has enrolled all of its %d agents; issue another", e.Terms.Agents)
	}
	return nil
}

func (s *State) enrolledWith(token string) (agents int) {
	for _, h := range s.Holders {
		if h.Token == token {
			agents++
		}
	}
	return agents
}

// checkName keeps a stolen token from the name of a working agent.
func (s *State) checkName(e *Enrolment) error {
	h, enrolled := s.Holders[e.Name]
	agent := s.Agents[e.Name]
	switch {
	case enrolled && s.inForce(&h, e.Cluster, e.Given):
		return api.Errorf(api.Conflict, "another agent is enrolled as %q; choose another name or, if this host takes its place, run: hopscope credential revoke %s", e.Name, h.ID)
	case agent == nil || agent.Retired || e.Terms.TakeOver:
		return nil
	case !enrolled || agent.Issued:
		return api.Errorf(api.Conflict, "agent %q has reported with an issued credential; choose another name, retire that agent, or use a token with --take-over", e.Name)
	case s.heardLately(agent):
		return api.Errorf(api.Throttled, "another agent %q has reported in the last %v", e.Name, api.SilentAfter)
	}
	return nil
}

// HolderOf returns the holder of a key.
func (s *State) HolderOf(cluster, name string, key auth.Digest) (_ Holder, known bool) {
	h := s.Holders[name]
	known = key == h.Key || key == h.Previous && s.LastCut.Sub(h.Renewed) < auth.KeyOverlap
	return h, known && h.Cluster == cluster
}

// HoldersIn lists the agents that have enrolled under a secret.
func (s *State) HoldersIn(cluster string) []Holder {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.Holders)), func(h Holder) bool { return h.Cluster != cluster })
}

// StrayHolders returns the enrolments and renewals that only another history has.
func (s *State) StrayHolders(stray *State) []Holder {
	holders := slices.SortedFunc(maps.Values(stray.Holders), func(a, b Holder) int { return cmp.Compare(a.Name, b.Name) })
	return slices.DeleteFunc(holders, func(h Holder) bool { return !s.lacks(&h) })
}

// lacks reports whether another history's credential should hold here. The name may have gone to another agent, or the token been revoked.
func (s *State) lacks(theirs *Holder) bool {
	own, enrolled := s.Holders[theirs.Name]
	if own.ID == theirs.ID {
		return theirs.Keys > own.Keys
	}
	return (!enrolled || s.Revoked[own.ID]) && !s.Revoked[theirs.Token] && !s.barred(theirs)
}

func (s *State) restoreHolders(holders []Holder) {
	for _, h := range holders {
		if s.lacks(&h) {
			s.Holders[h.Name] = h
		}
	}
}
