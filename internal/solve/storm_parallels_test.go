package solve

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A router's two parallel links in are named. All the flows that show its address m suffer, and none that show n.
func TestAmongManyFaultsAParallelLinkIsClearedOnlyByAnAddressThatIsItsOwn(t *testing.T) {
	for name, c := range map[string]struct {
		listed, links int
		answers       seam.Answering
	}{
		"a lone fault":                   {1, 1, seam.Unknown},
		"a storm":                        {stormFaults, 2, seam.Unknown},
		"a storm, and answers by way in": {stormFaults, 1, seam.ByLinkIn},
	} {
		far := seam.Router{Kin: hopAddr('m'), Answers: c.answers}
		v := lossView(map[netip.Addr]seam.Router{hopAddr('m'): far, hopAddr('n'): far})
		for range 40 {
			v.addFlow("samyz", count{200, 6}, true)
			v.addFlow("sanyz", count{200, 0}, false)
		}
		own := v.claimInto().Links[0]
		links := []verdict.Link{own, {Near: own.Near, Far: hopAddr('n')}}
		v.Finding = finding{Kind: inNetwork, Place: verdict.Place{Scope: verdict.ScopeSegment, Links: links}, Along: v.panel[0].Flow.ID, From: 2, To: 3}
		v.listed = c.listed
		v.dropWellParallels()
		if len(v.Finding.Links) != c.links {
			t.Errorf("%s: the name became %v", name, v.Finding.Links)
		}
	}
}
