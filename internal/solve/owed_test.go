package solve

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/seam"
)

func TestALookIsOwedWhatOtherFaultsAddedBeforeAnyLook(t *testing.T) {
	s, far := New(Defaults()), netip.MustParseAddr("198.18.1.2")
	other := &trial{Symptom: loss, Finding: finding{Kind: inNetwork, Rate: 0.5, Holds: []place{{Kind: arrival, Far: far}}}}
	s.atlas, s.Trials = newAtlas(&seam.Globals{}), []*trial{other}
	s.indexFindings()
	other.Finding.Rate = 0.1 // Its own look has got there first.
	f := &seam.Flow{Hops: []seam.Hop{{Addr: netip.MustParseAddr("198.18.1.1")}, {Addr: far}}, Reached: true}
	if owed := s.owed(loss, f, new(trial)); owed != 0.5 {
		t.Errorf("the flow is owed %v", owed)
	}
}
