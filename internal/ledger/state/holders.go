package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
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
}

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
	// Token is the id of a sound token for this site. Without one, NoToken says why.
	Token, NoToken string
	Terms          auth.Terms
	// Given is the voters' time.
	Given clock.Time
}

// Enrolling returns what an enrolment would leave in force, or why it is refused.
func (s *State) Enrolling(e *Enrolment) (Holder, error) {
	h := s.Holders[e.Name]
	own := h.Cluster == e.Cluster && (h.Key == e.Key || h.Key == e.Old)
	// A revoked agent still has its token, and must not come back by it.
	if own && s.Revoked[h.ID] || s.Revoked[e.Was] || s.Revoked[e.Key.ID()] {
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
	}
	if h.Key != e.Key {
		h.Key, h.Previous, h.Keys = e.Key, h.Key, h.Keys+1
	}
	h.Renewed = e.Given
	return h, nil
}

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
	case !enrolled:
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
	return (!enrolled || s.Revoked[own.ID]) && !s.Revoked[theirs.Token] && !s.Revoked[theirs.ID]
}

func (s *State) restoreHolders(holders []Holder) {
	for _, h := range holders {
		if s.lacks(&h) {
			s.Holders[h.Name] = h
		}
	}
}
