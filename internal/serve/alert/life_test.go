package alert

import (
	"encoding/json"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/auth"
	"hopscope/internal/model/verdict"
)

func unconfirmed(v *verdict.Verdict) {
	v.Unconfirmed = true
	v.Explain(verdict.Drained)
}

func closed(code verdict.ReasonCode, into string) func(*verdict.Verdict) {
	return func(v *verdict.Verdict) {
		v.Close(code, verdict.Closing{At: v.Watermark, By: "ops", Note: "ticket 7"})
		v.MergedInto = into
	}
}

// hook is a webhook that does as the manual says, and gets real posts.
type hook struct {
	*story
	url   string
	items map[string]Item
}

func newHook(s *story) *hook {
	h := &hook{story: s, items: map[string]Item{}}
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var m Message
		if err := json.NewDecoder(r.Body).Decode(&m); err != nil {
			s.Error(err)
		}
		for _, item := range m.Alerts {
			h.items[item.Key] = item
		}
		maps.DeleteFunc(h.items, func(key string, item Item) bool {
			return m.Open != nil && item.Verdict != nil && item.Status == "firing" && item.StartsAt < m.Open.At && !slices.Contains(m.Open.Keys, key)
		})
	}))
	s.Cleanup(server.Close)
	h.url = server.URL
	return h
}

// shows has a new leader tell all, and checks what the webhook then holds for the fault.
func (h *hook) shows(want string) {
	h.Helper()
	h.Leads = true
	for r, idle, err := newReceiver(webhook, h.url), false, error(nil); !idle; {
		if idle, err = r.deliver(h.Context(), h.Reading); err != nil {
			h.Fatal(err)
		}
	}
	item := h.items["/"+Fault+"/v-1"]
	if got := strings.TrimSpace(item.Status + " " + item.Severity + " " + item.Outcome); got != want {
		h.Errorf("the webhook shows %q, want %q", got, want)
	}
}

func TestAFaultLostFromSightIsNotShownAsResolved(t *testing.T) {
	for name, lose := range map[string]func(*story){
		"unconfirmed": func(s *story) { s.become(verdict.Undetermined, unconfirmed).wait(23 * time.Hour) },
		"vanished":    func(s *story) { s.drop() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHook(newStory(t).become(verdict.Named))
			h.shows("firing critical")
			lose(h.story)
			h.shows("firing warning unconfirmed")
			h.expect("RepairUnconfirmed/v-1 firing; Fault/v-1 ended unconfirmed")
			h.become(verdict.Named)
			h.shows("firing critical")
		})
	}
}

func TestEachWayOfEndingHasItsOutcome(t *testing.T) {
	for code, outcome := range map[verdict.ReasonCode]string{"": "cleared", verdict.ClosedByHand: "closed_by_hand", verdict.NoFault: "no_fault", verdict.LongerRoute: "longer_route", verdict.Expired: "unconfirmed"} {
		for _, lost := range []bool{false, true} {
			h, want := newHook(newStory(t).become(verdict.Named)), "Fault/v-1 ended "+outcome
			if lost {
				h.become(verdict.Undetermined, unconfirmed).wait(time.Hour)
				want = "RepairUnconfirmed/v-1 ended " + outcome + "; Fault/v-1 ended unconfirmed"
			}
			if code == "" {
				h.become(verdict.Cleared).wait(quietFor)
			} else {
				h.become(verdict.Undetermined, closed(code, ""))
			}
			h.expect(want)
			h.Past = []verdict.Verdict{h.last}
			if first := h.drop().wait(time.Hour).expect(want)[0]; code == verdict.ClosedByHand && !strings.Contains(first.Summary, "by ops, with no proof of repair (ticket 7)") {
				t.Errorf("the summary is %q", first.Summary)
			}
			h.shows("resolved critical " + outcome)
			h.wait(remember).expect("")
		}
	}
}

// several tells a story of several verdicts.
type several struct {
	*story
	versions map[string]verdict.Verdict
}

func (s *several) set(id string, state verdict.State, edits ...func(*verdict.Verdict)) *story {
	s.last = s.versions[id]
	s.become(state, append(edits, func(v *verdict.Verdict) { v.ID = id })...)
	s.versions[id], s.Answer.Verdicts = s.last, nil
	for _, id := range slices.Sorted(maps.Keys(s.versions)) {
		s.Answer.Verdicts = append(s.Answer.Verdicts, s.versions[id])
	}
	return s.story
}

func TestAMergeEndsAPageOnlyOnceTheOtherIsAsLoud(t *testing.T) {
	start := func() *several {
		s := &several{newStory(t), map[string]verdict.Verdict{}}
		s.set("v-1", verdict.Named)
		s.set("v-2", verdict.Undetermined)
		s.set("v-1", verdict.Undetermined, closed(verdict.Merged, "v-2")).wait(time.Hour).expect("Fault/v-1 firing")
		return s
	}
	if merged := start().set("v-2", verdict.Named).expect("Fault/v-1 ended merged; Fault/v-2 firing")[0]; !strings.Contains(merged.Summary, "part of v-2") {
		t.Errorf("the summary is %q", merged.Summary)
	}
	start().set("v-2", verdict.Cleared).wait(quietFor).expect("Fault/v-1 ended cleared")
	start().set("v-2", verdict.Undetermined, closed(verdict.ClosedByHand, "")).expect("Fault/v-1 ended closed_by_hand")
}

func TestAFaultThatHasPagedFiresUntilItEnds(t *testing.T) {
	for seed := range uint64(300) {
		dice, s := rand.New(rand.NewPCG(seed, 0)), &several{newStory(t), map[string]verdict.Verdict{}}
		open, paged := []string{"v-1", "v-2", "v-3", "v-4"}, map[string]bool{}
		for _, id := range open {
			s.set(id, verdict.Undetermined)
		}
		for len(open) > 0 {
			i := dice.IntN(len(open))
			switch id, other := open[i], open[dice.IntN(len(open))]; dice.IntN(7) {
			case 0, 1:
				s.set(id, verdict.Named)
				paged[id] = true
			case 2:
				s.set(id, verdict.Undetermined, unconfirmed)
			case 3:
				s.set(id, verdict.Cleared).wait(quietFor)
				open = slices.Delete(open, i, i+1)
			case 4, 5:
				if other != id {
					s.set(id, verdict.Undetermined, closed(verdict.Merged, other))
					open, paged[other] = slices.Delete(open, i, i+1), paged[other] || paged[id]
				}
			}
			firing := slices.ContainsFunc(s.wait(20*time.Second).observe(), func(a Alert) bool { return a.Ends == 0 })
			if want := slices.ContainsFunc(open, func(id string) bool { return paged[id] }); firing != want {
				t.Fatalf("seed %d: with %v open and %v paged: %s", seed, open, paged, describe(s.observe()))
			}
		}
	}
}

func TestAPageFromALostHistoryIsEndedByTheListOfOpenOnes(t *testing.T) {
	h := newHook(newStory(t).become(verdict.Named))
	h.shows("firing critical")
	h.story = newStory(t).wait(time.Minute).refuse("no_quorum")
	h.shows("firing critical")
	// The nodes that recover never had that verdict.
	h.refuse("")
	h.shows("")
}

func TestACredentialWarnsAndThenPagesBeforeItExpires(t *testing.T) {
	const day = 24 * time.Hour
	eitherReceiver(t, func(s *story, l *listener) {
		node := l.sender()
		node.follows, s.FirstToExpire = true, auth.Principal{Role: auth.Agent, Name: "ams-1", Expires: s.Now.Add(40 * day).Std()}
		for _, want := range []verdict.Severity{"", verdict.Warning, verdict.Warning, verdict.Critical, verdict.Critical} {
			s.wait(9 * day)
			node.tell()
			var got verdict.Severity
			for _, a := range l.firing {
				got += a.Severity()
			}
			if got != want {
				s.Errorf("with %v left it shows %q", s.FirstToExpire.Expires.Sub(s.Now.Std()), got)
			}
		}
		s.FirstToExpire.Expires = s.Now.Add(auth.DefaultLife).Std()
		node.tell()
		l.shows("")
	})
}

// The solver had cleared it by the time that it heard of the command.
func TestAVerdictThatClearsJustAfterItWasClosedStaysClosed(t *testing.T) {
	h := newHook(newStory(t).become(verdict.Named).become(verdict.Undetermined, closed(verdict.ClosedByHand, "")).become(verdict.Cleared))
	h.shows("resolved critical closed_by_hand")
}

func TestAWebhookGetsNoEvidenceOrRecord(t *testing.T) {
	h := newHook(newStory(t).become(verdict.Named, hurting(0.1, 8), func(v *verdict.Verdict) { v.Record = new(verdict.Record) }))
	h.shows("firing critical")
	if v := h.items["/"+Fault+"/v-1"].Verdict; v.Evidence != nil || v.Record != nil {
		t.Errorf("it gets %+v", v)
	}
}
