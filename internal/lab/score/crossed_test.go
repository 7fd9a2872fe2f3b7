package score

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// A walk allocates its paths, so allocations count the walks whatever the machine's speed.
func TestAVerdictThatListsTheSamePairsAgainCostsNoMoreWalks(t *testing.T) {
	events := slices.Repeat([]scenario.Event{lossy("ae", "a")}, manyEvents)
	cost := func(versions int) float64 {
		var history []verdict.Line
		for i := range versions {
			prefixes := []netip.Prefix{netip.MustParsePrefix("10.0.1.0/24"), netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 9, byte(i), 0}), 24)}
			history = append(history, at(110+float64(i), suspecting("v-1", verdict.Place{Scope: verdict.ScopeReturnPath, Sites: []string{"ams"}, Prefixes: prefixes})))
		}
		return testing.AllocsPerRun(1, func() { judgeOf(t, events...).track(history) })
	}
	if one, many := cost(1), cost(20); many > 2*one {
		t.Errorf("one version took %v allocations, and 20 took %v", one, many)
	}
}

func TestAnInterruptEndsScoring(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := judgeOf(t, lossy("ae", "a")).ScoreUntil(ctx, nil); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
