package alert

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// story is a cluster's history, told to one node's tracker.
type story struct {
	*testing.T
	Reading
	tracker Tracker
	last    verdict.Verdict
}

func newStory(t *testing.T) *story {
	s := &story{T: t, tracker: Tracker{Node: "a:1"}}
	s.Now, s.Last = clock.FromSeconds(1.8e9), func(string) (verdict.Verdict, bool) { return s.last, true }
	return s
}

func (s *story) wait(d time.Duration) *story {
	s.Now = s.Now.Add(d)
	s.Answer.Watermark = s.Now
	return s
}

func (s *story) become(state verdict.State, edits ...func(*verdict.Verdict)) *story {
	s.wait(time.Second)
	var old *verdict.Verdict
	if s.last.ID != "" {
		old = new(s.last)
	}
	s.last = verdict.Verdict{ID: "v-1", State: state, Symptom: verdict.Loss, Watermark: s.Now}
	if state == verdict.Named {
		far := netip.AddrFrom4([4]byte{10, 0, 0, byte(len(s.Changes))})
		s.last.Place = verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Far: far}}}
	}
	for _, edit := range edits {
		edit(&s.last)
	}
	s.last.Follow(old)
	s.Changes, s.Answer.Verdicts = append(s.Changes, s.last), []verdict.Verdict{s.last}
	return s
}

func (s *story) drop() *story {
	s.last.Watermark, s.Answer.Verdicts = s.Now, nil
	return s
}

func (s *story) refuse(code api.Code) *story {
	if s.Refusal = nil; code != "" {
		s.Refusal = api.Errorf(code, "because")
	}
	return s
}

func describe(alerts []Alert) string {
	var texts []string
	for _, a := range alerts {
		status := "firing"
		if a.Ends != 0 {
			status = "ended"
		}
		texts = append(texts, strings.TrimSpace(strings.TrimPrefix(a.key(), "Hopscope")+" "+status+" "+a.Outcome))
	}
	return strings.Join(texts, "; ")
}

// observe leaves out the ends of conditions that never fired.
func (s *story) observe() []Alert {
	return slices.DeleteFunc(s.tracker.Observe(s.Reading), func(a Alert) bool { return a.presumed })
}

func (s *story) expect(want string) []Alert {
	s.Helper()
	alerts := s.observe()
	if got := describe(alerts); got != want {
		s.Errorf("got %q, want %q", got, want)
	}
	return alerts
}

func TestOnlyClearingIsARepair(t *testing.T) {
	s := newStory(t)
	s.become(verdict.Undetermined).expect("")
	first := s.become(verdict.Named).expect("Fault/v-1 firing")[0]
	silent := s.become(verdict.Undetermined).wait(5 * time.Minute).expect("Fault/v-1 firing")[0]
	if silent.Starts != first.Starts || !strings.Contains(silent.Summary, "Not known to be repaired") || !strings.Contains(silent.Summary, "10.0.0.1") {
		t.Errorf("got %+v", silent)
	}
	s.tracker = Tracker{} // Another node takes over.
	s.expect("Fault/v-1 firing")
	s.become(verdict.Cleared).wait(quietFor).expect("Fault/v-1 ended cleared")
	if again := s.become(verdict.Named).expect("Fault/v-1 ended cleared; Fault/v-1 firing")[1]; again.Starts != s.Now {
		t.Errorf("the relapse starts at %v", again.Starts)
	}
	s.become(verdict.Cleared).wait(quietAgainFor).drop().expect("Fault/v-1 ended cleared; Fault/v-1 ended cleared")
	s.wait(remember + time.Second).expect("")
}

func TestAFaultLostFromSightLeavesAWarning(t *testing.T) {
	s := newStory(t)
	s.become(verdict.Named).become(verdict.Undetermined).wait(10 * time.Minute).drop()
	alerts := s.expect("RepairUnconfirmed/v-1 firing; Fault/v-1 ended unconfirmed")
	if l := new(Config).labels(&alerts[0]); l["severity"] != "warning" || l["fault_severity"] != "critical" || l["verdict"] != "v-1" {
		t.Errorf("the sample route cannot put %v with its fault", l)
	}
	s.wait(vanishedFor + time.Second).expect("RepairUnconfirmed/v-1 ended unconfirmed; Fault/v-1 ended unconfirmed")
	s.wait(remember).expect("")
}

func TestANamedVerdictIsMergedOnlyIntoAnother(t *testing.T) {
	s := newStory(t).become(verdict.Named).drop()
	s.expect("RepairUnconfirmed/v-1 firing; Fault/v-1 ended unconfirmed")
	s.Answer.Verdicts = []verdict.Verdict{{ID: "v-2", State: verdict.Named, Symptom: verdict.Loss, Watermark: s.Now}}
	s.expect("Fault/v-1 ended merged; Fault/v-2 firing")
}

func TestAMergedFaultStaysMergedWhenTheOtherIsLost(t *testing.T) {
	s := newStory(t).become(verdict.Named)
	s.become(verdict.Named, func(v *verdict.Verdict) { v.ID, v.Since = "v-2", v.Watermark }).wait(3 * time.Hour).drop()
	s.Last = func(id string) (verdict.Verdict, bool) {
		return map[string]verdict.Verdict{"v-2": s.last}[id], id == "v-2"
	}
	s.expect("Fault/v-1 ended merged; RepairUnconfirmed/v-2 firing; Fault/v-2 ended unconfirmed")
}

func TestHarmThatIsLostFromSightIsNotMergedIntoAFaultThatBeganWithIt(t *testing.T) {
	s := newStory(t)
	began := s.Now
	since := func(v *verdict.Verdict) { v.Since = began }
	s.become(verdict.Undetermined, hurting(0.25, 8), since).wait(time.Minute).become(verdict.Undetermined, hurting(0.25, 8), since)
	s.expect("Fault/v-1 firing")
	s.wait(time.Minute).become(verdict.Undetermined, hurting(0.25, 8), since, func(v *verdict.Verdict) { v.Explain(verdict.Unprobed) })
	s.wait(time.Second).drop()
	s.Answer.Verdicts = []verdict.Verdict{{ID: "v-2", State: verdict.Named, Symptom: verdict.Loss, Since: began, Watermark: s.Now}}
	s.expect("RepairUnconfirmed/v-1 firing; Fault/v-1 ended unconfirmed; Fault/v-2 firing")
}

func TestUnnamedHarmIsNotMergedIntoAFaultThatHasNothingToDoWithIt(t *testing.T) {
	s := newStory(t)
	began, link := s.Now, verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{{Far: netip.MustParseAddr("10.9.9.9")}}}
	suspecting := func(v *verdict.Verdict) { v.Since, v.Candidates = began, []verdict.Place{link} }
	s.become(verdict.Undetermined, hurting(0.25, 8), suspecting).wait(time.Minute).become(verdict.Undetermined, hurting(0.25, 8), suspecting)
	if body := new(Config).forAlertmanager(s.expect("Fault/v-1 firing"), s.Now).([]postable); !strings.Contains(body[0].Annotations["description"], "10.9.9.9. Next: ") {
		t.Errorf("the page lacks its suspect and advice: %v", body)
	}
	s.wait(time.Second).drop()
	s.Answer.Verdicts = []verdict.Verdict{{ID: "v-2", State: verdict.Named, Symptom: verdict.Loss, Since: s.Now, Watermark: s.Now}}
	s.expect("RepairUnconfirmed/v-1 firing; Fault/v-1 ended unconfirmed; Fault/v-2 firing")
	s.Answer.Verdicts[0].Place = link
	s.expect("Fault/v-1 ended merged; Fault/v-2 firing")
	s.Answer.Verdicts[0].Place, s.Answer.Verdicts[0].Since = verdict.Place{}, began
	s.expect("Fault/v-1 ended merged; Fault/v-2 firing")
}

func TestGoingBlindEndsNoFault(t *testing.T) {
	s := newStory(t).become(verdict.Named)
	s.refuse(api.Stale).expect("Fault/v-1 firing")
	s.wait(patience).expect("Blind firing; Fault/v-1 firing")
	s.refuse(api.NoQuorum).expect("")
	s.wait(patience).expect("NoQuorum/a:1 firing")
	s.refuse("").expect("NoQuorum/a:1 ended cleared; Blind ended cleared; Fault/v-1 firing")
}

func TestAnEndedConditionSaysThatItIsOver(t *testing.T) {
	for _, code := range []api.Code{api.Stale, api.NoQuorum} {
		s := newStory(t)
		s.refuse(code).observe()
		firing := s.wait(patience).observe()[0]
		if ended := s.refuse("").observe()[0]; ended.Ends == 0 || ended.Summary == firing.Summary {
			t.Errorf("%s ends with %q", ended.Name, ended.Summary)
		}
	}
}

func TestAnElectionPagesNoOne(t *testing.T) {
	s := newStory(t)
	for range 3 {
		s.refuse(api.NoQuorum).expect("")
		s.wait(patience - time.Second).expect("")
		s.refuse("").expect("")
	}
}

func TestOutboxSendsNewsAndRenewals(t *testing.T) {
	s := newStory(t)
	hook := newListener(s, webhook)
	node := hook.sender()
	node.repeat = time.Minute
	send := func(want string) {
		t.Helper()
		hook.heard = nil
		if node.tell(); describe(hook.faults()) != want {
			t.Errorf("sent %q, want %q", describe(hook.faults()), want)
		}
	}
	s.become(verdict.Named)
	send("Fault/v-1 firing")
	s.Answer.Verdicts[0].Loss = 0.5
	send("")
	s.become(verdict.Named)
	send("Fault/v-1 firing")
	s.wait(time.Minute)
	send("Fault/v-1 firing")
	// The receiver was down for long, but it had been told of the start.
	s.become(verdict.Cleared).wait(30 * time.Minute)
	send("Fault/v-1 ended cleared")
	s.wait(time.Minute)
	send("")
}

func TestLabelsHoldStillForAFaultsLife(t *testing.T) {
	s, c := newStory(t), Config{Cluster: "west"}
	var first postable
	for i, state := range []verdict.State{verdict.Named, verdict.Named, verdict.Undetermined, verdict.Cleared} {
		// The claim narrows to a border, from a segment that also touched a third network.
		s.become(state, ownedBy([][]uint32{{2, 1, bystander}, {2, 1}, nil, nil}[i]...), withBystander).wait(quietFor)
		p := c.forAlertmanager(s.observe(), s.Now).([]postable)[0]
		if i == 0 {
			first = p
		}
		if !maps.Equal(p.Labels, first.Labels) || p.Labels["asn"] != "1,2" || p.Labels["scope"] != "link" || p.StartsAt != first.StartsAt || p.EndsAt <= s.Now != (state == verdict.Cleared) {
			t.Errorf("when %s: %+v", state, p)
		}
	}
}

func TestWebhookIsRetriedAndItsAddressIsNotLogged(t *testing.T) {
	answers := []int{0, http.StatusFound, http.StatusInternalServerError, http.StatusOK}
	got := make(chan Message, 2*len(answers))
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var m Message
		if err := json.NewDecoder(r.Body).Decode(&m); err != nil {
			t.Error(err)
		}
		got <- m
		status := answers[min(len(got), len(answers))-1]
		if status == 0 {
			panic(http.ErrAbortHandler)
		}
		w.Header().Set("Location", "/elsewhere")
		w.WriteHeader(status)
	}))
	defer hook.Close()
	var log bytes.Buffer
	c := Config{Webhooks: []string{hook.URL + "/hush"}, Cluster: "west", Log: slog.New(slog.NewTextHandler(&log, nil))}
	r, s := c.receivers(prometheus.NewRegistry())[0], newStory(t).become(verdict.Named)
	r.posted(r.tracker.Observe(Reading{Now: s.Now}), s.Now, nil) // It has heard that no condition holds.
	for _, leads := range append([]bool{false}, slices.Repeat([]bool{true}, 6)...) {
		s.Leads = leads
		_, err := r.deliver(t.Context(), s.Reading)
		r.note(err)
		if !leads && len(got) > 0 {
			t.Error("a follower called the webhook")
		}
	}
	if calls, m := len(got), <-got; calls != len(answers) || m.Alerts[0].Key != "west/HopscopeFault/v-1" || m.Alerts[0].Status != "firing" {
		t.Errorf("%d calls, the first with %+v", calls, m)
	}
	if text := log.String(); strings.Contains(text, "hush") || strings.Count(text, "cannot deliver") != 1 {
		t.Errorf("logged %s", text)
	}
}

func TestAnAddressNeedsItsScheme(t *testing.T) {
	if err := (&Config{Alertmanagers: []string{"hush:9093"}}).Validate(); err == nil || strings.Contains(err.Error(), "hush") {
		t.Errorf("got %v", err)
	}
}

func ownedBy(asns ...uint32) func(*verdict.Verdict) {
	return func(v *verdict.Verdict) { v.ASNs = asns }
}

func hurting(share float64, prefixes int) func(*verdict.Verdict) {
	return func(v *verdict.Verdict) {
		v.Loss, v.Impact, v.Evidence = 0.3, &verdict.Impact{TrafficShare: share, Sites: 1, Prefixes: prefixes}, &verdict.Evidence{Sites: []string{"ams"}}
	}
}

func TestAHostThatIsOffAlertsNobody(t *testing.T) {
	s := newStory(t)
	s.become(verdict.Named, hurting(0.2, 1), func(v *verdict.Verdict) { v.Place = verdict.Place{Scope: verdict.ScopeDestination} }).expect("")
	s.become(verdict.Undetermined, hurting(0.2, 1)).wait(time.Minute).become(verdict.Undetermined, hurting(0.2, 1)).expect("")
}

func TestLargeHarmPagesOnceWithOrWithoutAName(t *testing.T) {
	s, c := newStory(t), Config{}
	s.become(verdict.Undetermined, hurting(0.25, 8)).expect("")
	alerts := s.wait(patience).become(verdict.Undetermined, hurting(0.25, 8)).expect("Fault/v-1 firing")
	first := c.forAlertmanager(alerts, s.Now).([]postable)[0]
	if l := first.Labels; l["severity"] != "critical" || l["scope"] != "undetermined" || l["site"] != "ams" || l["asn"] != "" ||
		!strings.Contains(first.Annotations["summary"], "25% of traffic") || strings.Contains(first.Annotations["summary"], "Call") {
		t.Errorf("got %+v", first)
	}
	named := c.forAlertmanager(s.become(verdict.Named, hurting(0.25, 8)).expect("Fault/v-1 firing"), s.Now).([]postable)[0]
	if !maps.Equal(named.Labels, first.Labels) || !strings.Contains(named.Annotations["summary"], "Call") {
		t.Errorf("got %+v", named)
	}
}

func TestAPageThatStartsUnnamedGetsItsNetwork(t *testing.T) {
	eitherReceiver(t, func(s *story, l *listener) {
		node := l.sender()
		s.become(verdict.Undetermined, hurting(0.25, 8)).wait(2*patience).become(verdict.Undetermined, hurting(0.25, 8)).expect("Fault/v-1 firing")
		node.tell()
		// Narrowing, and losing the name again, change nothing more.
		for _, asns := range [][]uint32{{7, 8, bystander}, {7, 8}, nil, {7, 8}} {
			state := map[bool]verdict.State{true: verdict.Named, false: verdict.Undetermined}[asns != nil]
			body := new(Config).forAlertmanager(s.become(state, hurting(0.25, 8), ownedBy(asns...), withBystander).expect("Fault/v-1 ended replaced; Fault/v-1 firing"), s.Now).([]postable)
			if was, is := body[0].Labels, body[1].Labels; is["asn"] != "7,8" || is["scope"] != "link" || is["key"] != was["key"] {
				s.Errorf("the labels go from %v to %v", was, is)
			}
			node.tell()
			l.shows("Fault/v-1 firing")
		}
		if heard := describe(l.faults()); strings.Contains(heard, "ended") != (l.kind == alertmanager) || !strings.HasPrefix(heard, "Fault/v-1 firing; Fault/v-1 firing") {
			s.Errorf("it heard %q", heard)
		}
	})
}

func TestAFaultThatGrowsOrChangesHandsPagesAnew(t *testing.T) {
	s, c := newStory(t), Config{}
	s.become(verdict.Named, hurting(1e-5, 2), ownedBy(1)).expect("Fault/v-1 firing")
	s.become(verdict.Named, hurting(0.1, 90), ownedBy(1)).expect("Fault/v-1 ended replaced; Fault/v-1 firing")
	alerts := s.become(verdict.Named, hurting(1e-5, 2), ownedBy(2)).expect("Fault/v-1 ended replaced; Fault/v-1 ended replaced; Fault/v-1 firing")
	var got []string
	for _, p := range c.forAlertmanager(alerts, s.Now).([]postable) {
		got = append(got, p.Labels["severity"]+" "+p.Labels["asn"])
	}
	if !slices.Equal(got, []string{"warning 1", "critical 1", "critical 2"}) {
		t.Errorf("got %q", got)
	}
	hook := newListener(s, webhook)
	hook.sender().tell()
	if got := describe(hook.faults()); got != "Fault/v-1 firing" {
		t.Errorf("the webhook hears %q", got)
	}
}

func TestTroubleInEachMinuteIsOnePage(t *testing.T) {
	s := newStory(t)
	hook := newListener(s, webhook)
	node := hook.sender()
	node.repeat = time.Hour
	pass := func(seconds int) { node.pass(time.Duration(seconds) * time.Second) }
	for range 5 {
		s.become(verdict.Named, func(v *verdict.Verdict) { v.Links = nil })
		pass(19)
		s.become(verdict.Cleared)
		pass(39)
	}
	pass(60)
	if sent := hook.faults(); describe(sent) != "Fault/v-1 firing; Fault/v-1 ended cleared" || !strings.Contains(sent[1].Summary, "5 spells") {
		t.Errorf("sent %s, the last saying %q", describe(sent), sent[len(sent)-1].Summary)
	}
}

func TestASegmentPagesAtOnceAndNoBystanderCanSilenceIt(t *testing.T) {
	s, c := newStory(t), Config{}
	alerts := s.become(verdict.Named, hurting(0.25, 8), ownedBy(1, 2), func(v *verdict.Verdict) { v.Bystanders = []uint32{1} }).expect("Fault/v-1 firing")
	if l := c.forAlertmanager(alerts, s.Now).([]postable)[0].Labels; l["severity"] != "critical" || l["asn"] != "2" {
		t.Errorf("got %v", l)
	}
	s.become(verdict.Named, hurting(0.25, 8), ownedBy(2)).expect("Fault/v-1 firing")
}
