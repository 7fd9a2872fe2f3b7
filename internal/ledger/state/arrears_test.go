package state

import (
	"slices"
	"testing"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
)

func TestOnlyEvidenceOfAVerdictsTimeMakesItsListOweAReview(t *testing.T) {
	for name, c := range map[string]struct {
		// lon reports until then, and the verdict is closed at 50 s.
		until float64
		late  func(*timeline)
		owes  bool
	}{
		"all came in order":                          {98, func(l *timeline) { l.report("lon", 99, 1, 0) }, false},
		"a silence ends":                             {45, func(l *timeline) { l.report("lon", 99, 1, 0) }, true},
		"a later silence ends":                       {60, func(l *timeline) { l.report("lon", 99, 1, 0) }, false},
		"a file of its time":                         {98, func(l *timeline) { l.load("fra", 55) }, true},
		"a backlog of its time":                      {98, func(l *timeline) { backlog(l, 48) }, true},
		"a backlog from long before it, beside news": {98, func(l *timeline) { backlog(l, -3000); l.report("lon", 99, 1, 0) }, false},
		"a later backlog":                            {98, func(l *timeline) { backlog(l, 70) }, false},
	} {
		l, v := &timeline{State: New()}, linkVerdict(verdict.Named, "100.64.0.2", 0)
		v.Since = at(1)
		for now := 1.0; now < 99; now++ {
			if now <= c.until {
				l.report("lon", now, 1, 0)
			}
			v.Watermark = at(now)
			if l.solve(now, v); now == 50 {
				l.closeByHand(v.ID, "ops", "")
			}
		}
		record := &affected.Record{Reviewed: at(60)}
		c.late(l)
		l.State = restored(l.State)
		l.solve(100, v)
		if end := l.AffectedArrears().Ends[v.ID]; record.Owes(end.Late) != c.owes || end.Until != at(50).Add(closingStep) {
			t.Errorf("%s: got %+v", name, end)
		}
	}
}

func TestAListThatEndedBeforeAnUpgradeOwesAReviewToo(t *testing.T) {
	l, v := &timeline{State: New()}, linkVerdict(verdict.Named, "100.64.0.2", 0)
	earlier := func(entry []byte) Outcome {
		entry[0] = version4
		return l.Apply(entry)
	}
	answer := func(now float64) {
		cut := earlier(CutEntry(at(now))).Work.Cut
		earlier(must(AnswerEntry(Solved{Cut: *cut, Verdicts: []verdict.Verdict{v}}, l.Latest())))
	}
	v.Since = at(1)
	answer(10)
	earlier(must(AffectedEntry(1, affected.Updates(nil, &v, new(affected.Set), at(10)))))
	v.State, v.Ended = verdict.Cleared, at(50)
	answer(60)
	l.solve(98, v)
	if got := l.AffectedArrears().Ends[v.ID]; got != (affected.End{Since: at(1), Until: at(50)}) {
		t.Errorf("after the upgrade: %+v", got)
	}
	backlog(l, 48)
	l.solve(100, v)
	if !l.AffectedRecords()[v.ID].Owes(l.AffectedArrears().Ends[v.ID].Late) {
		t.Error("a backlog of its time starts no review")
	}
}

func backlog(l *timeline, measured float64) {
	l.Apply(batchEntry(agentBatch("lon", 1000, 1, at(measured)), api.Sender{Clock: at(99), Backlog: true}, at(99)))
}

func TestEachOutageIsNotedOnceAndOutlivesACheckpoint(t *testing.T) {
	l := &timeline{State: New()}
	for _, now := range []float64{1, 2, 20, 21, 60, 61} {
		l.solve(now)
	}
	// Inference stalls, and then works through the cuts.
	var cuts []*Cut
	for now := 70.0; now <= 120; now += 10 {
		cuts = append(cuts, l.Apply(CutEntry(at(now))).Work.Cut)
	}
	for _, cut := range cuts {
		l.Apply(must(AnswerEntry(Solved{Cut: *cut}, l.Latest())))
	}
	if got := restored(l.State).RecentOutages(); !slices.Equal(got, []verdict.Spell{{From: at(21), To: at(60)}, {From: at(61), To: at(120)}}) {
		t.Errorf("got %+v", got)
	}
}

func TestATimeInWhichTheAgentsWereCutOffIsAnOutage(t *testing.T) {
	l := &timeline{State: New()}
	for now := 1.0; now < 120; now++ {
		if now <= 30 || now >= 100 {
			l.report("ams", now, 0, 0)
		}
		l.solve(now)
	}
	if got := l.RecentOutages(); len(got) == 0 || got[len(got)-1] != (verdict.Spell{From: at(30), To: at(100)}) {
		t.Errorf("got %+v", got)
	}
}

func TestAnOutageOfMostSitesShowsWhileItLasts(t *testing.T) {
	l := &timeline{State: New()}
	for now := 1.0; now < 120; now++ {
		if l.report("ams", now, 0, 0); now <= 30 || now >= 100 {
			l.report("fra", now, 0, 0)
			l.report("lon", now, 0, 0)
		}
		l.solve(now)
		if got, out := l.Committed.CutOff(), now > 50 && now < 100; out && got != at(30) || !out && got != 0 {
			t.Fatalf("at %v s it is %v", now, got)
		}
	}
}
