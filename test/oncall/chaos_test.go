//go:build long

package oncall_test

import (
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/alert"
	"hopscope/internal/serve/report"
)

const faultKey = "hopscope/" + alert.Fault + "/"

func TestReceiversAgreeWithTheVerdictsAfterRandomFaults(t *testing.T) {
	t.Parallel()
	r, routed, webhook := newRig(t), newPager(t), newPager(t)
	alertmanager := r.startAlertmanager(routed.URL)
	r.startCluster(3, "--alertmanager", alertmanager, "--webhook", webhook.URL)
	r.probe(threeTransits(600, linkLoss(50, "atl0", "a-lon", 0.2), until(65, linkLoss(30, "cab-br~cab-g1", "cab-br", 0.3))))
	r.eventually("fresh evidence", func() bool { return r.reader.Do(r.Context(), http.MethodGet, api.PathVerdicts, nil, nil) == nil })

	// This spans both starts, the repair, and the end of its page a minute later.
	r.disturb(150*time.Second, webhook)

	var answer verdict.Answer
	agree := func() bool {
		answer = verdict.Answer{}
		if r.reader.Do(r.Context(), http.MethodGet, api.PathVerdicts, nil, &answer) != nil {
			return false
		}
		var open []string
		for _, v := range answer.Verdicts {
			if v.State != verdict.Cleared && v.Severity != verdict.Info {
				open = append(open, faultKey+v.ID)
			}
		}
		slices.Sort(open)
		return len(open) > 0 && slices.Equal(open, firingIn(alertmanager)) && slices.Equal(open, webhook.firing())
	}
	defer func() {
		t.Logf("Alertmanager has %q, and the webhook %q", firingIn(alertmanager), webhook.firing())
		for _, v := range answer.Verdicts {
			t.Log(report.Verdict(&v))
		}
	}()
	r.eventually("both receivers to agree with the verdicts", agree)

	ends := 0
	for _, p := range []*pager{routed, webhook} {
		for key, at := range p.closings() {
			if id, isFault := strings.CutPrefix(key, faultKey); isFault {
				ends++
				r.expectOverBy(id, at)
			}
		}
	}
	if ends == 0 {
		t.Error("no page ended")
	}
}

// disturb does one harm at a time to a node or a receiver, and undoes it. The webhook's may outlast the next.
func (r *rig) disturb(span time.Duration, webhook *pager) {
	seed := rand.Uint64()
	r.Log("seed", seed)
	dice := rand.New(rand.NewPCG(seed, 0))
	for began := time.Now(); time.Since(began) < span; time.Sleep(2 * time.Second) {
		webhook.answer.Store([]int32{0, 0, http.StatusInternalServerError, http.StatusServiceUnavailable}[dice.IntN(4)])
		victim := []string{"node0", "node1", "node2", "alertmanager", r.nodes[r.leader()].Name}[dice.IntN(5)]
		lasts, kill := time.Duration(1+dice.IntN(7))*time.Second, dice.IntN(2) == 0
		r.Logf("%.0f s: %s is down for %v (killed: %v), and the webhook answers %d", time.Since(began).Seconds(), victim, lasts, kill, webhook.answer.Load())
		if p := r.running[victim]; kill {
			p.Kill()
			time.Sleep(lasts)
			r.start(victim, p.command[0], p.command[1:]...)
		} else {
			p.Signal(syscall.SIGSTOP)
			time.Sleep(lasts)
			p.Signal(syscall.SIGCONT)
		}
	}
	webhook.answer.Store(0)
}

// expectOverBy checks that a verdict had cleared, or left the answer, when its page was resolved.
func (r *rig) expectOverBy(id string, resolved time.Time) {
	var found api.Found
	r.eventually(id, func() bool {
		return r.reader.Do(r.Context(), http.MethodGet, api.PathVerdicts+"/"+id, nil, &found) == nil
	})
	over := found.Watermark.Std()
	switch {
	case found.State == verdict.Cleared || found.Recurrences > 0:
		over = r.became(id, verdict.Cleared)
	case !found.Dropped:
		r.Errorf("%s was resolved, and is still %s", id, found.State)
	}
	if resolved.Before(over) {
		r.Errorf("%s was resolved at %v, and lasted until %v", id, resolved, over)
	}
}

// firingIn returns the keys of all that fires in an Alertmanager, or nil if it does not answer.
func firingIn(alertmanager string) (keys []string) {
	response, err := http.Get(alertmanager + "/api/v2/alerts")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var alerts []struct{ Labels struct{ Key string } }
	_ = json.NewDecoder(response.Body).Decode(&alerts) // A broken answer has no alerts.
	for _, a := range alerts {
		keys = append(keys, a.Labels.Key)
	}
	return pagesAmong(keys)
}

// pagesAmong leaves out the warnings about verdicts that are gone, which no answer lists.
func pagesAmong(keys []string) []string {
	slices.Sort(keys)
	return slices.DeleteFunc(keys, func(key string) bool { return strings.Contains(key, alert.Unconfirmed) })
}
