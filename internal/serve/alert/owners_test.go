package alert

import (
	"strings"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAPageSaysWhenItsNetworkIsAGuess(t *testing.T) {
	for _, doubts := range [][]verdict.Doubt{nil, {{}}} {
		s, c := newStory(t), Config{}
		s.become(verdict.Named, func(v *verdict.Verdict) { v.ASNs, v.Doubts = []uint32{64500}, doubts })
		page := c.forAlertmanager(s.expect("Fault/v-1 firing"), s.Now).([]postable)[0]
		for _, field := range []string{"summary", "call"} {
			if text := page.Annotations[field]; strings.Contains(text, "AS64500, though ownership is unsure") != (doubts != nil) {
				t.Errorf("with doubts %v, the %s is %q", doubts, field, text)
			}
		}
	}
}

func TestABorderLinkThatChangesProviderPagesAnew(t *testing.T) {
	s, c := newStory(t), Config{}
	s.become(verdict.Named, ownedBy(1, 2)).expect("Fault/v-1 firing")
	alerts := s.become(verdict.Named, ownedBy(1, 3)).expect("Fault/v-1 ended replaced; Fault/v-1 firing")
	if asn := c.forAlertmanager(alerts, s.Now).([]postable)[1].Labels["asn"]; asn != "1,3" {
		t.Errorf("the new alert's asn is %q", asn)
	}
}
