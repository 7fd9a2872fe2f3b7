package incident

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// full returns an incident with no place, whose groups have all been read so, and a panel for one more harm.
func full(sight event) (*Incident, *Panel) {
	in := (&Book{Now: at(0)}).Open(verdict.Loss, "")
	panel := func(id uint32) *Panel {
		flow := &seam.Flow{Agent: "a"}
		flow.Tuple.Dst = netip.AddrFrom4([4]byte{10, 0, 0, byte(id)})
		return &Panel{ID: id, Rate: 0.03, Share: 1, Flows: []Candidate{{Flow: flow, Suffered: true}}}
	}
	for id := range uint32(mostGroups) {
		in.Watch(panel(id), at(0))
		in.Groups[id].Sight, in.Groups[id].Calm = sight, at(20-float64(id))
	}
	return in, panel(mostGroups)
}

func TestHarmThatGoesOnTakesThePlaceOfTheLongestCalm(t *testing.T) {
	in, latest := full(readCalm)
	in.Watch(latest, at(40))
	if !in.Has(latest.ID) || in.Has(mostGroups-1) || len(in.Groups) != mostGroups {
		t.Errorf("it has %v", in)
	}
}

func TestHarmThatFindsNoRoomKeepsItsVerdictOpen(t *testing.T) {
	in, latest := full(readHurt)
	in.Watch(latest, at(40))
	for _, g := range in.Groups {
		if g.ID == latest.ID || g.Settled < at(50) {
			t.Errorf("group %d may be well from %v on", g.ID, g.Settled.Sub(start))
		}
	}
}
