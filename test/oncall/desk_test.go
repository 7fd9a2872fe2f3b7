//go:build long

package oncall_test

import (
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/alert"
	"hopscope/internal/serve/report"
)

func threeTransits(durationS float64, events ...scenario.Event) *scenario.Scenario {
	sc := must(scenario.Load("testdata/three-transits.yaml"))
	sc.DurationS, sc.Events = durationS, events
	return sc
}

func linkLoss(atS float64, link, from string, loss float64) scenario.Event {
	return scenario.Event{AtS: atS, Kind: scenario.LinkLoss, Link: link, From: from, Loss: loss}
}

func hostOff(atS float64, prefix string) scenario.Event {
	return scenario.Event{AtS: atS, Kind: scenario.TargetLoss, Prefix: netip.MustParsePrefix(prefix), Loss: 1}
}

func until(untilS float64, e scenario.Event) scenario.Event {
	e.UntilS = untilS
	return e
}

// desk takes answers in virtual time through the cluster's own state and tracker, and keeps what would page.
type desk struct {
	*state.State
	tracker alert.Tracker
	start   clock.Time
	// pages has each critical alert as it last stood, and seen each verdict.
	pages []page
	seen  map[string]verdict.Verdict
}

type page struct {
	alert.Alert
	atS float64
}

func newDesk(start clock.Time) *desk {
	return &desk{State: state.New(), start: start, seen: map[string]verdict.Verdict{}}
}

func (d *desk) hear(a verdict.Answer) {
	cut := d.Apply(state.CutEntry(a.Watermark)).Work.Cut
	if cut == nil {
		return
	}
	d.Apply(must(state.AnswerEntry(state.Solved{Cut: *cut, Verdicts: a.Verdicts}, d.Latest())))
	record := d.Record()
	for _, v := range record.Verdicts {
		d.seen[v.ID] = v
	}
	for _, sent := range d.tracker.Observe(alert.Reading{Now: a.Watermark, Answer: record.Answer(a.Watermark), Changes: record.Changes, Last: record.Verdict}) {
		if sent.Name != alert.Fault && sent.Name != alert.Storm || sent.Labelled.Graded() != verdict.Critical {
			continue
		}
		// An alert that is replaced only to give it a network stays in the same incident.
		same := func(p page) bool {
			return p.Name == sent.Name && p.Subject == sent.Subject && (p.Starts == sent.Starts || p.Ends == sent.Starts && len(p.Labelled.ASNs) == 0 || sent.Ends == p.Starts && len(sent.Labelled.ASNs) == 0)
		}
		if i := slices.IndexFunc(d.pages, same); i >= 0 {
			d.pages[i].Alert = sent
		} else {
			d.pages = append(d.pages, page{sent, a.Watermark.Sub(d.start).Seconds()})
		}
	}
}

func (d *desk) String() string {
	lines := []string{fmt.Sprint(len(d.pages), " pages for ", len(d.seen), " verdicts")}
	for _, p := range d.pages {
		lines = append(lines, fmt.Sprintf("at %.1f s: %s", p.atS, report.Verdict(p.Labelled)))
	}
	return strings.Join(lines, "\n")
}

// watch runs a scenario on three-transits, with the AS list that an operator would have.
func watch(t *testing.T, sc *scenario.Scenario) *desk {
	file := must(os.Open("testdata/networks.txt"))
	defer file.Close()
	d, list := newDesk(lab.VirtualStart), must(listfile.Networks(file.Name(), file))
	must(lab.Virtual{Scenario: sc, Answered: d.hear, Inspect: func(now clock.Time, e *engine.Engine) {
		if now == lab.VirtualStart {
			e.SetNetworks(list)
		}
	}}.Run(t.Context()))
	t.Log(d)
	return d
}
