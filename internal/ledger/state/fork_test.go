package state

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestOnlyTheFirstCutOfAnotherHistoryIsForked(t *testing.T) {
	s := New()
	for i, step := range []struct {
		history uint64
		forked  bool
	}{{0, false}, {7, false}, {7, false}, {8, true}, {8, false}} {
		if cut := s.Apply(CutEntryOf(step.history, at(float64(i+1)))).Work.Cut; cut.Forked != step.forked {
			t.Errorf("cut %d: forked is %v", i, cut.Forked)
		}
	}
}

func TestVerdictsKeepTheirIDsOverAForkAndAHandoverAndLaterOnesGetNewOnes(t *testing.T) {
	var found []verdict.Verdict
	for _, id := range []string{"1", "2", "3"} {
		v := linkVerdict(verdict.Named, "100.64.0."+id, 0)
		v.ID = "v-" + id
		found = append(found, v)
	}
	settle := func(e *Estate, found []verdict.Verdict) (given []verdict.Verdict, ids []string) {
		given = e.Settle(&Cut{Time: at(9)}, found, func(_, _ netip.Addr) clock.Time { return at(9) })
		for _, v := range given {
			ids = append(ids, v.ID)
		}
		return given, ids
	}
	old := found[0]
	old.ID = "v-9"
	for name, e := range map[string]Estate{"the first generation": {}, "a later one": NewEstate(1, []verdict.Verdict{old})} {
		given, before := settle(&e, found[:2])
		lost := e
		_, used := settle(&lost, found)
		e.Fork(at(5), given)
		given, after := settle(&e, found)
		if len(after) != 3 || !slices.Equal(after[:2], before) || slices.Contains(used, after[2]) {
			t.Errorf("%s: %v became %v, and the lost history had %v", name, before, after, used)
		}
		next := e.HandOver(2, given, func(stands func(*verdict.Verdict) bool) {
			for i := range found {
				if !stands(&found[i]) {
					t.Errorf("%s: %s must be found again after a handover", name, after[i])
				}
			}
		})
		if _, ids := settle(&next, found); !slices.Equal(ids, after) {
			t.Errorf("%s: a handover made %v of %v", name, ids, after)
		}
	}
}
