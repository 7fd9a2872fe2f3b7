//go:build long

package oncall_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"hopscope/internal/lab/proc"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/alert"
)

// pager takes calls from Alertmanager or from Hopscope, whose bodies are alike enough.
type pager struct {
	*httptest.Server
	mu sync.Mutex
	// first holds when each "STATUS KEY" was first heard, and last each key's latest status.
	first map[string]time.Time
	last  map[string]string
	// groups has the latest status of each of Alertmanager's groups.
	groups map[string]string
	// closed holds when each key's incident was first closed.
	closed map[string]time.Time
	// answer, if set, is the status with which calls are turned away.
	answer atomic.Int32
}

func newPager(t *testing.T) *pager {
	p := &pager{first: map[string]time.Time{}, last: map[string]string{}, groups: map[string]string{}, closed: map[string]time.Time{}}
	p.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if status := p.answer.Load(); status != 0 {
			w.WriteHeader(int(status))
			return
		}
		var body struct {
			GroupKey, Status string
			Alerts           []struct {
				Status, Key string
				Labels      struct{ Key string }
			}
		}
		if json.NewDecoder(r.Body).Decode(&body) != nil {
			return // The caller was killed.
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		p.groups[body.GroupKey] = body.Status
		for _, a := range body.Alerts {
			p.last[a.Key+a.Labels.Key] = a.Status
			if cmp.Or(body.Status, a.Status) == "resolved" && p.closed[a.Key+a.Labels.Key].IsZero() {
				p.closed[a.Key+a.Labels.Key] = time.Now()
			}
			if news := a.Status + " " + a.Key + a.Labels.Key; p.first[news].IsZero() {
				p.first[news] = time.Now()
			}
		}
	}))
	t.Cleanup(p.Close)
	return p
}

func (p *pager) heard(news string) time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.first[news]
}

func (p *pager) shows(key string) string {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.last[key]
}

func (p *pager) firing() (keys []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for key, status := range p.last {
		if status == "firing" {
			keys = append(keys, key)
		}
	}
	return pagesAmong(keys)
}

func (p *pager) closings() map[string]time.Time {
	p.mu.Lock()
	defer p.mu.Unlock()
	return maps.Clone(p.closed)
}

func (r *rig) awaitPage(p *pager, news string) time.Time {
	r.Helper()
	r.eventually(news, func() bool { return !p.heard(news).IsZero() })
	return p.heard(news)
}

func shipped(name string) string {
	return string(must(os.ReadFile(filepath.Join(repository, "packaging/monitoring", name))))
}

// replaceOnce makes sure that no sample address is left for a program to call.
func (r *rig) replaceOnce(text, pattern, with string) string {
	re := regexp.MustCompile(pattern)
	if len(re.FindAllString(text, -1)) != 1 {
		r.Fatalf("%q is not in this exactly once:\n%s", pattern, text)
	}
	return re.ReplaceAllLiteralString(text, with)
}

func (r *rig) startAlertmanager(receiver string) string {
	addr := must(proc.FreeAddrs(1))[0]
	r.write("alertmanager.yml", r.replaceOnce(shipped("alertmanager.yml"), `url: .*`, "url: "+receiver))
	r.start("alertmanager", "prometheus-alertmanager", "--config.file", r.path("alertmanager.yml"),
		"--storage.path", r.path("alertmanager"), "--web.listen-address", addr, "--cluster.listen-address=")
	return "http://" + addr
}

func (r *rig) startPrometheus() string {
	addr := must(proc.FreeAddrs(1))[0]
	r.write("reader.token", r.token)
	r.write("hopscope.rules.yml", shipped("hopscope.rules.yml"))
	r.write("prometheus.yml", r.replaceOnce(shipped("prometheus.yml"), `targets: .*`, fmt.Sprintf("targets: %s", must(json.Marshal(r.addrs)))))
	r.expect("promtool", r.run("promtool", "check", "config", "prometheus.yml"), "rules found")
	r.start("prometheus", "prometheus", "--config.file", r.path("prometheus.yml"),
		"--storage.tsdb.path", r.path("prometheus"), "--web.listen-address", addr)
	return "http://" + addr
}

func hasSeries(prometheus, query string) bool {
	response, err := http.Get(prometheus + "/api/v1/query?query=" + url.QueryEscape(query))
	if err != nil {
		return false
	}
	defer response.Body.Close()
	var answer struct{ Data struct{ Result []any } }
	return json.NewDecoder(response.Body).Decode(&answer) == nil && len(answer.Data.Result) > 0
}

func (r *rig) leader() string {
	var status api.Status
	r.eventually("a leader", func() bool {
		return r.reader.Do(r.Context(), http.MethodGet, api.PathStatus, nil, &status) == nil && r.nodes[status.Leader] != nil
	})
	return status.Leader
}

func (r *rig) killLeader() { r.kill(r.leader()) }

func (r *rig) kill(addr string) {
	r.nodes[addr].Kill()
	delete(r.nodes, addr)
}

// became returns the watermark at which a verdict first had the state. A watch may see only a later one.
func (r *rig) became(id string, state verdict.State) time.Time {
	var history struct{ Changes []verdict.Verdict }
	first := -1
	r.eventually(fmt.Sprint(id, " to be ", state), func() bool {
		if r.reader.Do(r.Context(), http.MethodGet, api.PathHistory+"?id="+id, nil, &history) == nil {
			first = slices.IndexFunc(history.Changes, func(v verdict.Verdict) bool { return v.State == state })
		}
		return first >= 0
	})
	return history.Changes[first].Watermark.Std()
}

func TestAlertsSurviveFailoverAndResolve(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	routed, webhook := newPager(t), newPager(t)
	r.startCluster(5, "--alertmanager", r.startAlertmanager(routed.URL), "--webhook", webhook.URL)
	prometheus := r.startPrometheus()
	r.eventually("every node to be scraped", func() bool { return hasSeries(prometheus, `count(hopscope_stale == 1) == 5`) })
	sc := r.demoNetwork()
	r.probe(sc)
	r.eventually("fresh evidence", func() bool { return r.reader.Do(r.Context(), http.MethodGet, api.PathVerdicts, nil, nil) == nil })

	// One leader dies before the verdict, and the next at the moment of it.
	r.killLeader()
	named := r.await(verdict.Named)
	r.killLeader()
	key := "hopscope/" + alert.Fault + "/" + named.ID
	delay := r.awaitPage(routed, "firing "+key).Sub(r.became(named.ID, verdict.Named))
	t.Logf("after the verdict's watermark, Alertmanager's receiver was called in %v, and the webhook in %v",
		delay, r.awaitPage(webhook, "firing "+key).Sub(r.became(named.ID, verdict.Named)))
	if delay > 2*time.Second {
		t.Errorf("the page came %v after the verdict", delay)
	}

	r.goOn(faultAtS+30, func(atS float64) []scenario.Event { return []scenario.Event{until(atS, sc.Events[0])} })
	for _, p := range []*pager{routed, webhook} {
		if cleared, at := r.became(named.ID, verdict.Cleared), r.awaitPage(p, "resolved "+key); at.Before(cleared) {
			t.Errorf("it resolved at %v, before the fault cleared at %v", at, cleared)
		}
	}

	r.eventually("the nodes that are left to be fresh", func() bool { return hasSeries(prometheus, `count(hopscope_stale == 0) == 3`) })
	for _, metric := range regexp.MustCompile(`hopscope_\w+`).FindAllString(shipped("hopscope.rules.yml"), -1) {
		r.eventually(metric, func() bool { return hasSeries(prometheus, metric) })
	}

	r.expect("cluster list", r.ask("cluster", "list"), "no node answered", "voter")

	left := slices.DeleteFunc(slices.Clone(r.addrs), func(addr string) bool { return r.nodes[addr] == nil })
	r.kill(left[0])
	for _, p := range []*pager{routed, webhook} {
		r.awaitPage(p, "firing hopscope/"+alert.NoQuorum+"/"+left[1])
	}
	r.eventually("the rule for a cluster that is down", func() bool { return hasSeries(prometheus, `ALERTS{alertname="HopscopeDown"}`) })
	if log := string(must(os.ReadFile(r.path("alertmanager.log")))); strings.Contains(log, "Failed to validate") {
		t.Error(log)
	}
}
