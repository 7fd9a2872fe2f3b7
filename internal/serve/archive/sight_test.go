package archive

import (
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

// unnamed is a later version of a named verdict, which has lost its name but kept its place.
func unnamed(v verdict.Verdict, why verdict.ReasonCode, measured, at int, window string) verdict.Verdict {
	v.LastNamed, v.Place, v.State = &verdict.LastNamed{Place: v.Place}, verdict.Place{}, verdict.Undetermined
	v.ReasonCode, v.Measured, v.Watermark, v.Maintenance = why, minute(measured), minute(at), window
	return v
}

func TestTimeOutOfSightIsNeitherChargedNorWatched(t *testing.T) {
	ends := life("v-1", 10, 70, []uint32{1}, repaired)
	for _, why := range []verdict.ReasonCode{verdict.Drained, verdict.Unwatched} {
		r := newCluster(t, 1).reportOn(ends[0], unnamed(ends[0], why, 15, 16, ""), unnamed(ends[0], verdict.Retesting, 60, 60, "m-1"),
			unnamed(ends[0], verdict.Retesting, 63, 63, ""), ends[1])
		if len(r.Incidents) != 2 || r.Incidents[0].End != "unseen" || r.Minutes != 15 || r.WatchedMinutes != 15 || r.UnplannedMinutes != 12 {
			t.Errorf("%s: %d lines of %v minutes, %v watched and %v unplanned", why, len(r.Incidents), r.Minutes, r.WatchedMinutes, r.UnplannedMinutes)
		}
	}
}

func TestAnOutageOfClusterAndAgentsIsNotCharged(t *testing.T) {
	c := newCluster(t, 1)
	for _, n := range []int{10, 11, 18, 19} {
		c.count(minute(n), true, series.Cell{Sent: 100, Lost: 10}, series.Network.Of(1))
	}
	if r := c.reportOn(life("v-1", 10, 20, []uint32{1}, repaired)...); r.Minutes != 4 || r.WatchedMinutes != 4 {
		t.Errorf("%v minutes, and %v watched", r.Minutes, r.WatchedMinutes)
	}
}

func TestAnOutageIsNotChargedOnceItsFineStepsHaveExpired(t *testing.T) {
	c := newCluster(t, 1)
	for _, n := range []int{10, 11, 18, 19} {
		c.count(minute(n), true, series.Cell{Sent: 100, Lost: 100}, series.Network.Of(1))
	}
	c.commit(nil, life("v-1", 10, 20, []uint32{1}, repaired)...)
	for range 30 {
		c.now = c.now.Add(time.Hour)
		c.tick()
	}
	if r := c.reportOn(); r.Minutes != 4 || r.WatchedMinutes != 4 {
		t.Errorf("%v minutes, and %v watched", r.Minutes, r.WatchedMinutes)
	}
}

func TestAFaultThatOutlastsACloseIsChargedOnce(t *testing.T) {
	c := newCluster(t, 1)
	for n := range 30 {
		c.count(minute(n), true, series.Cell{Sent: 1000, Lost: uint64(200 + n/20*100)}, series.Network.Of(1), series.LinkKey(hop(1), hop(2)))
	}
	first, second := life("v-1", 20, 25, []uint32{1}, closed(verdict.Expired)), life("v-2", 20, 30, []uint32{1}, repaired)
	first[1].Watermark, second[0].Watermark = minute(25), minute(26)
	r := c.reportOn(append(first, second...)...)
	lost := must(c.nodes[0].series(api.Query{ASN: 1}, 20*time.Minute, 30*time.Minute, 10*time.Minute)).Points[0].Lost
	if len(r.Incidents) != 2 || r.Incidents[0].Minutes != 5 || r.Incidents[1].Minutes != 5 || lost != 1000 {
		t.Errorf("%d probes are charged, in %+v", lost, r.Incidents)
	}
}

// All probes lose 20% elsewhere, and from minute 70 the provider drops the large ones, which are a third.
func TestAnMTUHoleIsNotChargedWithAnothersLoss(t *testing.T) {
	c := newCluster(t, 1)
	for n := range 75 {
		c.count(minute(n), true, series.Cell{Sent: 1000, Lost: uint64(n/50*200 + n/70*270)}, series.Network.Of(1), series.LinkKey(hop(1), hop(2)))
	}
	versions := life("v-1", 70, 75, []uint32{1}, repaired)
	for i := range versions {
		versions[i].Loss, versions[i].Only = 1, evidence.Large
	}
	c.reportOn(versions...)
	if lost := must(c.nodes[0].series(api.Query{ASN: 1}, 70*time.Minute, 75*time.Minute, 5*time.Minute)).Points[0].Lost; lost != 5*270 {
		t.Errorf("it is charged %d probes", lost)
	}
}

// The link loses 10% in minute 11. So do the hosts behind it, from minute 13 to 19.
func TestAnOldStepIsChargedOnlyForTheIncidentsPartOfIt(t *testing.T) {
	c := newCluster(t, 1)
	for n := range 20 {
		cell := series.Cell{Sent: 1000}
		if n == 11 || n >= 13 {
			cell.Lost = 100
		}
		c.count(minute(n), true, cell, series.Network.Of(1), series.LinkKey(hop(1), hop(2)))
	}
	c.commit(nil, life("v-1", 11, 12, []uint32{1}, repaired)...)
	for range 30 {
		c.now = c.now.Add(time.Hour)
		c.tick()
	}
	lost := must(c.nodes[0].series(api.Query{ASN: 1}, 10*time.Minute, 20*time.Minute, 10*time.Minute)).Points[0].Lost
	if lost < 100 || lost > headroom*100+slackProbes {
		t.Errorf("it is charged %d probes for 100", lost)
	}
}

// The upgrade is at minute 16 of an incident from 5 to 25, and the agents are down in minute 22. A backlog for minute 9 comes later.
func TestPeriodsThatAnEarlierReleaseBeganKeepTheirHarm(t *testing.T) {
	for _, lost := range []uint64{10, 100} {
		c, versions := newCluster(t, 1), life("v-1", 5, 25, []uint32{1}, repaired)
		for i := range versions {
			versions[i].Loss = float64(lost) / 100
		}
		count := func(from, to int) {
			for n := from; n < to; n++ {
				cell := series.Cell{Sent: 100, Lost: lost}
				if n < 5 || n == 10 {
					cell.Lost = min(lost, 99)
				}
				c.count(minute(n), true, cell, series.Network.Of(1))
			}
			c.settle()
		}
		count(0, 16)
		c.nodes[0].dropProbedMarks()
		count(16, 22)
		count(23, 25)
		count(9, 10)
		fresh := c.reportOn(versions...).Minutes
		if c.age(30); fresh != 19 || c.reportOn().Minutes != 19 {
			t.Errorf("a loss of %d%% is charged %v minutes, and later %v", lost, fresh, c.reportOn().Minutes)
		}
	}
}

// dropProbedMarks leaves the file as an earlier release wrote it.
func (n *node) dropProbedMarks() {
	must(0, n.store.update(func(t tx) error {
		for p, s := range t.manifest() {
			if p.level() == tenMinutes {
				var rows run
				must(t.scan(p, series.Key("").Under(), func(row series.Row) {
					if row.Key != probedKey {
						rows = append(rows, row)
					}
				}))
				must(0, t.drop(p))
				must(0, t.merge(p, s.Stamp, rows, nil))
			}
		}
		return nil
	}))
}
