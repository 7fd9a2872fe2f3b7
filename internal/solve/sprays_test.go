package solve

import (
	"slices"
	"testing"
)

func TestRepeatedAnswersLiftTheDoubtThatARouterSprays(t *testing.T) {
	for name, c := range map[string]struct {
		hops             string
		answers, suffers float64
		sprays           bool
	}{
		"flows that suffer keep to the claim": {"abc", 10, 1, false},
		"a few answers each may be luck":      {"abc", 4, 1, true},
		"they keep to another next hop":       {"adc", 10, 1, true},
		"they are spared":                     {"abc", 10, 0, true},
	} {
		v, flows := viewOf(map[string]float64{"abcx": 20, "a*cx": 20, c.hops + "y": 20})
		doubted, asked := flows["a*cx"], flows[c.hops+"y"]
		doubted.Flow.Hops[1].Sprayed = true
		asked.suffers[v.cell], asked.hops = c.suffers, []hopCount{{count: count{N: c.answers}, ttl: 2}}
		for range 8 {
			v.panel = append(v.panel, doubted, asked)
		}
		if got := v.sprays(bounds{flows["abcx"], stretch{1, 2}}); got != c.sprays {
			t.Errorf("if %s, it sprays: %v", name, got)
		}
	}
}

func TestDoubtFromAnEarlierBalancerSaysNothingOfARouter(t *testing.T) {
	for name, c := range map[string]struct {
		firstSprayed, steady int
		sprays               bool
	}{
		"the doubt began earlier":    {1, 30, false},
		"it begins at the router":    {3, 30, true},
		"few flows came another way": {1, 10, true},
	} {
		v, flows := viewOf(map[string]float64{"awbcx": 20, "a*b*x": 20})
		doubted := flows["a*b*x"]
		doubted.Flow.Hops[c.firstSprayed].Sprayed, doubted.Flow.Hops[3].Sprayed = true, true
		v.panel = slices.Concat(slices.Repeat([]*witness{doubted}, 8), slices.Repeat([]*witness{flows["awbcx"]}, c.steady))
		if got := v.sprays(bounds{flows["awbcx"], stretch{3, 4}}); got != c.sprays {
			t.Errorf("if %s, it sprays: %v", name, got)
		}
	}
}
