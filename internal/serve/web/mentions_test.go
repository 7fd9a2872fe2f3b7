package web

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

func TestAnIDIsFoundWithoutItsGeneration(t *testing.T) {
	lasts := map[string]*verdict.Verdict{}
	for _, id := range []string{"v-4.0.0.1799560029", "v-41.1", "v-5.1", "v-5.2", "v-6", "v-6.1"} {
		lasts[id] = &verdict.Verdict{ID: id}
	}
	for id, want := range map[string]string{"v-4": "/incidents/v-4.0.0.1799560029", "v-5": "/history?q=v-5", "v-6": "/incidents/v-6", "v-7": "/incidents/v-7"} {
		if got := pageOfID(id, lasts); got != want {
			t.Errorf("%s leads to %s", id, got)
		}
	}
}

func TestALookUpOfASubnetOpensOnTheDirectionThatSuffered(t *testing.T) {
	over, elsewhere := fault(1, clock.Now()), fault(2, clock.Now())
	hurt := netip.MustParseAddr("100.64.1.3")
	over.State, over.Links[0].Far = verdict.Cleared, hurt
	q := api.GuessQuery("100.64.1.2/31")
	found := incidentsAt(q, map[string]*verdict.Verdict{over.ID: &over, elsewhere.ID: &elsewhere})
	if first := hurtFirst(subjectsOf(q), found)[0]; first.Far != hurt {
		t.Errorf("it charts %+v", first)
	}
	expectTexts(t, &page{Template: "lookup", Data: results{Ended: endedAmong(found, table{})}}, map[string]bool{"/incidents/v-1": true, "/incidents/v-2": false})
}

func TestNobodyIsToldToCallTheirOwnNetwork(t *testing.T) {
	p := &page{Now: clock.Now(), isHome: func(asn uint32, _ *verdict.Verdict) bool { return asn == 1 }}
	uplink, inside := fault(1, p.Now), fault(2, p.Now)
	uplink.Owners, inside.Owners = []verdict.Owner{{ASN: 2}, {ASN: 1}}, []verdict.Owner{{ASN: 1}}
	p.listIncidents([]verdict.Verdict{uplink}, 3, nil)
	expectTexts(t, p, map[string]bool{"Call AS2": true, "Call AS1": false, "own network": false})
	p.listIncidents([]verdict.Verdict{inside}, 3, nil)
	expectTexts(t, p, map[string]bool{"Call AS1": false, "Check your own network, AS1": true})
}

func TestAVerdictInAWindowIsNotTaggedAsPaging(t *testing.T) {
	p := &page{Now: clock.Now()}
	v := fault(1, p.Now)
	v.Severity, v.Maintenance = verdict.Critical, "m-1"
	p.listIncidents([]verdict.Verdict{v}, 3, nil)
	expectTexts(t, p, map[string]bool{">pages<": false, ">maintenance<": true})
}

func TestARefusalKeepsThePageAndItsForm(t *testing.T) {
	s := startSite(t)
	s.freshen = func() { s.report("ams", 1, 0) }
	s.expect("/report?asn=transit", http.StatusBadRequest, "Not understood", `<form action="/report"`, `name="asn" value="transit"`)
	s.expect("/coverage?blind=50", http.StatusOK, "Blind spots")

	request := must(http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+s.addr+"/trace", strings.NewReader("site=ams&target=192.0.2.1")))
	request.SetBasicAuth("", s.reader.Token())
	browser := http.Client{Transport: &http.Transport{TLSClientConfig: s.reader.ClientTLS(), DisableKeepAlives: true}}
	answer, err := browser.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	if kind := answer.Header.Get("Content-Type"); answer.StatusCode != http.StatusForbidden || !strings.HasPrefix(kind, "text/html") {
		t.Errorf("a reader's trace gets %s, as %s", answer.Status, kind)
	}
}
