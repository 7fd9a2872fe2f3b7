// Package report words verdicts for people.
package report

import (
	"fmt"
	"strings"

	"hopscope/internal/model/verdict"
)

// Verdict describes a verdict in one line.
func Verdict(v *verdict.Verdict) string {
	text, kept := fmt.Sprintf("%s %s: %s", v.ID, State(v), Symptom(v)), Kept(v)
	if v.Scope != "" {
		text += " " + Place(v.Place)
	} else if v.LastNamed != nil {
		text += ", last named " + Place(v.LastNamed.Place)
	}
	if len(Owners(kept)) > 0 {
		text += "; " + networks(kept)
	}
	text += across(kept) + Unsure(v)
	for _, part := range []string{Reason(v), Impact(v), course(v), maintenance(v)} {
		if part != "" {
			text += "; " + part
		}
	}
	return text
}

func maintenance(v *verdict.Verdict) string {
	if v.Maintenance == "" {
		return ""
	}
	return "in maintenance window " + v.Maintenance + ", so it does not page"
}

// course says what a reader of the figures must know about their time.
func course(v *verdict.Verdict) string {
	var parts []string
	if lasted := Lasted(v); lasted != "" {
		parts = append(parts, "ended "+Time(v.Ended)+" after "+lasted)
	} else if Outdated(v) {
		parts = append(parts, "last measured "+Time(v.Measured))
	}
	if v.Recurrences > 0 {
		parts = append(parts, fmt.Sprint(v.Recurrences+1, " spells"))
	}
	return strings.Join(parts, ", ")
}

// Outdated reports whether an open verdict's loss or delay was measured too long ago to pass for current.
func Outdated(v *verdict.Verdict) bool {
	return v.Open() && v.Measured != 0 && v.Watermark.Sub(v.Measured) > OldAfter
}

// Trouble says what is wrong, where, and how much it matters.
func Trouble(v *verdict.Verdict) string {
	text := Symptom(v)
	if v.Scope != "" {
		text += " " + Place(v.Place)
	}
	if v.Impact != nil {
		text += ", affecting " + Impact(v)
	}
	if v.Recurrences > 0 {
		text += fmt.Sprintf(", in %d spells", v.Recurrences+1)
	}
	return text
}

// Symptom says what traffic suffers, and how much.
func Symptom(v *verdict.Verdict) string {
	if v.Only != 0 {
		return symptom(v) + " (" + v.Only.Packets() + " only)"
	}
	return symptom(v)
}

func symptom(v *verdict.Verdict) string {
	switch {
	case v.Loss > 0:
		return fmt.Sprintf("%.1f%% loss", 100*v.Loss)
	case v.AddedDelayMs > 0:
		return fmt.Sprintf("%.1f ms of added delay", v.AddedDelayMs)
	}
	return string(v.Symptom)
}
