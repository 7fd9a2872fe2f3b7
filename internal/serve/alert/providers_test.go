package alert

import (
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

const bystander = 99

func withBystander(v *verdict.Verdict) { v.Bystanders = []uint32{bystander} }

func TestAnAlertsNetworksFollowItsVerdict(t *testing.T) {
	for want, asns := range map[string][]uint32{"2": {2}, "": nil, "1,2,3": {1, 2, 3}} {
		s, c := newStory(t), Config{}
		s.become(verdict.Named, ownedBy(1, 2)).expect("Fault/v-1 firing")
		alerts := s.become(verdict.Named, ownedBy(asns...)).expect("Fault/v-1 ended replaced; Fault/v-1 firing")
		if got := c.labels(&alerts[len(alerts)-1])["asn"]; got != want {
			t.Errorf("the alert's asn is %q, not %q", got, want)
		}
	}
}

func TestAFaultPagesOnceThePageOverItGoesToAnotherNetwork(t *testing.T) {
	s := newStory(t).become(verdict.Named, ownedBy(1))
	other := s.last
	other.ID, other.Links = "v-2", nil
	s.Changes = append(s.Changes, other)
	severity := func() (last verdict.Severity) {
		s.Answer.Verdicts = append(s.Answer.Verdicts, other)
		for _, a := range s.wait(time.Second).observe() {
			if a.Subject == other.ID && a.Ends == 0 {
				last = a.Severity()
			}
		}
		return last
	}
	if got := severity(); got != verdict.Warning {
		t.Errorf("under a page for its own network, it is %s", got)
	}
	if s.become(verdict.Named, ownedBy(2)); severity() != verdict.Critical {
		t.Error("nobody is paged for the first network")
	}
}
