package archive

import (
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

func (c *cluster) reportOn(versions ...verdict.Verdict) *api.Report {
	c.commit(nil, versions...)
	c.settle()
	return must(c.nodes[0].Report(c.hasty, present, 1, api.Period{From: epoch, To: epoch.Add(day)}))
}

func TestEachSpellKeepsItsOwnEvidence(t *testing.T) {
	versions := life("v-1", 10, 20, []uint32{1}, repaired)
	for _, v := range life("v-1", 60, 70, []uint32{1}, func(v *verdict.Verdict) { repaired(v); v.Evidence.High = 0.9 }) {
		v.Recurrences = 1
		versions = append(versions, v)
	}
	r := newCluster(t, 1).reportOn(versions...)
	if first, second := r.Incidents[0].Verdict.Evidence, r.Incidents[1].Verdict.Evidence; first.High != 0.2 || second.High != 0.9 {
		t.Errorf("the spells have %+v and %+v", first, second)
	}
}

func TestANameThatStoodUntilAnotherFaultBeganIsCharged(t *testing.T) {
	for heirBegan, want := range map[int]float64{19: 9, 10: 0} {
		first := life("v-1", 10, 20, []uint32{1}, closed(verdict.Merged))
		first[1].MergedInto, first[1].Watermark = "v-2", minute(20)
		if r := newCluster(t, 1).reportOn(append(first, life("v-2", heirBegan, 30, []uint32{2}, repaired)...)...); r.Minutes != want {
			t.Errorf("with an heir from minute %d it is charged %v minutes, want %v", heirBegan, r.Minutes, want)
		}
	}
}

func TestEarlierHarmIsNoBaseline(t *testing.T) {
	for name, earlier := range map[string]struct {
		asn            uint32
		from, to, lost int
	}{
		"its own short spell": {1, 62, 67, 600}, "its own long spell": {1, 50, 70, 100}, "another's short fault": {2, 62, 67, 150}, "another's long fault": {2, 50, 70, 600},
	} {
		c := newCluster(t, 1)
		for n := range 75 {
			cell := series.Cell{Sent: 1000}
			if n >= 70 {
				cell.Lost = 100
			} else if n >= earlier.from && n < earlier.to {
				cell.Lost = uint64(earlier.lost)
			}
			c.count(minute(n), true, cell, series.Network.Of(1), series.LinkKey(hop(1), hop(2)))
		}
		c.reportOn(append(life("v-1", earlier.from, earlier.to, []uint32{earlier.asn}, repaired), life("v-2", 70, 75, []uint32{1}, repaired)...)...)
		if got := must(c.nodes[0].series(api.Query{ASN: 1}, 70*time.Minute, 75*time.Minute, 5*time.Minute)).Points[0].Lost; got != 500 {
			t.Errorf("after %s it is charged %d probes", name, got)
		}
	}
}
