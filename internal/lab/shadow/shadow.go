// Package shadow runs the gate beside a solver, on each claim that this publishes, and holds nothing back.
package shadow

import (
	"fmt"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
	"hopscope/internal/solve/gate"
)

const (
	// Term is how long a claim has to pass.
	Term = 20 * time.Second
	// firstID is above every id that a solver's own trials reach.
	firstID seam.TrialID = 1 << 48
)

// Occasion is what a claim does to its verdict.
type Occasion string

// The occasions.
const (
	Names   Occasion = "names"
	Narrows Occasion = "narrows"
	// Changes is any other new list of links, such as a wider one.
	Changes Occasion = "changes"
	Places  Occasion = "places"
)

// A Hearing is the gate's test of one claim.
type Hearing struct {
	ID       string
	Occasion Occasion
	Symptom  verdict.Symptom
	Claim    gate.Claim
	At       clock.Time
	// Passed is when the gate would have let it out, or 0. Over is unset if the run ended first.
	Passed clock.Time
	Over   bool

	trial seam.TrialID
	test  *gate.Test
}

// Solver is a solver with the gate in its shadow. A checkpoint holds only the solver.
type Solver struct {
	*solve.Solver
	// Hearings lists them all, in the order that they began.
	Hearings []*Hearing

	open  []*Hearing
	heard map[string]bool
	// named holds the links that each verdict named at the cut before.
	named map[string][]verdict.Link
}

// New puts the gate beside a solver.
func New(s *solve.Solver) *Solver { return &Solver{Solver: s, heard: map[string]bool{}} }

// Step implements seam.Solver. The verdicts are the solver's own, and the gate's orders go first.
func (s *Solver) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	own, panels := split(cut)
	verdicts, orders := s.Solver.Step(own)
	for _, h := range s.open {
		h.hear(cut, panels[h.trial])
	}
	s.open = slices.DeleteFunc(s.open, func(h *Hearing) bool { return h.Over })
	s.begin(cut, verdicts)
	var first []seam.Order
	for _, h := range s.open {
		first = append(first, h.test.Order())
	}
	orders.Trials = append(first, orders.Trials...)
	return verdicts, orders
}

// split takes the gate's panels out of a cut.
func split(cut *seam.Cut) (*seam.Cut, map[seam.TrialID][]seam.Panel) {
	own, panels := *cut, map[seam.TrialID][]seam.Panel{}
	own.Reports = slices.Clone(cut.Reports)
	for i := range own.Reports {
		report := &own.Reports[i]
		from := slices.IndexFunc(report.Panels, func(p seam.Panel) bool { return p.Trial >= firstID })
		if from < 0 {
			continue
		}
		for _, p := range report.Panels[from:] {
			panels[p.Trial] = append(panels[p.Trial], p)
		}
		report.Panels = report.Panels[:from]
	}
	return &own, panels
}

func (h *Hearing) hear(cut *seam.Cut, panels []seam.Panel) {
	h.test.Hear(cut.Now, panels)
	if h.test.Weigh(cut.Globals).Passes() {
		h.Passed = cut.Now
	}
	if h.Passed != 0 || cut.Now.Sub(h.At) >= Term {
		h.Over, h.test = true, nil
	}
}

// begin opens a hearing for each claim that is new.
func (s *Solver) begin(cut *seam.Cut, verdicts []verdict.Verdict) {
	named := map[string][]verdict.Link{}
	for i := range verdicts {
		v := &verdicts[i]
		if v.State == verdict.Named {
			named[v.ID] = v.Links
		}
		occasion, claim := claimOf(v, s.named[v.ID])
		key := fmt.Sprint(v.ID, v.State, claim.Scope, claim.Links)
		if len(claim.Links) == 0 || s.heard[key] {
			continue
		}
		h := &Hearing{ID: v.ID, Occasion: occasion, Symptom: v.Symptom, Claim: claim, At: cut.Now, trial: firstID + seam.TrialID(len(s.Hearings))}
		h.test = gate.New(h.trial, claim, cut.Now, len(cut.Reports))
		s.heard[key], s.Hearings, s.open = true, append(s.Hearings, h), append(s.open, h)
	}
	s.named = named
}

// claimOf returns what a verdict claims, given the links that it named before. That has no links if it blames none.
func claimOf(v *verdict.Verdict, before []verdict.Link) (Occasion, gate.Claim) {
	c := gate.Claim{Place: v.Place, Only: v.Only, Loss: v.Loss, Since: v.Since}
	if v.Symptom == verdict.Delay {
		c.Delay = time.Duration(v.AddedDelayMs * float64(time.Millisecond))
	}
	switch {
	case v.IsPlaced():
		c.Place = v.Candidates[0]
		return Places, c
	case v.State != verdict.Named:
		return "", gate.Claim{}
	case before == nil:
		return Names, c
	case len(v.Links) < len(before):
		return Narrows, c
	}
	return Changes, c
}
