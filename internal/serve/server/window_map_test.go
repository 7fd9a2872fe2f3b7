package server

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/model/api"
	"hopscope/internal/model/maintenance"
)

func TestAWindowKeepsWhatIsKnownOfItsLink(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.do(client.Request{Method: http.MethodPut, Path: "/v1/settings/aliases", Body: []byte("100.64.0.1 100.64.9.10\n")}, nil)
	c.do(post(traced(testBatch("ams", 1, 0), "100.64.0.1", "100.64.0.2")), nil)
	c.settle()
	add := func(a, b string) (added maintenance.Window) {
		body := fmt.Appendf(nil, `{"link": [%q, %q], "until": %q}`, hopAt(a), hopAt(b), time.Now().Add(time.Hour).Format(time.RFC3339))
		c.do(client.Request{Method: http.MethodPost, Path: api.PathMaintenance, Body: body}, &added)
		return added
	}
	if w := add("0.1", "0.2"); !w.Mapped.Hops {
		t.Errorf("two hops give %+v", w.Mapped)
	}
	if w := add("9.10", "9.57"); w.Mapped.Hops || !slices.Equal(w.Mapped.Aliases[hopAt("9.10")], []netip.Addr{hopAt("0.1")}) {
		t.Errorf("two ends give %+v", w.Mapped)
	}
}

func TestAWindowLearnsLaterAliases(t *testing.T) {
	c := startCluster(t, 1, Config{})
	c.settle()
	body := fmt.Appendf(nil, `{"link": ["100.64.9.10", "100.64.9.57"], "until": %q}`, time.Now().Add(time.Hour).Format(time.RFC3339))
	c.do(client.Request{Method: http.MethodPost, Path: api.PathMaintenance, Body: body}, nil)
	for _, alias := range []netip.Addr{hopAt("0.1"), hopAt("0.2")} {
		c.do(client.Request{Method: http.MethodPut, Path: "/v1/settings/aliases", Body: fmt.Appendf(nil, "%v 100.64.9.10", alias)}, nil)
		commands := c[0].commandCount()
		eventually(t, "the window to have the new alias alone", func() bool {
			var windows []maintenance.Window
			c.do(get(api.PathMaintenance), &windows)
			return slices.Equal(windows[0].Mapped.Aliases[hopAt("9.10")], []netip.Addr{alias})
		})
		if c[0].commandCount() != commands {
			t.Error("that counted as a command, and so could overtake an operator's")
		}
	}
}
