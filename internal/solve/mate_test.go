package solve

import (
	"slices"
	"testing"

	"hopscope/internal/model/verdict"
)

func TestAHoleIsListedWithTheRouterThatHasTheOtherEndOfItsLastLink(t *testing.T) {
	// The addresses d and e are the two ends of one link, and no trace shows both.
	over := verdict.Link{Near: hopAddr('a'), Far: hopAddr('e'), HiddenHops: 1}
	for other, want := range map[string][]verdict.Link{
		"ad*x": {over, {Near: hopAddr('a'), Far: hopAddr('d')}, {Near: hopAddr('d'), Far: hopAddr('e')}},
		"ah*x": {over},
		"wd*x": {over},
	} {
		v, flows := viewOf(map[string]float64{"a*e": 20, other: 0})
		var c claim
		v.addLink(&c, bounds{flows["a*e"], stretch{1, 3}})
		if !slices.Equal(c.Links, want) {
			t.Errorf("beside %s it lists %v, want %v", other, c.Links, want)
		}
	}
}
