package state

import (
	"fmt"
	"net/netip"
	"testing"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestOpenVerdictsOutliveTheirEngine(t *testing.T) {
	named := func(id, far string) verdict.Verdict {
		v := linkVerdict(verdict.Named, far, 0)
		v.ID = id
		return v
	}
	const again, mended, unwatched, other = "100.64.0.2", "100.64.0.3", "100.64.0.4", "100.64.0.5"
	e := NewEstate(1, []verdict.Verdict{named("v-1", mended), named("v-2", again), named("v-3", unwatched), linkVerdict(verdict.Cleared, other, 0)})
	found := []verdict.Verdict{named("v-1", again), named("v-2", other)}
	repaired := e.Open()[0]
	repaired.State = verdict.Cleared
	for _, step := range []struct {
		now   float64
		found []verdict.Verdict
		want  string
	}{
		{0, nil, "v-1 named v-2 named v-3 named "},
		{10, found, "v-2 named v-2.1 named v-1 named v-3 named "},
		{60, found, "v-2 named v-2.1 named v-1 undetermined v-3 undetermined "},
		{120, found[:1], "v-2 named v-1 undetermined v-3 undetermined "},
		{130, []verdict.Verdict{found[0], repaired}, "v-2 named v-1 cleared v-3 undetermined "},
		{1e6, nil, "v-3 undetermined "},
	} {
		got := ""
		for _, v := range e.Settle(&Cut{Time: at(step.now)}, step.found, func(_, far netip.Addr) clock.Time {
			if far.String() == unwatched {
				return 0
			}
			return at(step.now)
		}) {
			got += fmt.Sprint(v.ID, " ", v.State, " ")
			if v.State == verdict.Undetermined && (v.Links != nil || len(v.Candidates) != 1 || v.Reason == "" || v.Watermark != at(step.now)) {
				t.Errorf("%+v", v)
			}
		}
		if got != step.want {
			t.Errorf("at %v s: %s", step.now, got)
		}
	}
}

func TestAnInheritedVerdictWithNoProofGoesUncleared(t *testing.T) {
	for name, c := range map[string]struct {
		probed, reporting bool
		want              float64
	}{
		"nothing crosses it":    {false, true, verdict.UnprobedFor.Seconds()},
		"no probe tells":        {true, true, unprovenFor.Seconds()},
		"the fleet has stopped": {false, false, 0},
	} {
		e, gone := NewEstate(1, []verdict.Verdict{linkVerdict(verdict.Named, "100.64.0.2", 0)}), 0.0
		for now := 0.0; now < 2*unprovenFor.Seconds() && gone == 0; now += 5 {
			cut, probed := &Cut{Time: at(now), Sites: 1}, clock.Time(0)
			if c.reporting {
				cut.FreshUntil = at(now + 60)
			}
			if c.probed {
				probed = at(now)
			}
			if shown := e.Settle(cut, nil, func(_, _ netip.Addr) clock.Time { return probed }); len(shown) == 0 {
				gone = now
			} else if shown[0].State == verdict.Cleared {
				t.Fatalf("%s: cleared at %v s", name, now)
			}
		}
		if gone < c.want || gone > c.want+10 {
			t.Errorf("%s: gone at %v s, want %v", name, gone, c.want)
		}
	}
}

func TestAnInheritedNameStandsWhileTheNewEngineTestsItsFault(t *testing.T) {
	old := linkVerdict(verdict.Named, "100.64.0.2", 0)
	e := NewEstate(1, []verdict.Verdict{old})
	for _, step := range []struct {
		now  float64
		want verdict.State
	}{{0, verdict.Named}, {59, verdict.Named}, {60, verdict.Undetermined}, {61, verdict.Undetermined}} {
		doubt := verdict.Verdict{ID: "v-9", State: verdict.Undetermined, Symptom: old.Symptom, Candidates: []verdict.Place{old.Place}, Measured: at(step.now)}
		got := e.Settle(&Cut{Time: at(step.now)}, []verdict.Verdict{doubt}, func(_, _ netip.Addr) clock.Time { return at(step.now) })
		if len(got) != 1 || got[0].ID != old.ID || got[0].State != step.want || got[0].Measured != at(step.now) {
			t.Errorf("at %v s: %+v", step.now, got)
		}
	}
}

func TestAnInheritedNameHidesNoHarmThatMayBeElsewhere(t *testing.T) {
	old, other := linkVerdict(verdict.Named, "100.64.0.2", 0), linkVerdict(verdict.Named, "100.64.0.3", 0)
	e := NewEstate(1, []verdict.Verdict{old})
	wide := verdict.Verdict{ID: "v-9", State: verdict.Undetermined, Symptom: old.Symptom, Candidates: []verdict.Place{other.Place, old.Place}}
	got := e.Settle(&Cut{Time: at(1)}, []verdict.Verdict{wide}, func(_, _ netip.Addr) clock.Time { return at(1) })
	if len(got) != 1 || len(got[0].Candidates) != 2 {
		t.Errorf("%+v", got)
	}
}
