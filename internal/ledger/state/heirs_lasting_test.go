package state

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestAnInheritedVerdictLastsWhileItsHarmIsSeen(t *testing.T) {
	for name, c := range map[string]struct {
		symptom       verdict.Symptom
		seenFor, want time.Duration
	}{
		"loss":               {verdict.Loss, 26 * time.Hour, 26*time.Hour + unprovenFor},
		"delay":              {verdict.Delay, 0, unprovenFor},
		"delay that is seen": {verdict.Delay, 3 * time.Hour, 3*time.Hour + unprovenFor},
	} {
		v := linkVerdict(verdict.Named, "100.64.0.2", 0)
		v.Symptom = c.symptom
		e, now := NewEstate(1, []verdict.Verdict{v}), 0.0
		for ; now < 2*c.want.Seconds(); now += 5 {
			var seen []verdict.Verdict
			if now < c.seenFor.Seconds() {
				seen = e.Open()
			}
			shown := e.Settle(&Cut{Time: at(now), Sites: 1, FreshUntil: at(now + 60)}, seen, func(_, _ netip.Addr) clock.Time { return at(now) })
			if len(shown) != 1 || shown[0].State == verdict.Cleared {
				break
			}
		}
		if off := now - c.want.Seconds(); off < -10 || off > 10 {
			t.Errorf("%s: ended at %v s, want %v", name, now, c.want.Seconds())
		}
	}
}

// Agents report no flow that never answers, so a new engine sees only the router before a dead link.
func TestKnownAnInheritedDeadLinkGoesWhileItIsDead(t *testing.T) {
	v := linkVerdict(verdict.Named, "100.64.0.2", 0)
	v.Loss = 1
	e := NewEstate(1, []verdict.Verdict{v})
	var wrong error
	for now := 0.0; now < 2*unprovenFor.Seconds() && wrong == nil; now += 5 {
		lastProbed := func(_, far netip.Addr) clock.Time {
			if far == v.Links[0].Far {
				return 0
			}
			return at(now)
		}
		if len(e.Settle(&Cut{Time: at(now), Sites: 1, FreshUntil: at(now + 60)}, nil, lastProbed)) == 0 {
			wrong = fmt.Errorf("it is gone at %v s", now)
		}
	}
	knownbug.Shows(t, wrong)
}
