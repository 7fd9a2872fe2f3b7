package agent

import (
	"errors"
	"net/netip"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/plan"
)

// searching starts an agent that must find a host in a prefix, where none answers until a second.
func searching(t *testing.T, host netip.Addr, until float64, forbidden ...netip.Prefix) (*world, *testAgent) {
	t.Helper()
	prefix := netip.PrefixFrom(host, 24).Masked()
	sc := small(7, scenario.Event{UntilS: until, Kind: scenario.TargetLoss, Prefix: prefix, Loss: 1})
	sc.Prefixes, sc.DurationS = []scenario.Prefix{scenario.NewPrefix(prefix, "j2", host)}, 1000
	w := newWorld(t, sc)
	cfg := w.config(0)
	cfg.Targets, cfg.Forbidden = []plan.Target{{Prefix: prefix}}, forbidden
	return w, w.add(NewCore(cfg, w.now))
}

func TestASearchFindsAHostThatWasDownWhenItBegan(t *testing.T) {
	prefix := netip.MustParsePrefix("10.0.0.0/24")
	// The last is no likely host, and has its first turn in the third round.
	for _, n := range []int{0, 1, 7, 20} {
		host := plan.Candidate(prefix, n)
		w, a := searching(t, host, 60)
		w.runUntil(300)
		if sent, lost := a.tally(290, 298); sent == 0 || lost > 0 {
			t.Errorf("%d probes went to %v, and %d were lost", sent, host, lost)
		}
	}
}

func TestASearchRestsThoughItsFirstAddressIsForbidden(t *testing.T) {
	w, a := searching(t, netip.MustParseAddr("10.0.0.2"), 1000, netip.MustParsePrefix("10.0.0.1/32"))
	w.runUntil(900)
	if rounds := a.targets.list[0].rounds; rounds < 3 || rounds > 7 {
		t.Errorf("it rested %d times", rounds)
	}
}

func TestKnownASearchPassesAnUnlikelyHostThatIsDownInItsTurn(t *testing.T) {
	w, a := searching(t, plan.Candidate(netip.MustParsePrefix("10.0.0.0/24"), 8), 200)
	w.runUntil(900)
	var wrong error
	if sent, _ := a.tally(890, 898); sent == 0 {
		wrong = errors.New("the host is not probed 11 minutes after it came back")
	}
	knownbug.Shows(t, `the host is not probed`, wrong)
}
