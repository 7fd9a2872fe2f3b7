package recording

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Summary says what a file held.
type Summary struct {
	Path           string
	Traces, Probes int
	// Results is what the file alone would add to results_counted.
	Results uint64
	// Loose records did not hold the flow fixed.
	Loose int
	// Undated records came with no time.
	Undated int
	// Telling records are end-to-end probes of a fixed flow, and Mapping ones its traces.
	// It takes both to convict.
	Telling, Mapping int
	// Skipped counts what was left out, by the reason.
	Skipped map[string]int
	// Repeated records are in an earlier file too, and were counted there.
	Repeated int
	// RepeatedResults is their part of Results.
	RepeatedResults uint64
}

// Repeat notes that an earlier file has given one of this file's records.
func (s *Summary) Repeat(r *Record) {
	s.Repeated++
	s.RepeatedResults += r.results()
}

func (s *Summary) skip(reason string, n int) {
	if s.Skipped == nil {
		s.Skipped = map[string]int{}
	}
	s.Skipped[reason] += n
}

func (s *Summary) count(r *Record) {
	if r.IsTrace {
		s.Traces++
	} else {
		s.Probes++
	}
	switch {
	case r.Def.Loose:
		s.Loose++
	case r.IsTrace:
		s.Mapping++
	case r.Probes.TTL == 0:
		s.Telling++
	}
	if !r.Dated() {
		s.Undated++
	}
	s.Results += r.results()
}

// Add sums another summary into s.
func (s *Summary) Add(other *Summary) {
	s.Traces += other.Traces
	s.Probes += other.Probes
	s.Results += other.Results
	s.RepeatedResults += other.RepeatedResults
	s.Loose += other.Loose
	s.Undated += other.Undated
	s.Mapping += other.Mapping
	s.Telling += other.Telling
	for reason, n := range other.Skipped {
		s.skip(reason, n)
	}
}

// Sum adds summaries up.
func Sum(files []Summary) (total Summary) {
	for i := range files {
		total.Add(&files[i])
	}
	return total
}

// Records is the number of traces and probes records.
func (s *Summary) Records() int { return s.Traces + s.Probes }

func (s *Summary) String() string {
	var text strings.Builder
	if s.Records() == 0 {
		fmt.Fprintf(&text, "%s: no measurements", s.Path)
	} else {
		fmt.Fprintf(&text, "%s: %d results (traces: %d, probes records: %d)", s.Path, s.Results, s.Traces, s.Probes)
	}
	if s.Repeated > 0 {
		fmt.Fprintf(&text, "\n  skipped %d: record that an earlier file also holds", s.Repeated)
	} else if len(s.Skipped) == 0 {
		text.WriteString("; nothing skipped")
	}
	for _, reason := range slices.Sorted(maps.Keys(s.Skipped)) {
		fmt.Fprintf(&text, "\n  skipped %d: %s", s.Skipped[reason], reason)
	}
	if s.Loose > 0 {
		fmt.Fprintf(&text, "\n  counted, but unable to convict a link, as the flow was not held fixed: %d of %d records", s.Loose, s.Records())
	}
	if s.Undated > 0 {
		fmt.Fprintf(&text, "\n  counted, but unable to move a watermark, as the tool gives no time: %d of %d records", s.Undated, s.Records())
	}
	return text.String()
}
