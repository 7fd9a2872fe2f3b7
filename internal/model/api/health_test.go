package api

import (
	"net/url"
	"testing"
	"time"

	"pgregory.net/rapid"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

var now = clock.FromSeconds(1.8e9)

func TestHealthNeedsFreshEvidenceForTheWholeAndNoOpenVerdict(t *testing.T) {
	with := func(v verdict.Verdict) Facts { return Facts{Heard: now, Verdicts: []verdict.Verdict{v}} }
	for name, c := range map[string]struct {
		Facts
		want Health
	}{
		"calm":                  {Facts{Heard: now.Add(-6 * time.Second), Sent: 1000, Lost: 10}, Healthy},
		"one lost of a few":     {Facts{Heard: now, Sent: 5, Lost: 1}, Healthy},
		"silent":                {Facts{Heard: now.Add(-11 * time.Second), Sent: 1000}, Unknown},
		"never heard":           {Facts{}, Unknown},
		"lossy":                 {Facts{Heard: now, Sent: 1000, Lost: 11}, Lossy},
		"a part unseen":         {Facts{Heard: now, Unseen: 1}, Partial},
		"replies may cross":     {Facts{Heard: now, MayCross: 1}, AtRisk},
		"named":                 {with(verdict.Verdict{State: verdict.Named}), Faulty},
		"undetermined":          {with(verdict.Verdict{State: verdict.Undetermined, ReasonCode: verdict.TooWeak}), Faulty},
		"drained":               {with(verdict.Verdict{State: verdict.Undetermined, ReasonCode: verdict.Drained}), Unconfirmed},
		"unconfirmed":           {with(verdict.Verdict{State: verdict.Undetermined, Unconfirmed: true}), Unconfirmed},
		"cleared":               {with(verdict.Verdict{State: verdict.Cleared}), Healthy},
		"closed by an operator": {with(verdict.Verdict{State: verdict.Undetermined, Closed: &verdict.Closing{}}), Healthy},
	} {
		if c.Now = now; c.Health() != c.want {
			t.Errorf("%s: got %s, want %s", name, c.Health(), c.want)
		}
	}
}

func TestWorseFactsNeverReadHealthy(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := Facts{Now: now, Heard: now.Add(-time.Duration(rapid.IntRange(0, 20).Draw(t, "age")) * time.Second), Sent: 1000}
		f.Unseen, f.MayCross = rapid.IntRange(0, 1).Draw(t, "unseen"), rapid.IntRange(0, 1).Draw(t, "may cross")
		for range rapid.IntRange(0, 2).Draw(t, "open verdicts") {
			f.Verdicts = append(f.Verdicts, verdict.Verdict{
				State: verdict.Undetermined, ReasonCode: rapid.SampledFrom(verdict.ReasonCodes()).Draw(t, "reason"), Unconfirmed: rapid.Bool().Draw(t, "unconfirmed"),
			})
		}
		if whole := f.Unseen+f.MayCross+len(f.Verdicts) == 0 && now.Sub(f.Heard) <= 10*time.Second; whole != (f.Health() == Healthy) {
			t.Fatalf("%+v reads %s", f, f.Health())
		}
	})
}

func TestADeadHostThatIsUnlistedIsStillNoFaultOfTheNetwork(t *testing.T) {
	for scope, want := range map[verdict.Scope]bool{verdict.ScopeDestination: true, verdict.ScopeLink: false} {
		v := verdict.Verdict{State: verdict.Undetermined, ReasonCode: verdict.Unprobed, Severity: verdict.Info, LastNamed: &verdict.LastNamed{Place: verdict.Place{Scope: scope}}}
		if IsHost(&v) != want {
			t.Errorf("%s: %v", scope, !want)
		}
	}
}

func TestAnAgentThatLosesProbesOrCannotMeasureIsNotJustReporting(t *testing.T) {
	for want, a := range map[AgentState]Agent{
		AgentReporting: {Newest: now, Loss: new(0.01)}, AgentLossy: {Newest: now, Loss: new(0.6)},
		AgentBlind: {Newest: now, Blind: "it stalls"}, AgentSilent: {Newest: now.Add(-11 * time.Second), Loss: new(0.6)},
	} {
		if got := a.StateAt(now); got != want {
			t.Errorf("%+v is %s", a, got)
		}
	}
}

func TestAFilterIsReadWholeOrRefused(t *testing.T) {
	for _, query := range []string{"site=a&site=b", "limit=5", "Site=a", "asn=x"} {
		values, _ := url.ParseQuery(query)
		if q, err := ParseFilter(values, "site", "asn"); err == nil {
			t.Errorf("%s was read as %+v", query, q)
		}
	}
}
