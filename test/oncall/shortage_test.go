//go:build long

package oncall_test

import (
	"testing"

	"hopscope/internal/model/verdict"
)

// On this seed the router before atl0 is short of replies for 6 s, and loses them at about the fault's rate.
// The run ends just after harm with no name would page.
func TestALinkBehindARouterThatWasShortOfRepliesIsNamedBeforeItPages(t *testing.T) {
	t.Parallel()
	sc := threeTransits(92, linkLoss(70.5, "atl0", "a-lon", 0.2), linkLoss(70.5, "c-fra~c-x2", "c-fra", 0.2))
	sc.Seed = 205
	pages := watch(t, sc).pages
	if len(pages) != 2 {
		t.Errorf("%d pages, want 2", len(pages))
	}
	for _, p := range pages {
		if p.Labelled.State != verdict.Named {
			t.Errorf("%s paged with no name", p.Subject)
		}
	}
}
