package alert

import (
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestAnOverdueListWarnsUntilItIsSetOrHasNoLimit(t *testing.T) {
	var tracker Tracker
	now := clock.FromSeconds(1e9)
	observe := func(r Reading) *Alert {
		var alerts []Alert
		for range 60 {
			now = now.Add(time.Second)
			r.Now = now
			alerts = tracker.Observe(r)
		}
		if at := slices.IndexFunc(alerts, func(a Alert) bool { return a.Name == ListOverdue }); at >= 0 {
			return &alerts[at]
		}
		return nil
	}
	if a := observe(Reading{}); a != nil {
		t.Errorf("with no limit: %+v", a)
	}
	for _, end := range []Reading{{ListsLimited: true}, {}} {
		if a := observe(Reading{ListsLimited: true, ListsOverdue: []string{"networks"}}); a == nil || a.Ends != 0 || a.Severity() != verdict.Warning {
			t.Errorf("while overdue: %+v", a)
		}
		if a := observe(end); a == nil || a.Ends == 0 {
			t.Errorf("afterwards: %+v", a)
		}
	}
}
