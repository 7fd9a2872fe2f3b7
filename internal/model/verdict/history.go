package verdict

import (
	"encoding/json"
	"fmt"
	"io"
)

// Line is one line of a verdict history.
type Line struct {
	Answer
	AtS float64 `json:"at_s"`
	// ProbesSent is set in the last line of a run with agents.
	ProbesSent *uint64 `json:"probes_sent,omitempty"`
	// News holds the verdicts that appeared or changed in this line.
	News []Verdict `json:"-"`
}

// Claim is equal for two versions of a verdict that have the same state and
// name the same place.
func (v *Verdict) Claim() string {
	return fmt.Sprint(v.State, v.Symptom, v.Place)
}

// Standing is equal for two versions that also agree on whether they are unconfirmed or closed, and on when they gave up a name.
func (v *Verdict) Standing() string {
	return fmt.Sprint(v.Claim(), v.Unconfirmed, v.Closed != nil, int64(v.RefutedAt))
}

// Brief returns the answer without its verdicts' evidence, and with empty
// lists in place of nil ones, as clients expect it.
func (a Answer) Brief() Answer {
	a.SitesBehind = append([]string{}, a.SitesBehind...)
	a.Verdicts = append([]Verdict{}, a.Verdicts...)
	for i := range a.Verdicts {
		a.Verdicts[i].Evidence, a.Verdicts[i].Record = nil, nil
	}
	return a
}

// History keeps the answers in which a verdict appeared or changed.
type History struct {
	Lines  []Line
	claims map[string]string
}

// Observe notes an answer read at atS, and reports whether it made a line.
func (h *History) Observe(a Answer, atS float64) bool {
	claims := make(map[string]string, len(a.Verdicts))
	line := Line{Answer: a.Brief(), AtS: atS}
	for _, v := range line.Verdicts {
		claims[v.ID] = v.Standing()
		if v.IsPlaced() {
			claims[v.ID] += fmt.Sprint(v.Candidates, v.ASNs)
		}
		if claims[v.ID] != h.claims[v.ID] {
			line.News = append(line.News, v)
		}
	}
	h.claims = claims
	if line.News != nil {
		h.Lines = append(h.Lines, line)
	}
	return line.News != nil
}

// Inherit notes an answer from before the history begins. Its verdicts make a
// line only when they change.
func (h *History) Inherit(a Answer) {
	h.Observe(a, 0)
	h.Lines = nil
}

// End adds the closing line.
func (h *History) End(a Answer, atS float64, probesSent *uint64) {
	h.Lines = append(h.Lines, Line{Answer: a.Brief(), AtS: atS, ProbesSent: probesSent})
}

// Write writes the history as JSON Lines.
func (h *History) Write(w io.Writer) error {
	enc := json.NewEncoder(w)
	for i := range h.Lines {
		if err := enc.Encode(&h.Lines[i]); err != nil {
			return err
		}
	}
	return nil
}
