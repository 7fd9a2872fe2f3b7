package alert

import (
	"testing"
	"time"

	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
)

func TestARestartedNodeEndsItsWarningOfExpiry(t *testing.T) {
	start := clock.FromSeconds(1_800_000_000)
	for _, renewed := range []bool{true, false} {
		restarted, ended := Tracker{Node: "a"}, false
		for since := time.Duration(0); since < 5*time.Minute; since += time.Second {
			first := auth.Principal{Role: auth.Node, Expires: start.Add(auth.DefaultLife).Std()}
			if !renewed && since > time.Minute { // Its holder takes a while to call again.
				first.Expires = start.Add(time.Hour).Std()
			}
			for _, a := range restarted.Observe(Reading{Now: start.Add(since), FirstToExpire: first}) {
				ended = ended || a.key() == Expiring+"/a" && a.Ends != 0
			}
		}
		if ended != renewed {
			t.Errorf("renewed: %v, but ended: %v", renewed, ended)
		}
	}
}
