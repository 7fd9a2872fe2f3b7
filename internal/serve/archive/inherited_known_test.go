package archive

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/series"
)

func TestKnownAStepInTwoHistoriesHasOnlyItsLargerPart(t *testing.T) {
	lost, c := newCluster(t, 1), newCluster(t, 1)
	lost.count(epoch, false, series.Cell{Sent: 3}, series.SiteKey("ams"))
	c.count(epoch.Add(30*time.Minute), false, series.Cell{Sent: 2}, series.SiteKey("ams"))
	lost.settle()
	c.settle()
	var hour packed
	must(0, lost.nodes[0].store.view(func(t tx) (err error) { hour, _, err = t.packOne(hours.at(epoch)); return err }))
	must(0, c.nodes[0].store.update(func(t tx) error { return t.inherit(hour) }))
	var wrong error
	if got := sent(must(c.nodes[0].series(ams, 0, time.Hour, time.Hour))); got != 5 {
		wrong = fmt.Errorf("the hour has %d probes of 5", got)
	}
	knownbug.Shows(t, `the hour has 3 probes of 5`, wrong)
}
