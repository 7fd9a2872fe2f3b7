package engine_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/model/verdict"
)

func TestAListHasWhatTheSolverSawAndNoTrafficOfTheOtherDirection(t *testing.T) {
	var s sketch
	s.flows(2, 1, "", 1, 1, 1, 10, 11, 12)
	s.flows(2, 2, "", 2, 0, 2, 21, 20, 13)
	e := s.engine()
	e.SetAliases([][]netip.Addr{{routerAt(10), routerAt(20)}, {routerAt(11), routerAt(21)}})
	for second := range time.Duration(4) {
		e.Cut(sketchTime.Add((2 + second) * time.Second))
	}
	named := lossAlong(10, 11)
	named.Evidence = &verdict.Evidence{Sites: []string{"s1", "s3"}, Prefixes: []netip.Prefix{prefixAt(1)}, PrefixCount: 2, Echoed: true}
	suspected := *named
	suspected.State, suspected.Place, suspected.Candidates = verdict.Undetermined, verdict.Place{}, []verdict.Place{named.Place}
	for _, v := range []*verdict.Verdict{named, &suspected} {
		if got := e.Affected(v).Summary(); !slices.Equal(got.Sites, v.Evidence.Sites) || got.Prefixes != 1 || got.Measured != 1 {
			t.Errorf("%s: got %+v", v.State, got)
		}
	}
}
