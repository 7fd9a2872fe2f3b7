package command

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"hopscope/internal/agent/uplink"
	"hopscope/internal/model/clock"
)

func TestAnAgentIsReadyOnlyWhileItsResultsArrive(t *testing.T) {
	now := clock.FromSeconds(1e9)
	for why, stats := range map[string]uplink.Stats{"not yet": {}, "for 1m0s": {Heard: now.Add(-time.Minute)}, "spool": {Heard: now, Full: true}} {
		if err := unready(stats, now); err == nil || !strings.Contains(err.Error(), why) {
			t.Errorf("%s: %v", why, err)
		}
	}
	if err := unready(uplink.Stats{Heard: now.Add(-time.Second)}, now); err != nil {
		t.Error(err)
	}
	for path, want := range map[string]int{"/healthz": http.StatusOK, "/readyz": http.StatusServiceUnavailable, "/metrics": http.StatusOK, "/": http.StatusNotFound} {
		w := httptest.NewRecorder()
		health{}.handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		if w.Code != want || path == "/metrics" && !strings.Contains(w.Body.String(), "hopscope_agent_ready 0") {
			t.Errorf("%s: %d %s", path, w.Code, w.Body)
		}
	}
}
