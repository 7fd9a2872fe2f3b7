package state

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"hopscope/internal/model/api"
)

func TestALostCommandLetsNoOvertakenOneTakeEffect(t *testing.T) {
	s := New()
	for i, text := range []string{"192.0.2.1", "192.0.2.2"} { // Both were given after three commands that are lost.
		c, ticket := Command{Subject: ListSubject(api.Forbidden), After: 3}, Ticket(i+1)
		s.ApplyPastDamage(c.Entry(NewUpload(uint64(ticket), api.Forbidden, []byte(text)).Entry(ticket, 0)))
	}
	if got := must(s.Setting(api.Forbidden).Text()); string(got) != "192.0.2.1" {
		t.Errorf("the list is %s", got)
	}
}

func TestOnlyAConfirmedCommandCountsPastDamage(t *testing.T) {
	list := func(ticket Ticket, after uint64, text []byte) (entries [][]byte) {
		upload := NewUpload(uint64(ticket), api.Forbidden, text)
		for part := range upload.Parts() {
			c := Command{Subject: ListSubject(api.Forbidden), After: after, Partial: part < upload.Parts()-1}
			entries = append(entries, c.Entry(upload.Entry(ticket, part)))
		}
		return entries
	}
	long := make([]byte, 2*settingPartBytes)
	must(rand.NewChaCha8([32]byte{}).Read(long))
	a, b := []byte("a"), []byte("b")
	for name, c := range map[string]struct {
		entries       [][]byte
		inForce, kept []byte
	}{
		"a long one in doubt":       {slices.Concat(list(1, 3, a), list(2, 5, long)), a, long},
		"a long one confirmed":      {slices.Concat(list(2, 3, a), list(1, 5, long)), long, nil},
		"a refusal that is certain": {slices.Concat(list(1, 3, a), list(2, 3, b)), a, nil},
		"a late repeat":             {slices.Concat(list(1, 3, a), list(3, 4, b), list(1, 3, a)), b, nil},
	} {
		s, doubts := New(), NewDoubts()
		for _, entry := range c.entries {
			doubts.Sift(s, entry, func(ticket Ticket) bool { return ticket%2 == 1 })
		}
		inForce, kept := must(s.Setting(api.Forbidden).Text()), must(doubts.Lists[api.Forbidden].Text())
		if !bytes.Equal(inForce, c.inForce) || !bytes.Equal(kept, c.kept) {
			t.Errorf("%s: %.9q is in force, and %.9q is kept", name, inForce, kept)
		}
	}
}
