package server

import (
	"bytes"
	"net/http"
	"strings"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
)

func setting(path, text string) client.Request {
	return client.Request{Method: http.MethodPut, Path: api.PathSettings + path, Body: []byte(text)}
}

func TestAListIsOverduePastItsLimit(t *testing.T) {
	c := startCluster(t, 1, Config{})
	const list = "192.0.2.0/24 AS1\n"
	overdue := func() bool { return len(c.settle().ListsOverdue) > 0 }
	c.do(setting("networks?max-age=1ns", list), nil)
	first := c[0].listAges()[0]
	c.do(setting("networks", list), nil)
	eventually(t, "the limit, which a list without one leaves as it is", overdue)
	var metrics []byte
	c.do(get("/metrics"), &metrics)
	if first.Limit != 1 || !strings.Contains(string(metrics), `hopscope_list_age_seconds{list="networks"}`) {
		t.Errorf("%+v is not among the metrics", first)
	}
	for _, limit := range []string{"24h", "0"} {
		if c.do(setting("networks?max-age="+limit, list), nil); overdue() {
			t.Errorf("it is overdue with a limit of %s", limit)
		}
	}
	if err := c.insist(setting("networks?max-age=-1h", ""), nil); codeOf(err) != api.Invalid || len(must(c[0].setting(api.Networks))) == 0 {
		t.Errorf("a bad limit gets %v", err)
	}
}

func TestAFeedSetsOnlyItsTwoListsAndConfirmsNothing(t *testing.T) {
	secret := must(auth.Parse(bytes.Repeat([]byte{1}, 32)))
	c, feed := startCluster(t, 1, Config{Credential: secret}), must(secret.Issue(auth.Feed, "feed"))
	for path, want := range map[string]api.Code{"targets": "", "networks": "", "forbidden": api.Denied, "networks?allow-shrink": api.Denied, "targets?allow-empty": api.Denied} {
		if got := c.codeAs(feed, setting(path, "192.0.2.0/24 7\n")); got != want {
			t.Errorf("%s: %q", path, got)
		}
	}
	if read, revoke := c.codeAs(feed, get(api.PathSettings+"targets")), c.codeAs(feed, revocationOf(feed.ID)); read != "" || revoke != api.Denied {
		t.Errorf("a read gets %q, and a revocation %q", read, revoke)
	}
}
