package archive

import (
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
)

func TestAWithdrawnRouteChangeIsLeftOutUntilItIsListedAgain(t *testing.T) {
	c := newCluster(t, 1)
	change := series.RouteChange{Time: epoch, Site: "ams", Prefix: nthPrefix(0), Before: []uint32{1, 2}, After: []uint32{1, 3}}
	for i, cell := range []*series.Cell{series.Listing(), series.Withdrawal(), series.Listing()} {
		c.count(change.Time, false, *cell, change.Key())
		c.settle()
		if page := must(c.nodes[0].RouteChanges(c.hasty, api.Query{Limit: 9}, api.Period{To: never})); len(page.Changes) != 1-i%2 {
			t.Errorf("after step %d the changes are %v", i, page.Changes)
		}
	}
}
