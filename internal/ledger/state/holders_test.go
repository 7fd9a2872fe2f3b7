package state

import (
	"bufio"
	"bytes"
	"errors"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func keyOf(n byte) auth.Digest { return auth.Digest{n} }

// enrolment is ams-1's, from one key to another, with a token for two agents.
func enrolment(old, key byte, edits ...func(*Enrolment)) Change {
	e := &Enrolment{Name: "ams-1", Site: "ams", Cluster: "c", Old: keyOf(old), Key: keyOf(key), Token: "t", Terms: auth.Terms{Agents: 2}, Given: at(0)}
	for _, edit := range edits {
		edit(e)
	}
	return Change{Enrol: e}
}

func noToken(e *Enrolment) { e.Token = "" }
func tooLate(e *Enrolment) { e.Given = e.Given.Add(auth.KeyLife + time.Hour) }

func called(name string) func(*Enrolment) { return func(e *Enrolment) { e.Name = name } }

func change(s *State, c Change) api.Code {
	if refusal, refused := errors.AsType[*api.Error](s.Apply(must(ChangeEntry(1, c))).Err); refused {
		return refusal.Code
	}
	return ""
}

func TestWhoMayEnrolAndRenew(t *testing.T) {
	first, revoked := enrolment(99, 1), Change{Revoke: keyOf(1).ID()}
	moved := func(e *Enrolment) { e.Site = "fra" }
	for name, c := range map[string]struct {
		before []Change
		last   Change
		want   api.Code
		// key is the one in force afterwards.
		key byte
	}{
		"a repeat, once the token has ended":  {nil, enrolment(99, 1, noToken), "", 1},
		"a renewal needs no token":            {[]Change{{Revoke: "t"}}, enrolment(1, 2, noToken), "", 2},
		"a late repeat of a renewal":          {[]Change{enrolment(1, 2), enrolment(2, 3)}, enrolment(1, 2), api.Conflict, 3},
		"a copy of the last key":              {[]Change{enrolment(1, 2)}, enrolment(1, 7, noToken), api.Unauthorized, 2},
		"a name that is taken":                {nil, enrolment(99, 7), api.Conflict, 1},
		"a name whose holder is revoked":      {[]Change{revoked}, enrolment(99, 7), "", 7},
		"a name whose holder has expired":     {nil, enrolment(99, 7, tooLate), "", 7},
		"a name under a new secret":           {nil, enrolment(99, 7, func(e *Enrolment) { e.Cluster = "d" }), "", 7},
		"a key from the old secret":           {nil, enrolment(1, 2, noToken, func(e *Enrolment) { e.Cluster = "d" }), api.Unauthorized, 1},
		"a revoked agent with a token":        {[]Change{enrolment(1, 2), revoked}, enrolment(2, 3), api.Denied, 2},
		"one whose successor is revoked too":  {[]Change{revoked, enrolment(99, 7), {Revoke: keyOf(7).ID()}}, enrolment(1, 2, func(e *Enrolment) { e.Was = keyOf(1).ID() }), api.Denied, 7},
		"an expired agent with no token":      {nil, enrolment(1, 2, tooLate, noToken), api.Unauthorized, 1},
		"an expired agent with one":           {nil, enrolment(1, 2, tooLate), "", 2},
		"another site with no token":          {nil, enrolment(1, 2, moved, noToken), api.Unauthorized, 1},
		"another site with one":               {nil, enrolment(1, 2, moved), "", 2},
		"a token revoked on the entry's way":  {[]Change{{Revoke: "t"}}, enrolment(99, 7, called("ams-2")), api.Unauthorized, 1},
		"a third agent on a token for two":    {[]Change{enrolment(99, 7, called("ams-2"))}, enrolment(99, 8, called("ams-3")), api.Unauthorized, 1},
		"a new host for one of its two names": {[]Change{enrolment(99, 7, called("ams-2")), revoked}, enrolment(99, 8), "", 8},
	} {
		s := New()
		for _, earlier := range append([]Change{first}, c.before...) {
			if code := change(s, earlier); code != "" {
				t.Fatalf("%s: an earlier step gets %s", name, code)
			}
		}
		if got := change(s, c.last); got != c.want || s.Holders["ams-1"].Key != keyOf(c.key) {
			t.Errorf("%s: gets %q, and leaves key %d", name, got, s.Holders["ams-1"].Key[0])
		}
	}
}

func TestATokenTakesAnIssuedCredentialsNameOnlyIfItSaysSo(t *testing.T) {
	s := New()
	b := agentBatch("ams", 1, 1, at(0))
	s.Apply(batchEntry(b, api.Sender{Clock: at(0)}, at(0)))
	if got := change(s, enrolment(99, 1, called(b.ID.Agent))); got != api.Conflict {
		t.Errorf("a plain token gets %q", got)
	}
	if got := change(s, enrolment(99, 1, called(b.ID.Agent), func(e *Enrolment) { e.Terms.TakeOver = true })); got != "" {
		t.Errorf("one that takes over gets %q", got)
	}
}

func TestTheLastKeyOutlivesARenewalBriefly(t *testing.T) {
	s := New()
	change(s, enrolment(99, 1))
	change(s, enrolment(1, 2))
	change(s, enrolment(1, 2))
	var saved bytes.Buffer
	if err := s.Snapshot()(&saved); err != nil {
		t.Fatal(err)
	}
	s = must(Load(bufio.NewReader(&saved)))
	for _, age := range []time.Duration{auth.KeyOverlap - time.Second, auth.KeyOverlap} {
		s.Apply(CutEntry(at(age.Seconds())))
		_, last := s.HolderOf("c", "ams-1", keyOf(1))
		holder, current := s.HolderOf("c", "ams-1", keyOf(2))
		if last != (age < auth.KeyOverlap) || !current || holder.ID != keyOf(1).ID() {
			t.Errorf("after %v the last key holds: %v; the new one: %v, as %s", age, last, current, holder.ID)
		}
	}
}

func TestAnotherHistoryAddsOnlyLaterKeys(t *testing.T) {
	own, stray := New(), New()
	for _, c := range []Change{enrolment(99, 1), enrolment(99, 11, called("ams-2")), enrolment(11, 12, called("ams-2")), {Revoke: "stolen"}} {
		change(own, c)
	}
	stolen := func(e *Enrolment) { e.Token = "stolen" }
	for _, c := range []Change{enrolment(99, 1), enrolment(1, 2), enrolment(99, 11, called("ams-2")), enrolment(99, 21, called("ams-3"), stolen)} {
		change(stray, c)
	}
	change(own, Change{Restore: own.StrayHolders(stray)})
	if own.Holders["ams-1"].Key != keyOf(2) || own.Holders["ams-2"].Key != keyOf(12) || len(own.Holders) != 2 {
		t.Errorf("%+v", own.Holders)
	}
}
