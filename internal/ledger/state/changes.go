package state

import (
	"encoding/json"
	"maps"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Change is a small, rare edit. Any of its fields may be set.
type Change struct {
	// Revoke is the id of a credential to refuse from now on.
	Revoke string `json:"revoke,omitempty"`
	// By and Given are its author and its cluster time, by which another history judges it.
	By    string     `json:"by,omitempty"`
	Given clock.Time `json:"given,omitempty"`
	// Uptime is that of the machine that took it, which dates it even if that history's time was wrong.
	Uptime Uptime `json:"uptime,omitzero"`
	// Enrol gives an agent a credential, or renews it.
	Enrol *Enrolment `json:"enrol,omitempty"`
	// Restore has credentials that another history confirmed.
	Restore []Holder `json:"restore,omitempty"`
	// MaxAges sets some lists' limits. 0 is none.
	MaxAges map[api.Setting]time.Duration `json:"max_ages,omitempty"`
	// RetireSite stops a site from counting as behind, until it reports again.
	RetireSite string `json:"retire_site,omitempty"`
	// Heard goes with a retirement, for salvage: the last batch of each start of the agents concerned.
	Heard []evidence.BatchID `json:"heard,omitempty"`
	// RetireAgent takes a silent agent off the list, until it reports again.
	RetireAgent string `json:"retire_agent,omitempty"`
	// Close ends an open verdict with no proof of repair.
	Close *Closure `json:"close,omitempty"`
	// Confirms names a command that has taken effect, for salvage. It comes with its Subject, and Given.
	Confirms Ticket `json:"confirms,omitempty"`
	Subject  string `json:"subject,omitempty"`
	// ClockOffsets, unless nil, replaces the voters' logged clock offsets.
	ClockOffsets map[string]time.Duration `json:"clock_offsets,omitzero"`
}

// Closure is an operator's word that a verdict is over.
type Closure struct {
	ID   string `json:"id"`
	By   string `json:"by"`
	Note string `json:"note"`
}

// VerdictSubject is the Subject of a command that closes a verdict.
func VerdictSubject(id string) string { return "verdict " + id }

// revoker is who first revoked a credential, and when.
type revoker struct {
	By     string
	Given  clock.Time
	Uptime Uptime
}

// ChangeEntry makes a change.
func ChangeEntry(ticket Ticket, c Change) ([]byte, error) { return jsonEntry(kindChange, ticket, c) }

// changeIn returns the change in an entry, which is empty for any other kind.
func changeIn(entry []byte) (c Change) {
	if len(entry) < entryHeaderSize || kind(entry[1]) != kindChange || json.Unmarshal(entry[entryHeaderSize:], &c) != nil {
		return Change{}
	}
	return c
}

func (s *State) applyChange(body []byte) Outcome {
	var c Change
	if err := json.Unmarshal(body, &c); err != nil {
		return Outcome{Err: err}
	}
	if c.RetireSite != "" && s.Sites[c.RetireSite] == nil {
		return Outcome{Err: api.Errorf(api.NotFound, "no active site is named %q", c.RetireSite)}
	}
	if v := c.Close; v != nil && !s.closeByHand(v.ID, v.By, v.Note) {
		return Outcome{Err: api.Errorf(api.NotFound, "there is no open verdict %q", v.ID)}
	}
	if c.RetireAgent != "" {
		if err := s.retireAgent(c.RetireAgent); err != nil {
			return Outcome{Err: err}
		}
	}
	if c.Enrol != nil {
		if err := s.enrol(c.Enrol); err != nil {
			return Outcome{Err: err}
		}
	}
	s.restoreHolders(c.Restore)
	maps.Copy(s.MaxAges, c.MaxAges)
	delete(s.Sites, c.RetireSite)
	if c.Revoke != "" {
		s.revoke(c.Revoke, revoker{c.By, c.Given, c.Uptime})
	}
	s.dateCommand(&c)
	if c.ClockOffsets != nil {
		s.ClockOffsets = c.ClockOffsets
	}
	return Outcome{Took: true}
}

// IsRevoked reports whether a credential's id is revoked.
func (s *State) IsRevoked(id string) bool { return s.Revoked[id] }

// Revocations lists the revoked ids in order.
func (s *State) Revocations() []string {
	return append([]string{}, slices.Sorted(maps.Keys(s.Revoked))...)
}

// LoggedOffsets returns each voter's clock less the cluster's, once that has been measured.
func (s *State) LoggedOffsets() map[string]time.Duration { return s.ClockOffsets }
