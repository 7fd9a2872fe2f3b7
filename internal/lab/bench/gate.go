package bench

import (
	"fmt"
	"slices"

	"hopscope/internal/lab/score"
	"hopscope/internal/lab/shadow"
)

// gateTable says what the gate would have held back, or nothing if it did not run.
func gateTable(results []*Result) string {
	var rulings []shadow.Ruling
	for _, r := range results {
		rulings = append(rulings, r.Rulings...)
	}
	if len(rulings) == 0 {
		return ""
	}
	rows := [][]any{{"a claim that", "false", "held back", "true", "held back", "the rest wait, p50 s", "p90 s"}}
	for _, occasion := range []shadow.Occasion{shadow.Names, shadow.Narrows, shadow.Changes, shadow.Places} {
		own := slices.DeleteFunc(slices.Clone(rulings), func(r shadow.Ruling) bool { return r.Occasion != occasion })
		rows = append(rows, append([]any{occasion}, gateRow(own)...))
	}
	return fmt.Sprintf("\nThe gate, in shadow, with %v for each claim:\n\n%s", shadow.Term, table(rows))
}

func gateRow(rulings []shadow.Ruling) []any {
	var wrong, wrongHeld int
	var waits []float64
	for _, r := range rulings {
		switch {
		case r.Outcome == score.FalseBlame && r.Passed:
			wrong++
		case r.Outcome == score.FalseBlame:
			wrong, wrongHeld = wrong+1, wrongHeld+1
		case r.Passed:
			waits = append(waits, r.WaitS)
		}
	}
	right := len(rulings) - wrong
	row := []any{wrong, wrongHeld, right, right - len(waits)}
	if len(waits) == 0 {
		return append(row, "-", "-")
	}
	slices.Sort(waits)
	return append(row, waits[len(waits)/2], waits[len(waits)*9/10])
}

// gateProblems lists the claims that the gate got wrong.
func (r *Result) gateProblems() (lines []string) {
	for _, g := range r.Rulings {
		claim := fmt.Sprintf("%s at %.2f s %s %s", g.ID, g.AtS, g.Occasion, g.Names)
		switch wrong := g.Outcome == score.FalseBlame; {
		case wrong && g.Passed:
			lines = append(lines, "GATE PASSES FALSE "+claim)
		case !wrong && !g.Passed:
			lines = append(lines, "GATE HOLDS TRUE "+claim)
		}
	}
	return lines
}
