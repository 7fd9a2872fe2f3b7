package solve

import "testing"

func TestALookSeesOtherFaultsAsTheyWereBeforeAnyLook(t *testing.T) {
	other, c := &trial{ID: 1, Finding: finding{Kind: inNetwork, Rate: 0.5}}, new(court)
	c.noteFaults([]*trial{other})
	other.Finding = finding{} // Its own look has given it up.
	if len(c.faults) != 1 || !c.faults[0].is(other) || c.faults[0].Finding.Rate != 0.5 {
		t.Errorf("the court has %d faults, or the first has changed", len(c.faults))
	}
}
