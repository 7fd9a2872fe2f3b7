package verdict

import "testing"

func TestAnInheritedVerdictMakesALineOnlyWhenItChanges(t *testing.T) {
	in := func(state State) Answer { return Answer{Verdicts: []Verdict{{ID: "v-1", State: state}}} }
	var h History
	h.Inherit(in(Named))
	for atS, state := range []State{Named, Cleared, Cleared} {
		h.Observe(in(state), float64(atS))
	}
	if len(h.Lines) != 1 || h.Lines[0].AtS != 1 || h.Lines[0].News[0].State != Cleared {
		t.Errorf("got %+v", h.Lines)
	}
}

func TestAVerdictMakesALineWhenItIsPlacedAndWhenItsNetworksChange(t *testing.T) {
	suspects := Verdict{ID: "v-1", State: Undetermined, ReasonCode: TooWide, Candidates: []Place{{}}}
	placed := suspects
	placed.ReasonCode = Placed
	owned := placed
	owned.ASNs = []uint32{64500}
	var h History
	for atS, v := range []Verdict{suspects, placed, placed, owned, owned} {
		h.Observe(Answer{Verdicts: []Verdict{v}}, float64(atS))
	}
	if len(h.Lines) != 3 {
		t.Errorf("got %+v", h.Lines)
	}
}
