package score

import (
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

func TestPlaced(t *testing.T) {
	within := func(v verdict.Verdict, asns ...uint32) verdict.Verdict {
		v.ASNs = asns
		return v
	}
	stretch, next := links(link(gateway, a, 0), link(a, b1, 0), link(b1, c, 1)), links(link(c, d, 0))
	tooWide := links(link(gateway, a, 0), link(a, b1, 0), link(b1, c, 1), link(c, d, 0), link(b1, f, 1), link(b1, g, 1), link(a, "100.64.0.17", 0))
	own := within(suspecting("v-1", stretch), 1)
	for name, test := range map[string]struct {
		lines  []verdict.Line
		placed int
	}{
		"its stretch and its network": {[]verdict.Line{at(110, own)}, 1},
		"beside another fault's":      {[]verdict.Line{at(110, own, within(suspecting("v-2", next), 1))}, 2},
		"two networks":                {[]verdict.Line{at(110, within(own, 1, 2))}, 1},
		"three networks":              {[]verdict.Line{at(110, within(own, 1, 2, 3))}, 0},
		"no network":                  {[]verdict.Line{at(110, within(own))}, 0},
		"another network":             {[]verdict.Line{at(110, within(own, 2))}, 0},
		"a sibling link":              {[]verdict.Line{at(110, within(suspecting("v-1", links(link(a, b2, 0))), 1))}, 0},
		"nine routers":                {[]verdict.Line{at(110, within(suspecting("v-1", tooWide), 1)), at(140)}, 0},
		"a way back as well":          {[]verdict.Line{at(110, within(suspecting("v-1", stretch, beyond(verdict.ScopeReturnPath, 2)), 1))}, 0},
		"two faults at once":          {[]verdict.Line{at(160, within(suspecting("v-1", stretch, next), 1))}, 0},
		"one fault after another":     {[]verdict.Line{at(110, own), at(160, within(suspecting("v-1", next), 1))}, 0},
		"it comes to name another":    {[]verdict.Line{at(110, own), at(160, naming("v-1", next))}, 0},
		"it comes to name this one":   {[]verdict.Line{at(110, own), at(120, naming("v-1", links(link(a, b1, 0))))}, 0},
		"after the deadline":          {[]verdict.Line{at(195, own)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			later := scenario.Event{AtS: 150, UntilS: 250, Kind: scenario.LinkLoss, Link: "cd", From: "c", Loss: 0.03}
			judge := judgeOf(t, lossy("ab1", "a"), later)
			for i := range judge.view.Scenario.Routers {
				judge.view.Scenario.Routers[i].ASN = 1
			}
			report := judge.Score(append(test.lines, at(260)))
			s := report.Summary()
			if s.Placed != test.placed || s.Misses < s.Placed {
				t.Errorf("%d placed and %d missed, want %d placed, each a miss", s.Placed, s.Misses, test.placed)
			}
		})
	}
}
