package solve

import "testing"

func TestSiblingsThatSufferYieldOnlyToAmpleOneWayCountsAndABracket(t *testing.T) {
	for name, c := range map[string]struct {
		oneWay, without, near, far float64
		named                      bool
	}{
		"ample counts and a bracket":      {90, 45, -15, 3, true},
		"the counts of a few flows":       {13, 10, -15, 3, false},
		"one rival explains most":         {90, 8, -15, 3, false},
		"the first router may suffer too": {90, 45, 1, 21, false},
		"the last router may be well":     {90, 45, -15, -1, false},
	} {
		v, flows := viewOf(map[string]float64{"abc": 20})
		v.odds, v.near, v.far = newOdds(0.001), c.near, c.far
		along := bounds{flows["abc"], stretch{2, 3}}
		b := bearing{oneWay: c.oneWay, without: c.without, controls: 13}
		if _, named := v.orient(nil, &claim{along: along, ends: []bounds{along}}, b); named != c.named {
			t.Errorf("with %s it is named: %v", name, named)
		}
	}
}
