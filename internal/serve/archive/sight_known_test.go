package archive

import (
	"fmt"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/series"
)

// No probe to any network is answered from minute 5 to 25, and the upgrade is at minute 16.
func TestKnownAnOldReportLacksATotalSilenceJustBeforeAnUpgrade(t *testing.T) {
	c, versions := newCluster(t, 1), life("v-1", 5, 25, []uint32{1}, repaired)
	for i := range versions {
		versions[i].Loss = 1
	}
	for n := 5; n < 25; n++ {
		if n == 16 {
			c.settle()
			c.nodes[0].dropProbedMarks()
		}
		c.count(minute(n), true, series.Cell{Sent: 100, Lost: 100}, series.Network.Of(1))
	}
	fresh := c.reportOn(versions...).Minutes
	c.age(30)
	var wrong error
	if later := c.reportOn().Minutes; later != fresh {
		wrong = fmt.Errorf("%v minutes become %v", fresh, later)
	}
	knownbug.Shows(t, `20 minutes become 14`, wrong)
}
