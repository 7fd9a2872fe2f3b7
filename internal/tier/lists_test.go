package tier

import (
	"maps"
	"testing"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/api"
)

func TestCopiesAtDifferentChangesShareEachParsedList(t *testing.T) {
	s, stages := state.New(), []Settings{{}}
	for i, list := range [][2]string{{"networks", "100.64.0.0/10 7"}, {"forbidden", "192.0.2.1"}, {"aliases", "100.64.0.1 100.64.0.2"}, {"targets", "198.18.0.1"}} {
		s.Apply(state.NewUpload(uint64(i), api.Setting(list[0]), []byte(list[1])).Entry(1, 0))
		stages = append(stages, maps.Clone(s.Settings))
	}
	shop := new(Shop)
	first := must(shop.Lists(stages[1]))
	for range 2 {
		for stage, settings := range stages {
			l := must(shop.Lists(settings))
			if len(l.Networks)+len(l.Forbidden)+len(l.Aliases)+len(l.Targets) != stage || stage > 0 && &l.Networks[0] != &first.Networks[0] {
				t.Errorf("after %d changes the lists are wrong, or parsed again: %+v", stage, l)
			}
		}
	}
}
