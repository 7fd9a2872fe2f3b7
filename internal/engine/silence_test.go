package engine_test

import (
	"testing"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/verdict"
)

// behindSilence is a segment from router 10 to the host of prefix 1, or else to router 11.
func behindSilence(toHost bool, hidden int) *verdict.Verdict {
	v := lossAlong(10, 11)
	if v.Scope, v.Links[0].HiddenHops = verdict.ScopeSegment, hidden; toHost {
		v.Links[0].Far = prefixAt(1).Addr().Next()
	}
	return v
}

func (s *sketch) callsClear(t *testing.T, v *verdict.Verdict, prefix byte) bool {
	t.Helper()
	ways := s.engine().Alternatives(v, []affected.Row{{Site: "s1", Egress: "a", Prefix: prefixAt(prefix)}})[0].Alternatives
	if len(ways) != 1 || ways[0].Basis != affected.Probed {
		t.Fatalf("got %+v", ways)
	}
	return ways[0].Clear()
}

func TestNoAlternativeIsClearOfASegmentThatEndsAtAHost(t *testing.T) {
	for name, c := range map[string]struct{ hurt, other []byte }{
		"the last router is silent":     {[]byte{1, 9, 10, 0}, []byte{1, 20, 10, 0}},
		"one trace lacks it":            {[]byte{1, 9, 10, 0, 0}, []byte{1, 20, 10, 0, 11}},
		"router 10 shows a second face": {[]byte{1, 9, 10, 0, 0}, []byte{1, 20, 30, 0, 11}},
	} {
		var s sketch
		s.flows(12, 1, "", 1, 1, c.hurt...)
		s.flows(12, 1, "b", 1, 1, c.other...)
		v := behindSilence(true, len(c.hurt)-3)
		if s.callsClear(t, v, 1) {
			t.Errorf("%s: it is called clear", name)
		}
		s.flows(2, 2, "", 9, 0, 2, 41, 40)
		if v.Links = append(v.Links, verdict.Link{Near: routerAt(41), Far: routerAt(40)}); s.callsClear(t, v, 1) {
			t.Errorf("%s, and the segment has a link on the map too: it is called clear", name)
		}
	}
}

// The segment ends at router 11, but the link into its silent router also leads to router 12, and so to prefix 2.
func TestNoAlternativeIsClearThatMayPassTheSilentRouterBehindAFault(t *testing.T) {
	for name, c := range map[string]struct {
		other []byte
		clear bool
	}{
		"by the same address":       {[]byte{1, 20, 10, 0, 12, 13}, false},
		"by another address":        {[]byte{1, 20, 30, 0, 12, 13}, false},
		"with no hop after it":      {[]byte{1, 20, 30, 0, 0, 0}, false},
		"by routers that all speak": {[]byte{1, 20, 21, 22, 23, 13}, true},
	} {
		var s sketch
		s.flows(12, 1, "", 1, 1, 1, 9, 10, 0, 11)
		s.flows(12, 2, "", 2, 1, 2, 8, 10, 0, 12, 13)
		s.flows(12, 1, "b", 2, 0, c.other...)
		v := behindSilence(false, 1)
		if v.Evidence = (&verdict.Evidence{IntoSilence: true}); s.callsClear(t, v, 2) != c.clear {
			t.Errorf("%s: clear is not %v", name, c.clear)
		}
	}
}

// Egress b leaves by router 14, which only a few of its traces lack.
func TestAnEgressIsNotClearOfItsOwnUplinkIntoAHole(t *testing.T) {
	var s sketch
	s.flows(12, 1, "", 2, 0, 10, 0, 12, 13)
	s.flows(12, 1, "a", 2, 0, 10, 0, 12, 13)
	s.flows(12, 1, "b", 2, 1, 10, 14, 15, 16, 13)
	s.flows(3, 1, "b", 1, 1, 10, 0, 11)
	s.flows(12, 1, "b", 1, 1, 10, 14, 11)
	v := behindSilence(false, 1)
	if v.Evidence = (&verdict.Evidence{IntoSilence: true}); s.callsClear(t, v, 2) {
		t.Error("it is called clear")
	}
}
