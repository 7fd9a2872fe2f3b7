package alert

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// weather tells a story of faults that begin at about one time.
type weather struct {
	several
	began clock.Time
}

func newWeather(t *testing.T) *weather {
	s := newStory(t)
	return &weather{several{s, map[string]verdict.Verdict{}}, s.Now}
}

// link names a link out of 10.0.router.1 that failed some time after the first. An asn of 0 is none.
func (w *weather) link(n, router int, asn uint32, after time.Duration) *weather {
	w.set(fmt.Sprint("v-", n), verdict.Named, func(v *verdict.Verdict) {
		v.Links = []verdict.Link{{Near: netip.AddrFrom4([4]byte{10, 0, byte(router), 1}), Far: netip.AddrFrom4([4]byte{10, 1, byte(n), 1})}}
		if v.Since = w.began.Add(after); asn != 0 {
			ownedBy(asn)(v)
		}
	})
	return w
}

func (w *weather) critical() []Alert {
	return slices.DeleteFunc(w.observe(), func(a Alert) bool { return a.Severity() != verdict.Critical })
}

func (w *weather) pages(want string) []Alert {
	w.Helper()
	if got := describe(w.critical()); got != want {
		w.Fatalf("the pages are %q, want %q", got, want)
	}
	return w.critical()
}

func TestFaultsThatBeginTogetherAtOneRouterOrInOneNetworkShareAPage(t *testing.T) {
	const one, both = "Fault/v-1 firing", "Fault/v-1 firing; Fault/v-2 firing"
	newWeather(t).link(1, 1, 0, 0).link(2, 2, 0, 0).pages(both)
	newWeather(t).link(1, 1, 7, 0).link(2, 2, 8, 0).pages(both)
	newWeather(t).link(1, 1, 7, 0).link(2, 1, 7, together+time.Second).pages(both)
	newWeather(t).link(1, 1, 7, 0).link(2, 2, 7, 0).pages(one)

	w := newWeather(t).link(1, 1, 0, 0).link(2, 1, 0, 0)
	w.wait(time.Hour)
	w.pages(one)
	if labels := new(Config).labels(&w.expect(both)[1]); labels["severity"] != "warning" || labels["under"] != "/HopscopeFault/v-1" {
		t.Errorf("the second has the labels %v", labels)
	}
	w.set("v-1", verdict.Cleared).wait(2 * remember)
	if page := w.pages(one)[0]; !strings.Contains(page.Summary, "v-2") {
		t.Errorf("the page says %q", page.Summary)
	}
	w.set("v-2", verdict.Cleared).wait(quietFor)
	w.pages("Fault/v-1 ended cleared")
}

func TestAStormPagesThreeTimesAndALaterFaultOnceMore(t *testing.T) {
	w := newWeather(t)
	for n := 1; n <= 40; n++ {
		w.link(n, n, uint32(n), 0)
	}
	storm := w.pages("Fault/v-1 firing; Fault/v-2 firing; Storm/v-3 firing")[2]
	if labels := new(Config).labels(&storm); labels["asn"]+labels["site"]+labels["verdict"] != "" {
		t.Errorf("a silence could match %v", labels)
	}
	w.link(41, 41, 41, 30*time.Second).link(1, 50, 50, 0).pages("Fault/v-1 firing; Fault/v-2 firing; Fault/v-41 firing; Storm/v-3 firing")
	for n := 1; n < 40; n++ {
		w.set(fmt.Sprint("v-", n), verdict.Cleared)
	}
	w.wait(time.Hour)
	w.pages("Fault/v-1 ended cleared; Fault/v-2 ended cleared; Fault/v-41 firing; Storm/v-3 firing")
	w.set("v-40", verdict.Undetermined, unconfirmed)
	w.pages("Fault/v-1 ended cleared; Fault/v-2 ended cleared; Fault/v-41 firing; Storm/v-3 firing")
	w.set("v-40", verdict.Undetermined, unconfirmed, closed(verdict.Expired, ""))
	w.pages("Fault/v-1 ended cleared; Fault/v-2 ended cleared; Fault/v-41 firing; Storm/v-3 ended unconfirmed")
}

func TestAnEventPagesAtMostThreeTimesAndNoOpenFaultLacksAPage(t *testing.T) {
	for seed := range uint64(200) {
		dice, w, paged := rand.New(rand.NewPCG(seed, 0)), newWeather(t), map[string]bool{}
		var open []string
		for n := 1; n == 1 || len(open) > 0; n++ {
			if n == 1 || n < 20 && dice.IntN(3) > 0 {
				open = append(open, fmt.Sprint("v-", n))
				w.link(n, dice.IntN(6), dice.Uint32N(4), 0)
			} else {
				i := dice.IntN(len(open))
				w.set(open[i], verdict.Cleared).wait(time.Duration(dice.IntN(2)) * quietFor)
				open = slices.Delete(open, i, i+1)
			}
			firing := map[string]bool{}
			for _, a := range w.critical() {
				paged[fmt.Sprint(a.key(), a.Starts)], firing[a.key()] = true, a.Ends == 0
			}
			for _, id := range open {
				if !slices.ContainsFunc(w.observe(), func(a Alert) bool { return a.Name == Fault && a.Subject == id && (firing[a.key()] || firing[a.Under]) }) || len(paged) > 3 {
					t.Fatalf("seed %d: %s is open, after %d pages: %s", seed, id, len(paged), describe(w.critical()))
				}
			}
		}
	}
}

func TestAFaultThatAlertsAnewIsNotCountedTowardsAStorm(t *testing.T) {
	two := func() *weather { return newWeather(t).link(1, 1, 7, 0).link(2, 2, 8, 0) }
	end := func(w *weather, n int, how func(*verdict.Verdict)) *weather {
		w.set(fmt.Sprint("v-", n), verdict.Undetermined, how, func(v *verdict.Verdict) { v.Since = w.began })
		return w
	}
	end(two(), 2, unconfirmed).link(2, 2, 8, 0).pages("Fault/v-1 firing; Fault/v-2 ended unconfirmed; Fault/v-2 firing")

	w, want := two(), "Fault/v-1 firing; "
	for n := 2; n < 2+stormFaults; n++ {
		want += fmt.Sprintf("Fault/v-%d ended closed_by_hand; ", n)
		end(w, n, closed(verdict.ClosedByHand, "")).link(n+1, 2, 8, 0).pages(want + fmt.Sprintf("Fault/v-%d firing", n+1))
	}
	pages := w.link(11, 3, 9, 0).pages(want + "Fault/v-10 firing; Storm/v-11 firing")
	if summary := pages[len(pages)-1].Summary; !strings.HasPrefix(summary, "3 faults") {
		t.Errorf("the storm says %q", summary)
	}
}

// link6 names the IPv6 counterpart of another verdict.
func (w *weather) link6(n, of int, asn uint32, after time.Duration) *weather {
	w.set(fmt.Sprint("v-", n), verdict.Named, func(v *verdict.Verdict) {
		v.Links, v.Counterpart = []verdict.Link{{Far: netip.MustParseAddr(fmt.Sprintf("2001:db8:%d::1", n))}}, fmt.Sprint("v-", of)
		if v.Since = w.began.Add(after); asn != 0 {
			ownedBy(asn)(v)
		}
	})
	return w
}

func TestBothVersionsOfIPShareAPageUnlessTheyNeedDifferentCalls(t *testing.T) {
	const one, both = "Fault/v-1 firing", "Fault/v-1 firing; Fault/v-2 firing"
	newWeather(t).link(1, 1, 0, 0).link6(2, 1, 0, 0).pages(one)
	newWeather(t).link(1, 1, 7, 0).link6(2, 1, 7, 2*together).pages(one)
	newWeather(t).link(1, 1, 7, 0).link6(2, 1, 8, 0).pages(both)
	newWeather(t).link(1, 1, 0, 0).link6(2, 1, 8, 0).pages(both)
	newWeather(t).link(1, 1, 0, 0).link(2, 2, 0, 0).link6(3, 1, 0, 0).link6(4, 2, 0, 0).pages(both)
}
