package state

import (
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
