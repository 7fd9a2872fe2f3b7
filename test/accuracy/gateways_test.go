//go:build long

package accuracy

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// namesUplink checks that loss on the first site's uplink is named as that link, as nothing else, and for no other site, across a restore.
func namesUplink(t *testing.T, fault object, edit func(*scenario.Scenario)) {
	t.Helper()
	sc := ending{links: plain, events: []object{fault}, to: 170}.scenario(t)
	edit(sc)
	named, wrong, open := false, false, false
	run := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) {
		text, err := json.Marshal(a.Verdicts)
		check(t, err)
		if strings.Contains(string(text), "::ffff:") {
			t.Fatalf(pooled.Broken+": an IPv4 address is shown as IPv6: %s", text)
		}
		open = someOpen(a.Verdicts)
		for _, v := range a.Verdicts {
			uplink := v.Scope == verdict.ScopeLink && v.Links[0].Near == sc.Sites[0].Gateway
			named = named || v.State == verdict.Named && uplink && slices.Equal(v.Evidence.Sites, []string{sc.Sites[0].ID})
			wrong = wrong || v.State == verdict.Named && !uplink || v.Impact.TrafficShare > 0.5
		}
	}}
	run.Inspect = func(now clock.Time, e *engine.Engine) {
		if now == lab.VirtualStart.Add(90*time.Second) {
			var saved bytes.Buffer
			check(t, e.Snapshot().Write(&saved))
			check(t, e.Restore(&saved))
		}
	}
	told := narrate(&run)
	_, err := run.Run(t.Context())
	if check(t, err); !named || wrong || open {
		t.Errorf("named %v, wrong %v, left open %v:%s", named, wrong, open, told)
	}
}

func TestGatewaysWithOneAddressAreDifferentRouters(t *testing.T) {
	t.Parallel()
	namesUplink(t, lossy(60, 120, "s0-a", 0.2, 0), func(sc *scenario.Scenario) {
		for i := range sc.Sites {
			sc.Sites[i].Gateway = netip.MustParseAddr("192.168.1.1")
		}
		// With one address at the far end too, only their sites tell the uplinks apart.
		sc.Routers[slices.IndexFunc(sc.Routers, func(r scenario.Router) bool { return r.ID == "a" })].ReplyAddr = netip.MustParseAddr("100.65.0.1")
	})
}

func TestAStepOverAHoleIsNoSecondLinkOutOfARouter(t *testing.T) {
	t.Parallel()
	namesUplink(t, bothWays(60, 120, "s0-a", 0.1), func(sc *scenario.Scenario) {
		for i := range sc.Sites {
			sc.Sites[i].Gateway = netip.AddrFrom4([4]byte{192, 168, byte(i), 1})
		}
	})
}
