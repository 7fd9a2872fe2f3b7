//go:build long

package oncall_test

import (
	"testing"

	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// The page has a card for each party, in this order.
func TestTheFirstCallForAnUplinkIsToItsProvider(t *testing.T) {
	t.Parallel()
	const provider = 64501
	d := watch(t, threeTransits(60, linkLoss(40, "a-ams~k-ams", "k-ams", 0.2)))
	if len(d.seen) == 0 {
		t.Fatal("no verdict")
	}
	called := 0
	for _, v := range d.seen {
		if parties, _ := report.Parties(&v); v.State == verdict.Named && len(parties) > 0 {
			if called++; parties[0].ASN != provider {
				t.Errorf("the calls are to %+v", parties)
			}
		}
	}
	if called == 0 {
		t.Error("nobody is called")
	}
}
