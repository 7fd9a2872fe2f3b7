package state

import (
	"slices"

	"hopscope/internal/model/auth"
)

// A restore takes the log back to before an agent's last renewal, or its enrolment. The agent has kept
// a node's signed copy of its Holder, which then counts as the log's entry would have.

// hasForgotten reports that a voucher is later than all that the log knows of its name, as after a restore.
func (s *State) hasForgotten(e *Enrolment) bool {
	vouched, own := e.Vouched, s.Holders[e.Name]
	switch {
	case vouched == nil || vouched.Name != e.Name || !e.shows(vouched):
		return false
	case vouched.ID == own.ID:
		return vouched.Keys > own.Keys
	case s.Revoked[auth.EnrolledBy(vouched.Token)]:
		return false
	case s.Revoked[vouched.Token] && s.Revokers[vouched.Token].Given <= vouched.Enrolled:
		return false // It enrolled in a history that had not heard of the revocation.
	case vouched.Principal().ExpiredBy(e.Given.Std()):
		return false
	}
	return !s.inForce(&own, e.Cluster, e.Given) || slices.Contains(s.replacedBy(vouched), own.ID)
}

// replacedBy leaves out what a revoked author revoked, who may have been a thief by then.
func (s *State) replacedBy(h *Holder) (ids []string) {
	for _, f := range h.Replaced {
		if !s.Revoked[f.By] {
			ids = append(ids, f.ID)
		}
	}
	return ids
}

// noteForerunners records in a new holder the ids whose revocations concern it.
func (s *State) noteForerunners(h *Holder, was string) {
	if s.beforeVersion7() {
		return
	}
	last := s.Holders[h.Name]
	h.Was, h.Replaced = was, slices.Clone(last.Replaced)
	if s.Revoked[last.ID] {
		h.Replaced = appendBounded(h.Replaced, forerunner{last.ID, s.Revokers[last.ID].By}, rememberedHolders)
	}
}
