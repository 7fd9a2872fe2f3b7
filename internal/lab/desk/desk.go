// Package desk shows what would page on-call staff in a run without a cluster.
package desk

import (
	"slices"

	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/alert"
)

// A Desk takes a solver's answers through the cluster's own state and tracker.
type Desk struct {
	*state.State
	Pages   []Page
	tracker alert.Tracker
}

// A Page is a critical alert as it last stood. At is when it first fired.
type Page struct {
	alert.Alert
	At clock.Time
}

// New returns a desk that has heard nothing.
func New() *Desk { return &Desk{State: state.New()} }

// Hear takes the next answer.
func (d *Desk) Hear(a verdict.Answer) error {
	cut := d.Apply(state.CutEntry(a.Watermark)).Work.Cut
	if cut == nil {
		return nil
	}
	entry, err := state.AnswerEntry(state.Solved{Cut: *cut, Verdicts: a.Verdicts}, d.Latest())
	if err != nil {
		return err
	}
	d.Apply(entry)
	record := d.Record()
	for _, sent := range d.tracker.Observe(alert.Reading{Now: a.Watermark, Answer: record.Answer(a.Watermark), Changes: record.Changes, Last: record.Verdict}) {
		if sent.Verdict == nil || sent.Severity() != verdict.Critical {
			continue
		}
		if i := slices.IndexFunc(d.Pages, func(p Page) bool { return p.is(&sent) }); i >= 0 {
			d.Pages[i].Alert = sent
		} else {
			d.Pages = append(d.Pages, Page{sent, a.Watermark})
		}
	}
	return nil
}

// is reports whether an alert is this page. One that is replaced only to give it a network stays in the same incident.
func (p *Page) is(a *alert.Alert) bool {
	return p.Name == a.Name && p.Subject == a.Subject &&
		(p.Starts == a.Starts || p.Ends == a.Starts && len(p.Labelled.ASNs) == 0 || a.Ends == p.Starts && len(a.Labelled.ASNs) == 0)
}
