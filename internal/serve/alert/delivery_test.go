package alert

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const alertmanager, webhook = 0, 1

func newReceiver(kind int, address string) *receiver {
	c := Config{Alertmanagers: []string{address}, Webhooks: []string{address}, Log: slog.New(slog.DiscardHandler)}
	return c.receivers(prometheus.NewRegistry())[kind]
}

// listener stands for a receiver, which believes the last that it heard of each alert.
type listener struct {
	*story
	kind   int
	down   bool
	heard  []Alert
	firing map[string]Alert
}

func newListener(s *story, kind int) *listener {
	return &listener{story: s, kind: kind, firing: map[string]Alert{}}
}

func eitherReceiver(t *testing.T, test func(*story, *listener)) {
	for kind, name := range []string{"alertmanager", "webhook"} {
		t.Run(name, func(t *testing.T) {
			s := newStory(t)
			test(s, newListener(s, kind))
		})
	}
}

func (l *listener) faults() []Alert {
	return slices.DeleteFunc(slices.Clone(l.heard), func(a Alert) bool { return a.Name != Fault })
}

func (l *listener) shows(want string) {
	l.Helper()
	firing := slices.SortedFunc(maps.Values(l.firing), func(a, b Alert) int { return strings.Compare(a.key(), b.key()) })
	if got := describe(firing); got != want {
		l.Fatalf("the receiver shows %q, want %q", got, want)
	}
}

// sender is one run of a node.
type sender struct {
	*receiver
	to               *listener
	follows, outside bool
}

func (l *listener) sender() *sender {
	n := &sender{receiver: newReceiver(l.kind, ""), to: l}
	n.tracker.Node = "a:1"
	return n
}

// prepare reads, and returns a function that posts what was then due and reports whether anything was taken.
func (n *sender) prepare() func() bool {
	r := n.to.Reading
	r.Leads, r.Outside = !n.follows, n.outside
	firing, ended := n.due(n.tracker.Observe(r), r)
	return func() bool {
		alerts := slices.Concat(firing, ended)
		if n.to.down {
			n.posted(alerts, r.Now, io.EOF)
			return false
		}
		n.posted(alerts, r.Now, nil)
		for _, a := range alerts {
			id := a.key()
			if n.to.kind == alertmanager {
				labels := new(Config).labels(&a)
				id += labels["severity"] + labels["asn"] + labels["symptom"] + labels["scope"]
			}
			if n.to.heard, n.to.firing[id] = append(n.to.heard, a), a; a.Ends != 0 {
				delete(n.to.firing, id)
			}
		}
		return len(alerts) > 0
	}
}

func (n *sender) tell() {
	for range 3 {
		if !n.prepare()() {
			return
		}
	}
	n.to.Fatal("it posts without end")
}

func (n *sender) pass(d time.Duration) {
	for range d / time.Second {
		n.to.wait(time.Second)
		n.tell()
	}
}

func TestAnEndOutlastsAnOutageOfTheReceiverAndARestart(t *testing.T) {
	eitherReceiver(t, func(s *story, l *listener) {
		s.become(verdict.Named)
		l.sender().tell()
		l.shows("Fault/v-1 firing")
		s.become(verdict.Cleared).wait(23 * time.Hour)
		l.sender().tell()
		l.shows("")
	})
}

func TestAReceiverHearsOfAFaultThatCameAndWentWhileItWasAway(t *testing.T) {
	eitherReceiver(t, func(s *story, l *listener) {
		node := l.sender()
		l.down = true
		s.become(verdict.Named)
		node.tell()
		s.become(verdict.Cleared).wait(3 * time.Hour)
		l.down = false
		node.pass(6 * time.Minute)
		if heard := l.faults(); len(heard) != []int{alertmanager: 11, webhook: 1}[l.kind] || heard[0].Outcome != outcomeCleared {
			s.Errorf("it heard %q", describe(heard))
		}
	})
}

func TestAFaultThatGoesBackToItsFirstNetworkKeepsFiring(t *testing.T) {
	eitherReceiver(t, func(s *story, l *listener) {
		node := l.sender()
		for _, asn := range []uint32{1, 2, 1} {
			s.become(verdict.Named, ownedBy(asn))
			for range 70 {
				node.pass(time.Second)
				l.shows("Fault/v-1 firing")
			}
		}
	})
}

func TestARelapseLeavesNoEarlierPageFiring(t *testing.T) {
	s := newStory(t).become(verdict.Named)
	l := newListener(s, alertmanager)
	l.sender().tell()
	s.become(verdict.Cleared).wait(quietFor).become(verdict.Named, ownedBy(1))
	l.sender().tell()
	l.shows("Fault/v-1 firing")
}

func TestAChangeOfSymptomLeavesNoPageFiring(t *testing.T) {
	s := newStory(t).become(verdict.Named)
	l := newListener(s, alertmanager)
	l.sender().tell()
	s.become(verdict.Cleared, func(v *verdict.Verdict) { v.Symptom = verdict.Delay }).wait(quietFor)
	l.sender().tell()
	l.shows("")
}

func TestAPausedLeaderTakesBackItsLatePost(t *testing.T) {
	s := newStory(t).become(verdict.Named)
	l := newListener(s, webhook)
	old := l.sender()
	late := old.prepare()
	s.become(verdict.Cleared).wait(quietFor).Term++
	l.sender().tell()
	late()
	l.shows("Fault/v-1 firing")
	old.follows, l.down = true, true
	old.pass(3 * time.Second)
	l.down = false
	old.tell()
	l.shows("")
	s.become(verdict.Named)
	old.tell()
	l.shows("")
}

func TestALeaderThatReturnsTrustsNothingThatItSaidBefore(t *testing.T) {
	s := newStory(t).become(verdict.Named, ownedBy(1))
	l, place := newListener(s, webhook), s.last.Place
	first := l.sender()
	first.tell()
	s.become(verdict.Named, ownedBy(1)).Term++
	l.sender().tell()
	s.become(verdict.Named, ownedBy(1), func(v *verdict.Verdict) { v.Place = place }).Term++
	if first.tell(); l.firing[Fault+"/v-1"].Verdict.Links[0].Far != place.Links[0].Far {
		t.Error("the webhook still has the second place")
	}
}

func TestAnAlertThatTheHistoryNoLongerGivesIsEnded(t *testing.T) {
	eitherReceiver(t, func(s *story, l *listener) {
		node := l.sender()
		s.become(verdict.Named).drop()
		node.tell()
		l.shows([]string{webhook: "Fault/v-1 firing unconfirmed; "}[l.kind] + "RepairUnconfirmed/v-1 firing")
		s.become(verdict.Named)
		node.tell()
		l.shows("Fault/v-1 firing")
		s.become(verdict.Cleared).Changes = nil
		node.tell()
		if l.shows(""); !strings.HasSuffix(describe(l.faults()), "ended cleared") {
			s.Errorf("it heard %q", describe(l.heard))
		}
	})
}

func TestAReturningNodeDoesNotEndBlindness(t *testing.T) {
	s := newStory(t)
	l := newListener(s, alertmanager)
	returning := l.sender()
	for _, code := range []api.Code{api.Stale, ""} {
		s.refuse(code)
		returning.pass(2 * patience)
	}
	s.refuse(api.Stale)
	l.sender().pass(time.Minute)
	for range 20 {
		returning.pass(time.Second)
		l.shows("Blind firing")
	}
}

func TestAConditionIsEndedByANodeThatNeverSawItFire(t *testing.T) {
	for code, want := range map[api.Code]string{api.Stale: "Blind firing", api.NoQuorum: "NoQuorum/a:1 firing"} {
		eitherReceiver(t, func(s *story, l *listener) {
			paused := l.sender()
			paused.pass(6 * time.Minute)
			for _, next := range []*sender{l.sender(), paused} {
				s.refuse(code)
				l.sender().pass(2 * patience)
				l.shows(want)
				s.refuse("")
				next.tell()
				l.shows("")
			}
		})
	}
}

func TestAPresumedEndCannotFireOnAClockThatIsBehind(t *testing.T) {
	s := newStory(t)
	body := new(Config).forAlertmanager(s.tracker.Observe(s.Reading), s.Now).([]postable)
	if len(body) != 3 || slices.ContainsFunc(body, func(p postable) bool { return p.EndsAt > s.Now.Add(-10*time.Minute) || p.StartsAt > p.EndsAt }) {
		t.Errorf("at %v it sends %+v", s.Now, body)
	}
}

func TestARemovedNodeEndsItsAlert(t *testing.T) {
	eitherReceiver(t, func(s *story, l *listener) {
		node := l.sender()
		s.refuse(api.NoQuorum)
		node.pass(2 * patience)
		l.shows("NoQuorum/a:1 firing")
		node.outside = true
		node.pass(2 * patience)
		l.shows("")
	})
}

func TestAReadThatSpannedAPauseIsNotPosted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newStory(t).become(verdict.Named), newReceiver(alertmanager, "")
		ctx, stop := context.WithCancel(t.Context())
		reads := 0
		r.format = func([]Alert, clock.Time) any {
			if stop(); reads != 2 {
				t.Errorf("it posts from read %d", reads)
			}
			return nil
		}
		r.run(ctx, func(context.Context) Reading {
			if reads++; reads == 1 {
				time.Sleep(time.Minute)
			}
			return s.Reading
		}, func() <-chan struct{} { return nil })
	})
}

func TestAlertsGoOutWhileEveryReadIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newStory(t).become(verdict.Named), newReceiver(alertmanager, "")
		ctx, stop := context.WithTimeout(t.Context(), 20*time.Second)
		defer stop()
		posts := 0
		r.format = func([]Alert, clock.Time) any {
			posts++
			return nil
		}
		r.run(ctx, func(context.Context) Reading {
			time.Sleep(readGoodFor + time.Second)
			return s.Reading
		}, func() <-chan struct{} { return nil })
		if posts == 0 {
			t.Error("nothing was posted")
		}
	})
}

func TestAFaultWhoseStartWasTrimmedIsEndedByANodeThatNeverSawIt(t *testing.T) {
	for name, end := range map[string]func(*story){
		"": func(s *story) { s.become(verdict.Cleared).Changes = s.Changes[1:] },
		"Fault/v-1 firing unconfirmed; RepairUnconfirmed/v-1 firing": func(s *story) { s.drop().Changes, s.Past = nil, []verdict.Verdict{s.last} },
	} {
		s := newStory(t).become(verdict.Named)
		l := newListener(s, webhook)
		l.sender().tell()
		end(s)
		s.wait(quietFor)
		l.sender().tell()
		l.shows(name)
	}
}

// strictHook refuses a whole post for an end of a key that it never saw, or for the start of v-0.
func strictHook(firing map[string]bool, status int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		var m Message
		if json.NewDecoder(r.Body).Decode(&m) != nil || slices.ContainsFunc(m.Alerts, func(a Item) bool {
			return a.Status == "resolved" && !firing[a.Key] || strings.HasSuffix(a.Key, "/v-0")
		}) {
			w.WriteHeader(status)
			return
		}
		for _, a := range m.Alerts {
			firing[a.Key] = a.Status == "firing"
		}
	}
}

func TestAnAlertThatIsRefusedHoldsUpNoOther(t *testing.T) {
	for _, status := range []int{http.StatusNotFound, http.StatusInternalServerError} {
		for _, others := range [][]verdict.Verdict{nil, {{ID: "v-0", State: verdict.Named}}} {
			t.Run(fmt.Sprint(status, len(others)), func(t *testing.T) {
				firing := map[string]bool{}
				hook := httptest.NewServer(strictHook(firing, status))
				defer hook.Close()
				s, r := newStory(t), newReceiver(webhook, hook.URL)
				s.Leads = true
				for _, state := range []verdict.State{verdict.Named, verdict.Cleared} {
					s.become(state).wait(quietFor)
					s.Answer.Verdicts = append(s.Answer.Verdicts, others...)
					for range 10 {
						_, _ = r.deliver(t.Context(), s.Reading) // Some are refused for good.
					}
					if firing["/HopscopeFault/v-1"] != (state == verdict.Named) {
						t.Errorf("when it is %s the webhook has %v", state, firing)
					}
				}
			})
		}
	}
}

func TestEndsThatAreRefusedHoldUpNoPage(t *testing.T) {
	hook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); strings.Contains(string(body), "resolved") {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		}
	}))
	defer hook.Close()
	s, r := newStory(t), newReceiver(webhook, hook.URL)
	s.Leads = true
	_, refused := r.deliver(t.Context(), s.Reading)
	if idle, err := r.deliver(t.Context(), s.become(verdict.Named).Reading); refused == nil || idle || err != nil {
		t.Errorf("the ends got %v, and the page %v", refused, err)
	}
}

func TestReceiversEndUpWithTheTruthUnderRandomFaults(t *testing.T) {
	for seed := range uint64(10) {
		eitherReceiver(t, func(s *story, l *listener) {
			dice := rand.New(rand.NewPCG(seed, 0))
			nodes, paused := []*sender{l.sender(), l.sender(), l.sender()}, map[int]func() bool{}
			leader := 0
			step := func() {
				s.wait(3 * time.Second)
				for i, n := range nodes {
					if n.follows = i != leader; paused[i] == nil {
						n.tell()
					}
				}
			}
			resume := func(i int) {
				if late := paused[i]; late != nil {
					late()
					delete(paused, i)
					nodes[i].follows = i != leader
					nodes[i].tell()
				}
			}
			for range 60 {
				switch i := dice.IntN(3); dice.IntN(8) {
				case 0:
					s.become(verdict.Named, ownedBy(uint32(i+1)))
				case 1:
					s.become(verdict.Cleared).wait(time.Duration(i) * time.Minute)
				case 2:
					l.down = i == 0
				case 3:
					nodes[i] = l.sender()
					delete(paused, i)
				case 4:
					leader = i
					s.Term++
				case 5:
					paused[i] = nodes[i].prepare()
				case 6:
					resume(i)
				case 7:
					s.refuse([]api.Code{api.Stale, "", ""}[i])
				}
				step()
			}
			l.down = false
			s.refuse("")
			for i := range nodes {
				resume(i)
			}
			for range 40 {
				step()
			}
			l.shows(map[verdict.State]string{verdict.Named: "Fault/v-1 firing"}[s.last.State])
		})
	}
}
