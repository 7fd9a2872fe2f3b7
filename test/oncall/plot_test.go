//go:build long

package oncall_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/verdict"
)

// A plot is what a test of screens shows: loss on atl0 from onsetS, and a drain or a repair that is due at turnS.
type plot struct {
	onsetS, turnS float64
	drains        bool
	before        []scenario.Event
}

var (
	lossThenDrain    = plot{onsetS: 30, turnS: 65, drains: true}
	lossThenRepair   = plot{onsetS: 40, turnS: 80}
	reroutesThenLoss = plot{onsetS: 60, turnS: 90, before: []scenario.Event{linkCost(20, "a-lon~k-lon", 500), linkCost(20, "c-fra~k-fra", 500)}}
)

func linkCost(atS float64, link string, cost float64) scenario.Event {
	return scenario.Event{AtS: atS, Kind: scenario.LinkCost, Link: link, CostAB: cost, CostBA: cost}
}

func (p plot) events(turnS float64) []scenario.Event {
	fault := linkLoss(p.onsetS, "atl0", "a-lon", 0.2)
	if p.drains {
		return append(slices.Clone(p.before), fault, linkCost(turnS, "atl0", 5000))
	}
	return append(slices.Clone(p.before), until(turnS, fault))
}

// staged is the plot for the wall clock, where the test gives the turn. The transit's routers answer every probe,
// since under their limits it is luck how soon a segment narrows to its link.
func (p plot) staged() *scenario.Scenario {
	const durationS = 600
	sc := threeTransits(durationS, p.events(durationS-1)...)
	for i := range sc.Routers {
		if r := &sc.Routers[i]; r.ASN == 64501 {
			r.ICMPRate = 0
		}
	}
	return sc
}

func namesALink(v verdict.Verdict) bool { return v.Scope == verdict.ScopeLink }

// play reports whether the link is named before the turn, and whether that verdict shows the turn within a minute.
func (p plot) play(t *testing.T, seed uint64, turnS float64) (named, turned bool) {
	id, endS := "", turnS+60
	sc := threeTransits(endS, p.events(turnS)...)
	sc.Seed = seed
	must(lab.Virtual{Scenario: sc, Changed: func(line verdict.Line) bool {
		for _, v := range line.Verdicts {
			if namesALink(v) && v.Links[0].Far.String() != far {
				t.Errorf("seed %d: %v is named", seed, v.Links)
			} else if namesALink(v) && line.AtS < turnS {
				id = v.ID
			}
		}
		return true
	}, Until: &endS, Answered: func(a verdict.Answer) {
		if slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool {
			return v.ID == id && (p.drains && v.ReasonCode == verdict.Drained || !p.drains && v.State == verdict.Cleared)
		}) {
			turned, endS = a.Watermark.Sub(lab.VirtualStart).Seconds() > turnS, 0
		}
	}}.Run(t.Context()))
	return id != "", turned
}

// On these seeds the name is still a segment at the plot's turn, and has the promised 90 s.
var narrowsLate = map[string][]uint64{"reroutes": {6, 41}, "drain": {41}}

func TestKnownASegmentNarrowsLateUnderReplyLimits(t *testing.T) {
	t.Parallel()
	var late error
	for name, p := range map[string]plot{"drain": lossThenDrain, "reroutes": reroutesThenLoss} {
		if named, _ := p.play(t, narrowsLate[name][0], p.turnS); !named {
			late = errors.Join(late, fmt.Errorf("no link is named by the turn of %s", name))
		}
	}
	knownbug.Shows(t, `no link is named by the turn`, late)
}

// Here the routers keep their limits. The link must be named before the plot's own turn.
func TestThePlotsOfTheScreensEndAsShownUnderReplyLimits(t *testing.T) {
	t.Parallel()
	for name, p := range map[string]plot{"drain": lossThenDrain, "repair": lossThenRepair, "reroutes": reroutesThenLoss} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, seed := range []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 41} {
				turnS := p.turnS
				if slices.Contains(narrowsLate[name], seed) {
					turnS = p.onsetS + 90
				}
				if named, turned := p.play(t, seed, turnS); !named || !turned {
					t.Errorf("seed %d: the link was named: %v, and its turn was shown: %v", seed, named, turned)
				}
			}
		})
	}
}
