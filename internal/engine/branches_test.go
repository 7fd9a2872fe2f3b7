package engine_test

import "testing"

func TestABranchOfAnyLengthPutsTheTrafficBesideItOnTheList(t *testing.T) {
	branch := func(first, length byte, last byte) []byte {
		routers := []byte{1, 2, 3}
		for i := range length {
			routers = append(routers, first+i)
		}
		return append(routers, 4, last)
	}
	for length := byte(2); length < 14; length++ {
		for at := range length - 1 {
			var s sketch
			s.flows(1, 1, "", 1, 1, branch(20, length, 5)...)
			s.flows(1, 1, "", 2, 0, branch(40, length, 6)...)
			s.flows(1, 1, "", 3, 0, 1, 2, 3, 7)
			if got := s.engine().Affected(lossAlong(20+at, 21+at)).Summary(); got.Prefixes != 2 {
				t.Errorf("link %d of a branch of %d routers hurts %d prefixes", at, length, got.Prefixes)
			}
		}
	}
}

func TestOneWrongHopMakesNoBranch(t *testing.T) {
	for odd, want := range map[int]int{1: 1, 2: 2} {
		var s sketch
		s.flows(200, 1, "", 1, 1, 1, 10, 11, 12, 13)
		s.flows(200, 1, "", 2, 0, 1, 20, 21, 22, 23)
		s.flows(odd, 1, "", 1, 1, 1, 20, 11, 22, 13)
		if got := s.engine().Affected(lossAlong(10, 11)).Summary().Prefixes; got != want {
			t.Errorf("with %d such traces, %d prefixes are listed", odd, got)
		}
	}
}
