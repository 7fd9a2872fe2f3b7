package verdict

import (
	"slices"
	"testing"

	"hopscope/internal/model/clock"
)

func at(s int) clock.Time { return clock.FromSeconds(1.8e9 + float64(s)) }

func TestSeverityFollowsTheTrafficHurt(t *testing.T) {
	for name, c := range map[string]struct {
		state State
		scope Scope
		loss  float64
		hurt  *Impact
		want  Severity
	}{
		"a busy link":                   {Named, ScopeLink, 0.03, &Impact{TrafficShare: 0.002, Sites: 3, Prefixes: 40}, Critical},
		"a link that carries a trickle": {Named, ScopeLink, 0.03, &Impact{TrafficShare: 2e-5, Sites: 1, Prefixes: 2}, Warning},
		"a link of unknown traffic":     {Named, ScopeLink, 0.03, nil, Critical},
		"the busiest host":              {Named, ScopeDestination, 1, &Impact{TrafficShare: 0.3, Sites: 5, Prefixes: 1}, Info},
		"many idle hosts":               {Named, ScopeDestination, 1, &Impact{TrafficShare: 0.01, Sites: 5, Prefixes: 4000}, Info},
		"a whole hosting centre":        {Named, ScopeDestination, 1, &Impact{TrafficShare: 0.2, Sites: 5, Prefixes: 30}, Critical},
		"a network cut off":             {Undetermined, "", 1, &Impact{TrafficShare: 0.25, Sites: 5, Prefixes: 8}, Critical},
		"one host with no neighbours":   {Undetermined, "", 1, &Impact{TrafficShare: 0.25, Sites: 5, Prefixes: 1}, Info},
		"small harm with no name":       {Undetermined, "", 0.3, &Impact{TrafficShare: 0.001, Sites: 5, Prefixes: 8}, Info},
		"faint harm with no name":       {Undetermined, "", 0.004, &Impact{TrafficShare: 0.25, Sites: 5, Prefixes: 8}, Info},
	} {
		var old *Verdict
		for _, now := range []int{10, 20} {
			v := &Verdict{State: c.state, Place: Place{Scope: c.scope}, Loss: c.loss, Impact: c.hurt, Since: at(0), Watermark: at(now)}
			if v.Follow(old); old == nil && c.state == Undetermined && v.Severity != Info {
				t.Errorf("%s did not wait for a name", name)
			}
			old = v
		}
		if old.Severity != c.want {
			t.Errorf("%s is %s", name, old.Severity)
		}
	}
}

func TestHarmThatMayBeNoneOfItsOwnWaits(t *testing.T) {
	for _, c := range []struct {
		reason ReasonCode
		after  int
		want   Severity
	}{{MayBeEcho, 600, Info}, {MayBeLimit, 30, Info}, {MayBeLimit, 60, Critical}} {
		v := Verdict{State: Undetermined, ReasonCode: c.reason, Loss: 0.3, Impact: &Impact{TrafficShare: 0.25, Sites: 5, Prefixes: 8}, Since: at(0), Watermark: at(c.after)}
		if v.Follow(&Verdict{State: Undetermined, Severity: Info, Shown: at(10)}); v.Severity != c.want {
			t.Errorf("%+v is %s", c, v.Severity)
		}
	}
}

func TestRecurrencesAreKeptWithTheIncident(t *testing.T) {
	var old *Verdict
	for burst := range 70 {
		start := 60 * burst
		for _, v := range []*Verdict{
			{State: Named, Since: at(start), Watermark: at(start + 5)},
			{State: Cleared, Since: at(start), Ended: at(start + 20), Watermark: at(start + 30)},
			{State: Cleared, Since: at(start), Watermark: at(start + 31)},
		} {
			v.Follow(old)
			old = v
		}
		if want := []Spell{{at(0), at(20)}, {at(60), at(80)}}; burst == 1 && !slices.Equal(old.Spells, want) {
			t.Errorf("got %v", old.Spells)
		}
	}
	if last := old.Spells[len(old.Spells)-1]; old.Began() != at(0) || old.Recurrences != 69 || len(old.Spells) != maxSpells ||
		last != (Spell{at(4140), at(4160)}) || old.Ended != last.To || old.Severity != Critical {
		t.Errorf("got %+v", old)
	}
}

func TestTheSeriesKeepsEveryProbeOfALongIncidentOnce(t *testing.T) {
	const length, window = 6 * 3600, 120
	var old *Verdict
	for now := 5; now <= length; now += 5 {
		v := &Verdict{State: Named, Evidence: &Evidence{}}
		for s := max(now-window, 0); s < now; s++ {
			v.Evidence.Series = append(v.Evidence.Series, Sample{Time: at(s), Sent: 10, Lost: uint64(min(s/20, 1))})
		}
		if now%1000 == 0 {
			v.Evidence = nil
		}
		v.Follow(old)
		old = v
	}
	series := old.Evidence.Series
	var sent, lost uint64
	for _, s := range series {
		sent, lost = sent+s.Sent, lost+s.Lost
	}
	if sent != 10*length || lost != length-20 || len(series) > 300 || series[19].Lost != 0 || series[20] != (Sample{Time: at(20), Sent: 10, Lost: 1}) {
		t.Errorf("%d of %d lost in %d samples, with the onset at %v", lost, sent, len(series), series[20])
	}
}

func TestARepairedOutageOfHostsDoesNotPageAgain(t *testing.T) {
	for now, want := range map[int]Severity{110: Info, 150: Critical} {
		hosts := slices.Repeat([]Verdict{{
			State: Named, Place: Place{Scope: ScopeDestination}, Severity: Info, Impact: &Impact{TrafficShare: 0.025, Sites: 5, Prefixes: 1}, Since: at(0), Watermark: at(now),
		}}, 20)
		hosts[0].State, hosts[0].Severity, hosts[0].Ended = Cleared, Critical, at(100)
		if GradeOutages(hosts); hosts[1].Severity != want {
			t.Errorf("%d s after the paging host came back, the next is %s", now-100, hosts[1].Severity)
		}
	}
}
