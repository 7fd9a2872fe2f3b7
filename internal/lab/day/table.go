package day

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"hopscope/internal/lab/score"
)

// Tally pools days by their course, upsets and twist. The zero value is empty.
type Tally struct {
	all                     row
	courses, upsets, twists map[string]*row
}

type row struct {
	days, failed int
	report       score.Report
}

// Add counts a day.
func (t *Tally) Add(r *Result) {
	if t.courses == nil {
		t.courses, t.upsets, t.twists = map[string]*row{}, map[string]*row{}, map[string]*row{}
	}
	rowOf := func(rows map[string]*row, name string) *row {
		if rows[name] == nil {
			rows[name] = new(row)
		}
		return rows[name]
	}
	rows := map[*row]bool{&t.all: true, rowOf(t.courses, r.Course): true}
	for _, u := range r.Upsets {
		rows[rowOf(t.upsets, string(u.Kind))] = true
	}
	if len(r.Upsets) == 0 {
		rows[rowOf(t.upsets, "no upset")] = true
	}
	if r.Twist != "" {
		rows[rowOf(t.twists, r.Twist)] = true
	}
	for row := range rows {
		row.days, row.failed = row.days+1, row.failed+min(1, len(r.Failures()))
		row.report.Add(r.Report)
	}
}

// Failed returns how many days had a failure.
func (t *Tally) Failed() int { return t.all.failed }

// Write prints a Markdown table, and then the figures of all days.
func (t *Tally) Write(w io.Writer) error {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	line := func(cells ...any) { fmt.Fprintf(table, strings.Repeat("| %v\t", len(cells))+"|\n", cells...) }
	figures := func(name string, r *row) {
		s := r.report.Summary()
		line(name, r.days, r.failed, s.FalseAllClear, s.Hidden, s.Stuck, s.OpenInCalm, s.StalePages, s.SecondID, s.Unmerged, s.FalseBlame)
	}
	head := []any{"days with", "days", "failed", "false all-clear", "hidden", "stuck", "open in calm", "stale page", "second id", "never merged", "false blame"}
	line(head...)
	line(slices.Repeat([]any{"---"}, len(head))...)
	for _, rows := range []map[string]*row{t.courses, t.upsets, t.twists} {
		for _, name := range slices.Sorted(maps.Keys(rows)) {
			figures(name, rows[name])
		}
	}
	figures("all", &t.all)
	table.Flush()
	_, err := fmt.Fprintf(w, "%s\n%s\n", &text, strings.Join(t.all.report.Figures(), "\n"))
	return err
}
