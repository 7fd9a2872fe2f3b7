package solve

import "testing"

func TestAHoleThatInterlocksWithAnotherIsAskedAgain(t *testing.T) {
	for _, c := range []struct {
		others []string
		want   bool
	}{
		{[]string{"ab*d"}, true},
		{nil, false},
		{[]string{"ab*x"}, false},
		{[]string{"xb*d"}, false},
		// The hole after b is known to be e.
		{[]string{"ab*d", "abed"}, false},
	} {
		mapped := map[string]float64{"a*cd": 20}
		for _, other := range c.others {
			mapped[other] = 0
		}
		v, flows := viewOf(mapped)
		var claimed claim
		v.Live = true
		if v.addLink(&claimed, bounds{flows["a*cd"], stretch{1, 3}}); claimed.askHoles != c.want {
			t.Errorf("beside %v it asks: %v", c.others, claimed.askHoles)
		}
		if c.want && !v.interlocks(bounds{flows["ab*d"], stretch{2, 4}}.link()) {
			t.Error("the other half is taken for a silent router")
		}
	}
}
