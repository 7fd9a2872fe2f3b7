package solve

import (
	"testing"

	"hopscope/internal/model/verdict"
)

// Only the panel is drawn at a look, so after a restore a flow that has left it for another fault's shadow has no legs.
func TestASegmentWhoseFlowHasLeftThePanelHasNoUnlikelyLinks(t *testing.T) {
	v, m := pairOf("sxyz")
	v.Finding = finding{Kind: inNetwork, Place: verdict.Place{Scope: verdict.ScopeSegment, Links: make([]verdict.Link, 2)}, Along: m.treated.Flow.ID, From: 1, To: 3}
	v.panel, m.treated.legs = nil, nil
	if !v.Finding.narrowing(v.now) || v.along().witness != m.treated {
		t.Fatal("the finding is not narrowing along that flow")
	}
	v.noteUnlikely(nil)
	if len(v.unlikely.links) > 0 {
		t.Errorf("got %v", v.unlikely.links)
	}
}
