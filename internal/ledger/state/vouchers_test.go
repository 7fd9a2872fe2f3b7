package state

import (
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func after(t *testing.T, changes ...[]Change) *State {
	t.Helper()
	s := New()
	for _, some := range changes {
		for _, c := range some {
			if code := change(s, c); code != "" {
				t.Fatalf("an earlier step gets %s", code)
			}
		}
	}
	return s
}

// Each case has the changes in a backup, those that a restore then loses, and those after it.
// The agent that held ams-1 at the loss comes with its voucher and no token.
func TestWhoComesBackAfterARestore(t *testing.T) {
	type changes = []Change
	first, revoked := enrolment(99, 1), Change{Revoke: keyOf(1).ID(), By: "ops", Given: at(1)}
	renewals, replaced := changes{enrolment(1, 2), enrolment(2, 3)}, changes{revoked, enrolment(99, 7)}
	for name, c := range map[string]struct {
		backup, lost, since changes
		want                api.Code
	}{
		"one that renewed":                      {changes{first}, renewals, nil, ""},
		"one that enrolled":                     {nil, changes{first}, nil, ""},
		"one that moved":                        {changes{first}, changes{enrolment(1, 2, func(e *Enrolment) { e.Site = "fra" })}, nil, ""},
		"one whose token was revoked later":     {nil, changes{first}, changes{{Revoke: "t", Given: at(1)}}, ""},
		"one that replaced the backup's":        {changes{first}, replaced, nil, ""},
		"one that replaced two in turn":         {changes{first}, append(replaced, Change{Revoke: keyOf(7).ID()}, enrolment(99, 8)), nil, ""},
		"one whose old key a thief has renewed": {changes{first}, renewals, changes{enrolment(1, 66)}, ""},

		"one that is revoked again":               {changes{first}, renewals, changes{revoked}, api.Denied},
		"a newcomer that is revoked again":        {nil, changes{first}, changes{revoked}, api.Denied},
		"one whose token's agents are revoked":    {nil, changes{first}, changes{{Revoke: auth.EnrolledBy("t")}}, api.Unauthorized},
		"one whose token was revoked before":      {nil, changes{first}, changes{{Revoke: "t", Given: at(-1)}}, api.Unauthorized},
		"one whose name has gone to another":      {nil, changes{first}, changes{enrolment(99, 7)}, api.Unauthorized},
		"one that a revoked admin made room for":  {changes{first}, replaced, changes{{Revoke: "ops"}}, api.Unauthorized},
		"a copy whose original has renewed since": {changes{first}, renewals, append(renewals, enrolment(3, 4)), api.Unauthorized},
	} {
		vouched := after(t, c.backup, c.lost).Holders["ams-1"]
		s := after(t, c.backup, c.since)
		before := s.Holders["ams-1"]
		comes := func(old auth.Digest) api.Code {
			return change(s, enrolment(0, 50, noToken, func(e *Enrolment) { e.Old, e.Site, e.Vouched = old, vouched.Site, &vouched }))
		}
		if got := comes(keyOf(77)); got == "" {
			t.Errorf("%s: a voucher is taken without its key", name)
		}
		got := comes(vouched.Key)
		holder, back := s.HolderOf("c", "ams-1", keyOf(50))
		if got != c.want || back != (got == "") || back && holder.ID != vouched.ID {
			t.Errorf("%s: gets %q, and leaves %+v", name, got, holder)
		}
		if back && before.ID != "" && before.ID != holder.ID && !s.IsRevoked(before.ID) {
			t.Errorf("%s: the one that it replaced is not revoked", name)
		}
	}
}

func TestRevokingAnIdStopsAnAgentThatHasEnrolledAgain(t *testing.T) {
	was := keyOf(1).ID()
	s := after(t, []Change{enrolment(1, 2, func(e *Enrolment) { e.Was = was }), {Revoke: was}})
	if h := s.Holders["ams-1"]; h.ID == was || !s.IsRevoked(h.ID) {
		t.Errorf("%+v is in force", h)
	}
}

func TestANameThatWasOnceEnrolledIsKeptForAnIssuedCredential(t *testing.T) {
	for credential, want := range map[string]api.Code{"issued": api.Conflict, keyOf(1).ID(): ""} {
		b := agentBatch("ams", 1, 1, at(0))
		s := after(t, []Change{enrolment(99, 1, called(b.ID.Agent))})
		s.Apply(SentBy(credential, batchEntry(b, api.Sender{Clock: at(0)}, at(0))))
		s.Apply(CutEntry(at(60)))
		change(s, Change{Revoke: keyOf(1).ID()})
		if got := change(s, enrolment(99, 7, called(b.ID.Agent))); got != want {
			t.Errorf("after a batch by %s, a plain token gets %q", credential, got)
		}
	}
}
