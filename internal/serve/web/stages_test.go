package web

import (
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/affected"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// unconfirmed is a fault on a link that was drained over ten minutes ago.
func unconfirmed(now clock.Time) verdict.Verdict {
	v := fault(1, now)
	v.LastNamed, v.Candidates = &verdict.LastNamed{Place: v.Place, ASNs: v.ASNs, At: now}, []verdict.Place{v.Place}
	v.State, v.Place, v.Unconfirmed, v.Severity = verdict.Undetermined, verdict.Place{}, true, verdict.Critical
	v.Explain(verdict.Drained)
	return v
}

func expectTexts(t *testing.T, p *page, texts map[string]bool) {
	t.Helper()
	_, body, _ := strings.Cut(render(t, p).Body.String(), "<body")
	for text, want := range texts {
		if strings.Contains(body, text) != want {
			t.Errorf("%s has %q: %v", p.Template, text, !want)
		}
	}
}

func TestAnUnconfirmedRepairKeepsItsPlaceAndIsNotGreen(t *testing.T) {
	p := &page{Now: clock.Now(), Network: api.Answer{Health: api.Unconfirmed}}
	v := unconfirmed(p.Now)
	p.listIncidents([]verdict.Verdict{v}, 3, nil)
	expectTexts(t, p, map[string]bool{
		"1 repair is not confirmed": true, "last named on link 100.64.1.1 → 100.64.1.2": true, "Carrier 1 (AS64501)": true, ">unconfirmed<": true, ">pages<": false, "cleared": false,
	})
	expectTexts(t, &page{Template: "incident", Data: &incident{Verdict: &v}}, map[string]bool{
		"No repair is confirmed: ask Carrier 1 (AS64501)": true, "on link 100.64.1.1 → 100.64.1.2": true, "hopscope close v-1": true,
	})
}

func TestAClosedVerdictSaysHowAndIsNoRepair(t *testing.T) {
	v := unconfirmed(clock.Now())
	v.Close(verdict.ClosedByHand, verdict.Closing{By: hostile, Note: "card swapped"})
	shown := &page{Template: "incident", Data: &incident{Verdict: &v}}
	expectTexts(t, shown, map[string]bool{"Closed, with no repair seen": true, "card swapped": true, "cleared": false})
	v.MergedInto = "v-9"
	expectTexts(t, shown, map[string]bool{`Merged into <a href="/incidents/v-9">`: true})
}

func TestOnlyAHealthyNetworkWithSoundAgentsIsGreen(t *testing.T) {
	for _, health := range []api.Health{api.Healthy, api.Partial, api.Unknown} {
		for _, sick := range [][]string{nil, {"ams-2"}} {
			p := &page{Network: api.Answer{Health: health}}
			p.listIncidents(nil, 3, sick)
			expectTexts(t, p, map[string]bool{`id="calm"`: health == api.Healthy && sick == nil, "ams-2": sick != nil})
		}
	}
}

func TestABlindSiteSaysWhy(t *testing.T) {
	p := &page{Network: api.Answer{Answer: verdict.Answer{SitesBehind: []string{"ams"}}, Health: api.Partial, SitesBlind: []api.BlindSite{{Site: "ams", Why: "it stalls"}}}}
	p.listIncidents(nil, 3, nil)
	expectTexts(t, p, map[string]bool{"The agents at ams cannot measure: it stalls.": true, "Nothing for over a minute": false})
}

func TestTheWholeListSaysHowEachRowIsKnown(t *testing.T) {
	rows := &affectedRows{ID: "v-1"}
	rows.Summary = affected.Summary{Sites: []string{hostile}, Prefixes: 3, Measured: 1}
	rows.Rows = affected.Unadvised([]affected.Row{{Site: hostile, Measured: true}, {Site: hostile, Prefix: netip.MustParsePrefix("10.1.0.0/24")}})
	expectTexts(t, &page{Template: "affected", Data: rows}, map[string]bool{
		"3 prefixes, of which 2 by the map alone; there may be more": true, "other sites": true, ">10.1.0.0/24<": true, "Its probes met": true, "The map shows": true,
	})
}
