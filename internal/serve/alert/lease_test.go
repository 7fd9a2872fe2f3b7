package alert

import (
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

func TestAnUnconfirmedRepairOutlastsADayOfDowntime(t *testing.T) {
	s := newStory(t).become(verdict.Named).become(verdict.Undetermined, func(v *verdict.Verdict) { v.Unconfirmed = true })
	alerts := s.expect("RepairUnconfirmed/v-1 firing; Fault/v-1 ended unconfirmed")
	if lease := new(Config).forAlertmanager(alerts, s.Now).([]postable)[0].EndsAt.Sub(s.Now); lease < 24*time.Hour {
		t.Errorf("it lapses after %v", lease)
	}
}

func TestASharedPagesIncidentStaysOpenWhileAFaultUnderItIsUnconfirmed(t *testing.T) {
	w := newWeather(t).link(1, 1, 7, 0).link(2, 2, 7, 0)
	w.set("v-1", verdict.Cleared).wait(verdict.UnprobedFor)
	held := func() (byRoute, byWebhook bool) {
		for _, a := range w.observe() {
			labels := new(Config).labels(&a)
			byRoute = byRoute || a.Ends == 0 && labels["verdict"] == "v-1" && labels["fault_severity"] == "critical"
			if a = a.throughDoubt(); a.key() == Fault+"/v-1" {
				byWebhook = a.Ends == 0 && strings.Contains(a.Summary, "No repair was seen of v-2")
			}
		}
		return byRoute, byWebhook
	}
	w.set("v-2", verdict.Undetermined, unconfirmed)
	if byRoute, byWebhook := held(); !byRoute || !byWebhook {
		t.Errorf("it is held open by the route: %v, and at a webhook: %v", byRoute, byWebhook)
	}
	w.set("v-2", verdict.Cleared)
	if byRoute, byWebhook := held(); byRoute || byWebhook {
		t.Error("it is held open after the repair")
	}
}
