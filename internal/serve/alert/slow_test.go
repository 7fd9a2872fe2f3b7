package alert

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/model/verdict"
)

// slowHook takes 0.1 s for each alert, and keeps nothing of a post that it does not finish.
type slowHook struct {
	status map[string]string
	// gateway, if set, is how long a proxy before it waits.
	gateway time.Duration
}

func (h slowHook) RoundTrip(r *http.Request) (*http.Response, error) {
	var m Message
	if err := json.NewDecoder(r.Body).Decode(&m); err != nil {
		return nil, err
	}
	takes := time.Duration(len(m.Alerts)) * time.Second / 10
	if h.gateway != 0 && takes > h.gateway {
		return &http.Response{StatusCode: http.StatusGatewayTimeout, Body: http.NoBody}, nil
	}
	if !wait.Sleep(r.Context(), takes) {
		return nil, r.Context().Err()
	}
	for _, a := range m.Alerts {
		h.status[a.Key] = a.Status
	}
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

func TestAWebhookTooSlowForAFullPostHearsEveryStartAndEnd(t *testing.T) {
	defer func() { poster.Transport = nil }()
	for _, gateway := range []time.Duration{0, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			hook := slowHook{map[string]string{}, gateway}
			poster.Transport = hook
			s, r := newStory(t), newReceiver(webhook, "http://hook.invalid")
			s.Leads = true
			const faults = 100
			for _, status := range []string{"firing", "resolved"} {
				state := map[string]verdict.State{"firing": verdict.Named, "resolved": verdict.Cleared}[status]
				var all []verdict.Verdict
				for i := range faults {
					all = append(all, s.become(state, func(v *verdict.Verdict) { v.ID = fmt.Sprint("v-", i) }).last)
				}
				s.wait(2 * quietFor).Answer.Verdicts = all
				for range 2 * faults {
					_, _ = r.deliver(t.Context(), s.Reading) // The full ones fail.
				}
				for _, v := range all {
					if got := hook.status["/HopscopeFault/"+v.ID]; got != status {
						t.Fatalf("%s is %q, not %s", v.ID, got, status)
					}
				}
			}
		})
	}
}
