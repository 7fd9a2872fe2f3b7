package shadow

import (
	"hopscope/internal/lab/score"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// A Ruling is what the gate made of a claim, beside the truth.
type Ruling struct {
	ID       string   `json:"id"`
	Occasion Occasion `json:"occasion"`
	AtS      float64  `json:"at_s"`
	// Names and Outcome are the scorer's, for the claim as it was made. One that only outlasts its fault is right.
	Names   string        `json:"names"`
	Outcome score.Outcome `json:"outcome"`
	// WaitS is how long the gate would have held it back, if it Passed.
	Passed bool    `json:"passed"`
	WaitS  float64 `json:"wait_s,omitempty"`
}

// Rulings scores the hearings that are over, in a run that began at start.
func (s *Solver) Rulings(judge *score.Judge, start clock.Time) (rulings []Ruling) {
	for _, h := range s.Hearings {
		if !h.Over {
			continue
		}
		named := verdict.Verdict{ID: h.ID, State: verdict.Named, Symptom: h.Symptom, Place: h.Claim.Place}
		line := verdict.Line{AtS: h.At.Sub(start).Seconds(), Answer: verdict.Answer{Verdicts: []verdict.Verdict{named}}}
		truth := judge.Score([]verdict.Line{line}).Claims[0]
		r := Ruling{ID: h.ID, Occasion: h.Occasion, AtS: line.AtS, Names: truth.Names, Outcome: truth.Outcome, Passed: h.Passed != 0}
		if r.Passed {
			r.WaitS = h.Passed.Sub(h.At).Seconds()
		}
		rulings = append(rulings, r)
	}
	return rulings
}
