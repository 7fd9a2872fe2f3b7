package archive

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/series"
	"hopscope/internal/model/verdict"
)

func minute(n int) clock.Time { return epoch.Add(time.Duration(n) * time.Minute) }

func hop(n byte) netip.Addr { return netip.AddrFrom4([4]byte{100, 64, 0, n}) }

// life returns a verdict's versions when it is named and when it ends.
func life(id string, from, to int, asns []uint32, end func(*verdict.Verdict)) []verdict.Verdict {
	named := verdict.Verdict{
		ID: id, State: verdict.Named, Symptom: verdict.Loss, Loss: 0.1, ASNs: asns, Since: minute(from), Measured: minute(from), Watermark: minute(from),
		Place: verdict.Place{Scope: verdict.ScopeSegment, Links: []verdict.Link{{Near: hop(1), Far: hop(2)}, {Near: hop(2), Far: hop(3)}}},
	}
	last := named
	last.Measured, last.Watermark, last.Evidence = minute(to), minute(to+30), &verdict.Evidence{High: 0.2}
	end(&last)
	return []verdict.Verdict{named, last}
}

func repaired(v *verdict.Verdict) { v.State, v.Ended = verdict.Cleared, v.Measured }

func closed(why verdict.ReasonCode) func(*verdict.Verdict) {
	return func(v *verdict.Verdict) { v.Close(why, verdict.Closing{At: v.Watermark}) }
}

func TestAReportCountsOnlyHarmThatWasSeenInTheNetwork(t *testing.T) {
	c, own := newCluster(t, 1), []uint32{1}
	renamed := life("renamed", 200, 210, []uint32{2}, repaired)
	again := life("again", 400, 401, own, repaired)
	for _, v := range life("again", 440, 442, own, repaired) {
		v.Recurrences, v.Spells = 1, []verdict.Spell{{From: minute(400), To: minute(401)}, {From: minute(440)}}
		again = append(again, v)
	}
	for _, v := range life("again", 480, 442, own, func(v *verdict.Verdict) { repaired(v); v.Watermark = minute(481) }) {
		v.Recurrences, v.Spells = 2, []verdict.Spell{{From: minute(400), To: minute(401)}, {From: minute(480)}}
		again = append(again, v) // This relapse was undone.
	}
	bystander, planned := life("bystander", 300, 310, []uint32{1, 2}, repaired), life("planned", 500, 504, own, repaired)
	bystander[0].Bystanders, planned[0].Maintenance = own, "m-1"
	for _, versions := range [][]verdict.Verdict{
		life("early", -10, 5, own, repaired), life("inside", 10, 20, own, repaired), life("border", 15, 23, []uint32{1, 2}, repaired),
		life("drained", 100, 103, own, closed(verdict.Expired)), life("other", 110, 120, []uint32{2}, repaired),
		life("mistake", 130, 140, own, closed(verdict.NoFault)), life("renamed", 199, 199, own, repaired)[:1], renamed, bystander, again, planned,
	} {
		c.commit(nil, versions...)
		c.now = c.now.Add(10 * time.Hour)
	}
	c.count(minute(600), true, series.Cell{Sent: 2, Lost: 1}, series.Network.Of(1))
	c.count(minute(601).Add(50*time.Second), false, series.Cell{Sent: 1}, series.Network.Of(1))
	c.count(minute(602), true, series.Cell{Sent: 2, Lost: 2}, series.Network.Of(1))
	c.settle()
	now := present
	now.Verdicts = [][]verdict.Verdict{life("open", 700, 701, own, func(*verdict.Verdict) {})}
	r, got := must(c.nodes[0].Report(c.hasty, now, 1, api.Period{From: epoch, To: epoch.Add(day)})), ""
	for _, in := range r.Incidents {
		if got += fmt.Sprintf("%s %v %s, ", in.Verdict.ID, in.Minutes, in.End); in.Verdict.Evidence == nil {
			t.Errorf("%s has no evidence", in.Verdict.ID)
		}
	}
	const want = "early 5 repaired, inside 10 repaired, border 8 repaired, drained 3 unseen, again 1 repaired, again 2 repaired, planned 4 repaired, open 1 ongoing, "
	if got != want || r.Minutes != 29 || r.InsideMinutes != 26 || r.UnplannedMinutes != 25 || r.WatchedMinutes != 30.17 {
		t.Errorf("%s%v minutes, %v inside, %v unplanned and %v watched", got, r.Minutes, r.InsideMinutes, r.UnplannedMinutes, r.WatchedMinutes)
	}
	if found := must(c.nodes[0].Verdict(c.hasty, "inside")); found.State != verdict.Cleared || found.Evidence == nil {
		t.Errorf("%+v", found)
	}
	if _, err := c.nodes[0].Verdict(c.hasty, "in"); codeOf(err) != api.NotFound {
		t.Error(err)
	}
}

// All probes lose 1% somewhere. The provider adds 10% for 5 minutes, and later its customer loses half.
func TestAProviderIsChargedOnlyWithItsOwnLoss(t *testing.T) {
	c := newCluster(t, 1)
	for n := range 120 {
		cell := series.Cell{Sent: 1000, Lost: 10}
		if n >= 70 && n < 75 {
			cell.Lost += 100
		} else if n >= 100 {
			cell.Lost += 500
		}
		c.count(minute(n), true, cell, series.Network.Of(1), series.LinkKey(hop(1), hop(2)), series.LinkKey(hop(2), hop(3)))
	}
	c.commit(nil, append(life("own", 70, 75, []uint32{1}, repaired), life("customer", 100, 120, []uint32{2}, repaired)...)...)
	c.settle()
	for _, step := range []time.Duration{time.Minute, 10 * time.Minute, time.Hour} {
		var own, anywhere uint64
		for _, p := range must(c.nodes[0].series(api.Query{ASN: 1}, 0, 2*time.Hour, step)).Points {
			own, anywhere = own+p.Lost, anywhere+*p.LostAnywhere
		}
		if own != 500 || anywhere != 11_700 {
			t.Errorf("at a step of %v it has lost %d of %d", step, own, anywhere)
		}
	}
}

func TestANameThatIsRefutedOnlyAfterItsRepairIsCharged(t *testing.T) {
	for name, tc := range map[string]struct {
		why       verdict.ReasonCode
		at        int
		placeless bool
		minutes   float64
	}{
		"after the repair":      {why: verdict.Refuted, at: 21, minutes: 10},
		"before the repair":     {why: verdict.Refuted, at: 19},
		"cleared with no place": {why: verdict.Refuted, at: 21, placeless: true},
		"a limit on probes":     {why: verdict.MayBeLimit, at: 21},
	} {
		t.Run(name, func(t *testing.T) {
			c, versions := newCluster(t, 1), life("v-1", 10, 20, []uint32{1}, repaired)
			named, doubted, cleared := versions[0], versions[0], versions[1]
			doubted.State, doubted.Place, doubted.ASNs, doubted.Watermark = verdict.Undetermined, verdict.Place{}, nil, minute(tc.at)
			doubted.Explain(tc.why)
			if tc.placeless {
				cleared.Place, cleared.ASNs = verdict.Place{}, nil
			}
			c.commit(nil, named, doubted, cleared)
			c.settle()
			if r := must(c.nodes[0].Report(c.hasty, present, 1, api.Period{From: epoch, To: epoch.Add(day)})); r.Minutes != tc.minutes {
				t.Errorf("it is charged %v minutes, want %v", r.Minutes, tc.minutes)
			}
		})
	}
}

// changed puts a version into the middle of a life from minute 10 to 30.
func changed(c *cluster, first, second func(*verdict.Verdict)) *api.Report {
	versions := life("v-1", 10, 30, []uint32{1}, repaired)
	middle := versions[0]
	middle.Watermark = minute(25)
	first(&versions[0])
	second(&middle)
	second(&versions[1])
	c.commit(nil, versions[0], middle, versions[1])
	c.settle()
	return must(c.nodes[0].Report(c.hasty, present, 1, api.Period{From: epoch, To: epoch.Add(day)}))
}

func TestAWindowExcusesOnlyTheMinutesInsideIt(t *testing.T) {
	in, out := func(v *verdict.Verdict) { v.Maintenance = "m-1" }, func(*verdict.Verdict) {}
	ranInto, overran := changed(newCluster(t, 1), out, in), changed(newCluster(t, 1), in, out)
	if ranInto.UnplannedMinutes != 15 || overran.UnplannedMinutes != 5 {
		t.Errorf("%v minutes are before a window, and %v after one", ranInto.UnplannedMinutes, overran.UnplannedMinutes)
	}
}

func TestAFaultThatEasesKeepsItsEarlierLosses(t *testing.T) {
	c := newCluster(t, 1)
	c.count(minute(12), true, series.Cell{Sent: 1000, Lost: 500}, series.Network.Of(1), series.LinkKey(hop(1), hop(2)))
	r := changed(c, func(v *verdict.Verdict) { v.Loss = 0.5 }, func(v *verdict.Verdict) { v.Loss = 0.04 })
	if lost := must(c.nodes[0].series(api.Query{ASN: 1}, 0, time.Hour, time.Hour)).Points[0].Lost; lost != 500 || r.Incidents[0].Verdict.Loss != 0.5 {
		t.Errorf("it is charged %d probes, at a loss of %v", lost, r.Incidents[0].Verdict.Loss)
	}
}

// The first release reopened a verdict with its first onset, and counted no recurrences.
func TestEverySpellOfTheFirstReleaseIsCharged(t *testing.T) {
	c, own := newCluster(t, 1), []uint32{1}
	versions := append(life("v-1", 10, 13, own, repaired), life("v-1", 50, 52, own, repaired)...)
	versions[2].Since, versions[3].Since = minute(10), minute(10)
	c.commit(nil, versions...)
	c.settle()
	if r := must(c.nodes[0].Report(c.hasty, present, 1, api.Period{From: epoch, To: epoch.Add(day)})); len(r.Incidents) != 2 || r.Minutes != 5 {
		t.Errorf("it is charged %v minutes in %d incidents", r.Minutes, len(r.Incidents))
	}
}

// All probes lose 1% somewhere. Another network adds 10% for half an hour, and then the provider does for 5 minutes.
func TestALikeFaultJustBeforeIsNoBaseline(t *testing.T) {
	for _, otherEnds := range []int{70, 120} {
		c := newCluster(t, 1)
		for n := range 120 {
			cell := series.Cell{Sent: 1000, Lost: 10}
			if n >= 40 && n < otherEnds {
				cell.Lost += 100
			}
			if n >= 70 && n < 75 {
				cell.Lost += 100
			}
			c.count(minute(n), true, cell, series.Network.Of(1), series.LinkKey(hop(1), hop(2)))
		}
		c.commit(nil, life("own", 70, 75, []uint32{1}, repaired)...)
		c.settle()
		if lost := must(c.nodes[0].series(api.Query{ASN: 1}, time.Hour, 2*time.Hour, time.Hour)).Points[0].Lost; lost != 500 {
			t.Errorf("beside a fault that ends in minute %d, it is charged %d probes", otherEnds, lost)
		}
	}
}

func TestAWindowThatIsAddedLateExcusesTheMinutesSinceItsStart(t *testing.T) {
	late := changed(newCluster(t, 1), func(*verdict.Verdict) {}, func(v *verdict.Verdict) { v.Maintenance, v.Planned = "m-1", planned(12, 100) })
	if late.UnplannedMinutes != 2 {
		t.Errorf("%v minutes are before the window", late.UnplannedMinutes)
	}
}

func TestAWindowThatIsAddedAfterTheEndExcusesTheMinutesSinceItsStart(t *testing.T) {
	for _, end := range []func(*verdict.Verdict){repaired, closed(verdict.ClosedByHand)} {
		c, versions := newCluster(t, 1), life("v-1", 10, 30, []uint32{1}, end)
		gone, again, now := versions[1], versions[1], present
		gone.Watermark, again.Planned, now.Verdicts = minute(70), planned(12, 100), [][]verdict.Verdict{versions}
		c.commit(nil, append(versions, gone)...)
		c.commit(nil, again)
		c.settle()
		if r := must(c.nodes[0].Report(c.hasty, now, 1, api.Period{From: epoch, To: epoch.Add(day)})); r.Minutes != 20 || r.UnplannedMinutes != 2 || len(r.Incidents) != 1 {
			t.Errorf("%v of %v minutes are unplanned, in %d incidents", r.UnplannedMinutes, r.Minutes, len(r.Incidents))
		}
		if found := must(c.nodes[0].Verdict(c.hasty, "v-1")); found.Watermark != gone.Watermark {
			t.Errorf("its last version is of %v", found.Watermark.Std())
		}
	}
}

// The harm lasts from minute 10 to 30.
func TestARetractedWindowExcusesOnlyTheTimeInWhichItWasListed(t *testing.T) {
	slip := planned(0, 100)
	open := changed(newCluster(t, 1), func(v *verdict.Verdict) { v.Maintenance, v.Planned = "m-1", slip },
		func(v *verdict.Verdict) { v.Retracted, v.Planned = slip, planned(22, 25) })
	if open.UnplannedMinutes != 17 {
		t.Errorf("%v minutes of an open verdict are unplanned", open.UnplannedMinutes)
	}
	c, versions, now := newCluster(t, 1), life("v-1", 10, 30, []uint32{1}, repaired), present
	c.commit(nil, versions...)
	now.Verdicts = [][]verdict.Verdict{versions}
	for i, step := range []struct {
		planned, retracted []verdict.Spell
		unplanned          float64
	}{{planned(0, 15), nil, 15}, {slip, nil, 0}, {planned(40, 41), slip, 15}, {slip, nil, 0}} {
		again := versions[1]
		again.Planned, again.Retracted = step.planned, step.retracted
		c.commit(nil, again)
		c.settle()
		if r := must(c.nodes[0].Report(c.hasty, now, 1, api.Period{From: epoch, To: epoch.Add(day)})); r.UnplannedMinutes != step.unplanned {
			t.Errorf("after step %d, %v minutes are unplanned", i, r.UnplannedMinutes)
		}
	}
}

func planned(from, to int) []verdict.Spell {
	return []verdict.Spell{{From: minute(from), To: minute(to)}}
}

// The harm lasts from minute 10 to 30, and has versions at 10 and 25.
func TestAReportGoesByAWindowsOwnEdges(t *testing.T) {
	for name, c := range map[string]struct {
		held          bool
		first, second []verdict.Spell
		unplanned     float64
	}{
		"it passed between two versions": {false, planned(12, 20), nil, 12},
		"it ended between them":          {true, planned(5, 15), nil, 15},
		"it was removed at the second":   {true, planned(5, 100), nil, 5},
		"it was removed before its time": {false, planned(27, 100), nil, 20},
		"an earlier one joined it":       {false, planned(20, 100), planned(5, 100), 0},
	} {
		r := changed(newCluster(t, 1), func(v *verdict.Verdict) {
			if v.Planned = c.first; c.held {
				v.Maintenance = "m-1"
			}
		}, func(v *verdict.Verdict) { v.Planned = c.second })
		if r.UnplannedMinutes != c.unplanned {
			t.Errorf("%s: %v minutes are unplanned", name, r.UnplannedMinutes)
		}
	}
}
