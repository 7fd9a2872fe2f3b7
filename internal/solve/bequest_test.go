package solve

import (
	"testing"
	"time"

	"hopscope/internal/model/seam"
)

// The link from hop 2 to hop 3 takes 2 ms, and was 30 ms slow.
func TestARoundTripHoldsAnInheritedDelayOnlyIfItsTraceHasRoom(t *testing.T) {
	for name, c := range map[string]struct {
		hops        []time.Duration
		usual, room time.Duration
	}{
		"both after it":                    {[]time.Duration{0, 2, 4, 12}, 14, 2},
		"only a later hop timed during it": {[]time.Duration{0, 2, 4, 36}, 38, 32},
		"both during it":                   {[]time.Duration{0, 2, 34, 36}, 38, 32},
		"traced during it, learnt after":   {[]time.Duration{0, 2, 34, 36}, 8, 2},
		"traced before it, learnt during":  {[]time.Duration{0, 2, 4, 6}, 38, 32},
		"a slow router before it":          {[]time.Duration{0, 32, 34, 36}, 38, 32},
		"slow routers after it":            {[]time.Duration{0, 2, 54, 60}, 38, 22},
		"no hop timed":                     {[]time.Duration{0, 0, 0, 0}, 38, 38},
	} {
		f := &seam.Flow{Usual: c.usual * time.Millisecond}
		for _, rtt := range c.hops {
			f.Hops = append(f.Hops, seam.Hop{RTT: rtt * time.Millisecond})
		}
		if got := roomFor(f, stretch{2, 3}, 30*time.Millisecond); got != c.room*time.Millisecond {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestAnUntimedHopBorrowsOnlyFromItsOwnSite(t *testing.T) {
	flow := func(site string, rtt time.Duration) *seam.Flow {
		return &seam.Flow{Site: site, Hops: []seam.Hop{{RTT: rtt}}}
	}
	own := flow("a", 0)
	all := trial{Members: []*member{{Flow: own}, {Flow: flow("b", 1)}, {Flow: flow("a", 3)}, {Flow: flow("a", 2)}}}
	if got := all.timedTo(own, 1).Hops[0].RTT; got != 2 || own.Hops[0].RTT != 0 {
		t.Errorf("it is timed at %v, and the flow itself at %v", got, own.Hops[0].RTT)
	}
}
