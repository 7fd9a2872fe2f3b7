package server

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/maintenance"
	"hopscope/internal/model/verdict"
)

func TestAWindowMarksItsVerdictsOnEveryNodeUntilItIsRemoved(t *testing.T) {
	c := startCluster(t, 3, Config{})
	for _, m := range c {
		m.stall()
	}
	c.do(post(testBatch("ams", 1, 0)), nil)
	adding := func(subject string, lasts time.Duration) client.Request {
		r := closing("", fmt.Sprintf(`{%s, "until": %q}`, subject, time.Now().Add(lasts).Format(time.RFC3339)))
		r.Path = api.PathMaintenance
		return r
	}
	for _, bad := range []client.Request{adding(`"asn": 1`, -time.Hour), adding(`"asn": -1`, time.Hour), adding(`"link": ["", "x"]`, time.Hour)} {
		if err := c.insist(bad, nil); codeOf(err) != api.Invalid {
			t.Errorf("%s gets %v", bad.Body, err)
		}
	}
	var added, again maintenance.Window
	var listed []maintenance.Window
	request := adding(`"asn": 1`, time.Hour)
	c[:1].do(request, &added)
	c[1:2].do(request, &again)
	if c[2:].do(get(api.PathMaintenance), &listed); len(listed) != 1 || listed[0].ID != added.ID || again.ID != added.ID {
		t.Fatalf("a command and its repeat gave %v and %v, and the list is %v", added, again, listed)
	}
	expect := func(state verdict.State, want string) {
		t.Helper()
		c[0].announce(verdict.Verdict{ID: "v-1", State: state, ASNs: []uint32{1}})
		for i := range c {
			var answer verdict.Answer
			if c[i:i+1].do(get(api.PathVerdicts), &answer); answer.Verdicts[0].Maintenance != want {
				t.Errorf("node %d has %+v", i, answer.Verdicts)
			}
		}
	}
	expect(verdict.Undetermined, added.ID)
	removing := client.Request{Method: http.MethodDelete, Path: api.PathMaintenance + "/" + added.ID}
	c.do(removing, nil)
	expect(verdict.Named, "")
	if err, changes := c.insist(removing, nil), must(c[2].Read(t.Context())).Changes; codeOf(err) != api.NotFound || len(changes) != 2 {
		t.Errorf("a second removal gets %v, and the history is %+v", err, changes)
	}
}

func TestAWindowThatHasEndedCanBeAddedAndTakenBack(t *testing.T) {
	c := startCluster(t, 1, Config{})
	ago := func(d time.Duration) string { return time.Now().Add(-d).Format(time.RFC3339) }
	body := fmt.Appendf(nil, `{"id": "past", "asn": 64500, "from": %q, "until": %q}`, ago(3*time.Hour), ago(time.Hour))
	c.do(client.Request{Method: http.MethodPost, Path: api.PathMaintenance, Body: body}, nil)
	c.do(client.Request{Method: http.MethodDelete, Path: api.PathMaintenance + "/past"}, nil)
	var left []maintenance.Window
	c.do(get(api.PathMaintenance), &left)
	if len(left) > 0 {
		t.Error(left)
	}
}

func TestAWindowForASiteThatDoesNotExistIsRefused(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(post(testBatch("ams", 1, 0)), nil)
	for site, want := range map[string]api.Code{"ams": "", "asm": api.Invalid} {
		body := fmt.Appendf(nil, `{"site": %q, "until": %q}`, site, time.Now().Add(time.Hour).Format(time.RFC3339))
		if err := c.insist(client.Request{Method: http.MethodPost, Path: api.PathMaintenance, Body: body}, nil); codeOf(err) != want {
			t.Errorf("%s gets %v", site, err)
		}
	}
}
