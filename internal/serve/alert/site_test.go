package alert

import (
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAPageLosesItsSiteOnceOthersSuffer(t *testing.T) {
	s, c := newStory(t), Config{}
	s.become(verdict.Named, hurting(0.1, 8)).expect("Fault/v-1 firing")
	s.become(verdict.Named, hurting(0.5, 8), func(v *verdict.Verdict) { v.Impact.Sites = 6 })
	// Less harm neither ends the page nor brings the label back.
	s.become(verdict.Named, hurting(1e-6, 1))
	pages := c.forAlertmanager(s.expect("Fault/v-1 ended replaced; Fault/v-1 firing"), s.Now).([]postable)
	if l := pages[len(pages)-1].Labels; pages[0].Labels["site"] != "ams" || l["site"] != "" || l["severity"] != "critical" {
		t.Errorf("got %+v", pages)
	}
}
