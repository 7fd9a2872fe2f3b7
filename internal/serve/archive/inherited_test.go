package archive

import (
	"fmt"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/model/series"
)

// twoHistories has a cluster with 3 probes at the epoch take in a lost log's file, and returns what it then gives for the hour.
func twoHistories(t *testing.T, after time.Duration, probes uint64) uint64 {
	lost, c := newCluster(t, 1), newCluster(t, 1)
	lost.count(epoch.Add(after), false, series.Cell{Sent: probes}, series.SiteKey("ams"))
	c.count(epoch, false, series.Cell{Sent: 3}, series.SiteKey("ams"))
	lost.settle()
	c.settle()
	must(0, lost.nodes[0].store.view(func(from tx) error {
		return c.nodes[0].store.update(func(t tx) error {
			for _, one := range must(from.pack(nil, 0, parcelBytes)).Periods {
				if one.Period.level() <= hours {
					must(0, t.inherit(one))
				}
			}
			return nil
		})
	}))
	return sent(must(c.nodes[0].series(ams, 0, time.Hour, time.Hour)))
}

func TestAStepInTwoHistoriesHasBothItsParts(t *testing.T) {
	for _, after := range []time.Duration{10 * time.Second, 5 * time.Minute, 30 * time.Minute} {
		for _, probes := range []uint64{2, 4} {
			if got := twoHistories(t, after, probes); got != 3+probes {
				t.Errorf("with %d probes %v later, the hour has %d", probes, after, got)
			}
		}
	}
}

// Salvage and agents bring some of the same probes again, and sums do not say which.
func TestKnownTheFinestStepInTwoHistoriesHasOnlyItsLargerPart(t *testing.T) {
	var wrong error
	if got := twoHistories(t, time.Second, 2); got != 5 {
		wrong = fmt.Errorf("the hour has %d probes of 5", got)
	}
	knownbug.Shows(t, `the hour has 3 probes of 5`, wrong)
}
