//go:build long

package oncall_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/serve/alert"
)

// onsetS is when the faults of a run on the wall clock begin, and watchS how long they are then watched.
const onsetS, watchS = 70, 60

// onCall is the receiver that the sample alertmanager.yml pages.
type onCall struct {
	mu    sync.Mutex
	pages []notice
}

type notice struct {
	Status, Fingerprint string
	Labels, Annotations map[string]string
	heard               time.Time
	// group is what a pager knows an incident by.
	group string
	// fingerprints are those that a page has had: one, and another once it got its network.
	fingerprints []string
}

// repeats reports whether it is an earlier alert, or only gives that one its network.
func (a notice) repeats(p notice) bool {
	return slices.Contains(p.fingerprints, a.Fingerprint) || p.group == a.group && p.Labels["asn"] == "" && a.Labels["asn"] != ""
}

func (o *onCall) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var body struct {
		Alerts   []notice
		GroupKey string
	}
	_ = json.NewDecoder(r.Body).Decode(&body) // A broken call has no alerts.
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, a := range body.Alerts {
		a.group = body.GroupKey
		// A new cluster is blind until its agents start.
		if a.Labels["alertname"] != "HopscopeFault" {
			continue
		}
		if i := slices.IndexFunc(o.pages, a.repeats); i < 0 {
			a.heard, a.fingerprints = time.Now(), []string{a.Fingerprint}
			o.pages = append(o.pages, a)
		} else if p := &o.pages[i]; !slices.Contains(p.fingerprints, a.Fingerprint) {
			p.Labels, p.fingerprints = a.Labels, append(p.fingerprints, a.Fingerprint)
		}
	}
}

// page runs events on three-transits with a node and Alertmanager, and returns who was paged.
func (r *rig) page(prepare func(amtool func(...string) string), events ...scenario.Event) (pages []notice, amtool func(...string) string) {
	staff := new(onCall)
	receiver := httptest.NewServer(staff)
	r.Cleanup(receiver.Close)
	alertmanager := r.startAlertmanager(receiver.URL)
	amtool = func(args ...string) string {
		return r.run("amtool", append(args, "--alertmanager.url", alertmanager)...)
	}
	r.awaitReady(alertmanager)
	prepare(amtool)
	r.startCluster(1, "--alertmanager", alertmanager)
	onset := time.Now().Add(onsetS * time.Second)
	r.probe(threeTransits(600, events...))
	time.Sleep(time.Until(onset.Add(watchS * time.Second)))
	staff.mu.Lock()
	defer staff.mu.Unlock()
	for _, p := range staff.pages {
		r.Logf("paged within %.1f s: %v %s", p.heard.Sub(onset).Seconds(), p.Labels, p.Annotations["summary"])
	}
	return slices.Clone(staff.pages), amtool
}

func (r *rig) awaitReady(alertmanager string) {
	r.eventually("Alertmanager", func() bool {
		response, err := http.Get(alertmanager + "/-/ready")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
}

// A pager has one incident for each group, and closes it when the group is resolved.
func TestTheSampleRouteKeepsOneIncidentOpenUntilAFaultIsGivenUp(t *testing.T) {
	t.Parallel()
	r, p := newRig(t), newPager(t)
	alertmanager := r.startAlertmanager(p.URL)
	r.awaitReady(alertmanager)
	send := func(name, id string, more ...string) {
		r.run("amtool", append([]string{"alert", "add", "--alertmanager.url", alertmanager, "--start", "2020-01-01T00:00:00Z",
			"alertname=" + name, "cluster=c", "key=" + name + "/" + id, "verdict=" + id}, more...)...)
	}
	const ended = "--end=2020-01-01T00:01:00Z"
	send(alert.Fault, "v-1", "severity=critical")
	r.awaitPage(p, "firing "+alert.Fault+"/v-1")
	send(alert.Unconfirmed, "v-2", "severity=warning", "fault_severity=warning")
	send(alert.Fault, "v-1", "severity=critical", "asn=7")
	send(alert.Fault, "v-1", "severity=critical", ended)
	send(alert.Unconfirmed, "v-1", "severity=warning", "fault_severity=critical")
	send(alert.Fault, "v-1", "severity=critical", "asn=7", ended)
	r.awaitPage(p, "resolved "+alert.Fault+"/v-1")
	p.mu.Lock()
	defer p.mu.Unlock()
	if got := slices.Collect(maps.Values(p.groups)); !slices.Equal(got, []string{"firing"}) {
		t.Errorf("the pager's incidents are %v", p.groups)
	}
}

// How soon they page is held in virtual time, where a busy machine cannot matter.
func TestAlertmanagerPagesOnceForAnOutage(t *testing.T) {
	t.Parallel()
	for _, o := range outages(onsetS) {
		t.Run(o.name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			if pages, _ := r.page(func(func(...string) string) {}, o.events...); len(pages) != o.pages {
				t.Errorf("%d pages, want %d", len(pages), o.pages)
			}
			r.expect("verdicts", r.ask("verdicts"), "of traffic")
		})
	}
}

func TestASilenceOnOneNetworkHidesItsFaultsAndNoOthers(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	pages, amtool := r.page(func(amtool func(...string) string) {
		amtool("silence", "add", `asn=~"(.+,)?64501(,.+)?"`, "--duration", "4h", "--author", "test", "--comment", "maintenance")
	}, linkLoss(onsetS, "atl0", "a-lon", 0.2), linkLoss(onsetS, "c-fra~c-x2", "c-fra", 0.2))
	if len(pages) != 1 || !strings.Contains(pages[0].Labels["asn"], "64503") {
		t.Errorf("want one page, for AS64503")
	}
	r.expect("the silenced alerts", amtool("alert", "query", "--silenced", "--output", "extended"), `asn="64501"`)
}
