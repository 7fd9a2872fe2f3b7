package alert

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/names"
)

func TestSummariesHaveTheOperatorsNames(t *testing.T) {
	c := Config{names: func() names.Table {
		return names.Table{netip.MustParseAddr("192.0.2.1"): {Router: "r1", Interface: "et-0"}}
	}}
	alerts := []Alert{{Name: Blind, Summary: "loss on link 192.0.2.1 -> 192.0.2.2."}}
	for _, got := range []string{c.forWebhook(alerts, 0).(Message).Alerts[0].Summary, c.forAlertmanager(alerts, 0).([]postable)[0].Annotations["summary"]} {
		if got != "loss on link 192.0.2.1 (r1 et-0) -> 192.0.2.2." {
			t.Error(got)
		}
	}
}
