package score

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

// Summary is a report in figures.
type Summary struct {
	Faults int `json:"faults"`
	// InTime faults were named within DeadlineS, and Single of those as one link.
	InTime int `json:"in_time"`
	Single int `json:"single_link"`
	Misses int `json:"misses"`
	// Placed are the misses that were placed within DeadlineS. They count as misses everywhere else.
	Placed int `json:"placed"`
	// Renamed faults went by more than one verdict id.
	Renamed int `json:"renamed"`
	// Dropped faults were named, and then not named, while they lasted.
	Dropped int `json:"dropped"`
	// SlowToClear faults were still named 30 s after their repair.
	SlowToClear int `json:"slow_to_clear"`
	Right       int `json:"right"`
	Vague       int `json:"vague"`
	FalseBlame  int `json:"false_blame"`
	// FalseAllClear, Hidden and Stuck count the faults that have one.
	FalseAllClear  int `json:"false_all_clear"`
	Hidden         int `json:"hidden,omitempty"`
	Stuck          int `json:"stuck"`
	ClearedInPause int `json:"cleared_in_pause"`
	// SecondID faults had several verdicts, and for Unmerged of them those were not all merged into one.
	SecondID int `json:"second_id"`
	Unmerged int `json:"unmerged"`
	// InCalm verdicts appeared while nothing was wrong. Astray ones appeared beside a fault, and never covered it.
	InCalm int    `json:"in_calm"`
	Astray int    `json:"astray"`
	Since  Stamps `json:"since"`
	Ended  Stamps `json:"ended"`
	// OpenInCalm verdicts were open while nothing was wrong, whenever they appeared. StalePages outlasted their faults.
	OpenInCalm int `json:"open_in_calm"`
	StalePages int `json:"stale_pages"`
	// Nameable faults have a name at their ceiling, and Reached of those were named in time.
	Nameable int `json:"nameable,omitempty"`
	Reached  int `json:"reached,omitempty"`
	// Narrowable faults are one link at their ceiling, and Narrowed of those were named as one in time.
	Narrowable int `json:"narrowable,omitempty"`
	Narrowed   int `json:"narrowed,omitempty"`
	// Unnoticed faults lay in the way of 0.01% of traffic, and had no verdict of any kind in 30 s.
	Unnoticed int `json:"unnoticed,omitempty"`
	// The times to verdict are nil where the fault at that rank is a miss.
	P50 *float64 `json:"p50_s"`
	P90 *float64 `json:"p90_s"`
	P99 *float64 `json:"p99_s"`
	Max *float64 `json:"max_s"`
}

// Add pools another run's report into r.
func (r *Report) Add(other Report) {
	r.Faults = append(r.Faults, other.Faults...)
	r.Claims = append(r.Claims, other.Claims...)
	r.Strays = append(r.Strays, other.Strays...)
	r.OpenInCalm = append(r.OpenInCalm, other.OpenInCalm...)
	r.StalePages = append(r.StalePages, other.StalePages...)
	r.Seconds += other.Seconds
}

// InTime reports whether the fault was named by the deadline.
func (f *Fault) InTime() bool { return f.Found && f.TimeS <= DeadlineS }

// Summary counts the report up.
func (r *Report) Summary() Summary {
	s := Summary{Faults: len(r.Faults), OpenInCalm: len(r.OpenInCalm), StalePages: len(r.StalePages)}
	var times []float64
	for _, f := range r.Faults {
		s.InTime += count(f.InTime())
		s.Single += count(f.InTime() && f.Single)
		s.Misses += count(!f.Found)
		s.Placed += count(f.Placed && f.PlacedS <= DeadlineS)
		s.Renamed += count(len(f.IDs) > 1)
		s.Dropped += count(f.ClearS < 0)
		s.SlowToClear += count(f.ClearS > 30)
		s.FalseAllClear += count(f.FalseAllClear != "")
		s.Hidden += count(f.Hidden != "")
		s.Stuck += count(f.Stuck != "")
		s.Unnoticed += count(f.Unnoticed)
		s.ClearedInPause += count(f.ClearedInPause)
		s.SecondID, s.Unmerged = s.SecondID+count(f.SecondID != ""), s.Unmerged+count(f.Unmerged)
		s.Since.add(f.Since)
		s.Ended.add(f.Ended)
		if c := f.Ceiling; c != nil {
			s.Nameable, s.Reached = s.Nameable+count(c.Nameable), s.Reached+count(c.Nameable && f.InTime())
			s.Narrowable, s.Narrowed = s.Narrowable+count(c.Single), s.Narrowed+count(c.Single && f.InTime() && f.Single)
		}
		if f.Found {
			times = append(times, f.TimeS)
		}
	}
	for _, c := range r.Claims {
		s.Right += count(c.Outcome == Right)
		s.Vague += count(c.Outcome == Vague)
		s.FalseBlame += count(c.Outcome == FalseBlame)
	}
	for _, stray := range r.Strays {
		s.InCalm, s.Astray = s.InCalm+count(stray.Calm), s.Astray+count(!stray.Calm)
	}
	slices.Sort(times)
	percentile := func(p int) *float64 {
		// Nearest rank, with misses ranked after every time.
		rank := int(math.Ceil(float64(p*s.Faults) / 100))
		if rank == 0 || rank > len(times) {
			return nil
		}
		return &times[rank-1]
	}
	s.P50, s.P90, s.P99, s.Max = percentile(50), percentile(90), percentile(99), percentile(100)
	return s
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

// Errors counts faults not named in time, false blame and false all-clears.
func (s Summary) Errors() int { return s.Faults - s.InTime + s.FalseBlame + s.FalseAllClear }

// Time formats one of the summary's percentiles.
func (s Summary) Time(percentile *float64) string {
	switch {
	case s.Faults == 0:
		return "-"
	case percentile == nil:
		return "miss"
	}
	return fmt.Sprintf("%.1f", *percentile)
}

// Problems returns a line for each false, vague, missed, late or stuck result.
func (r *Report) Problems() []string {
	var lines []string
	for _, c := range r.Claims {
		if c.Outcome != Right {
			outcome := strings.ToUpper(strings.ReplaceAll(string(c.Outcome), "_", " "))
			lines = append(lines, fmt.Sprintf("%s %s at %.1f s named %s: %s", outcome, c.Verdict.ID, c.AtS, c.Names, c.Why))
		}
	}
	for _, f := range r.Faults {
		if f.FalseAllClear != "" {
			lines = append(lines, fmt.Sprintf("FALSE ALL-CLEAR %s: %s", f.What, f.FalseAllClear))
		}
		if f.Hidden != "" {
			lines = append(lines, fmt.Sprintf("HIDDEN %s: %s", f.What, f.Hidden))
		}
		if f.Stuck != "" {
			lines = append(lines, fmt.Sprintf("STUCK %s: %s", f.What, f.Stuck))
		}
		switch {
		case f.Placed:
			lines = append(lines, fmt.Sprintf("MISS %s: placed after %.1f s, and not named", f.What, f.PlacedS))
		case !f.Found && f.Ceiling != nil:
			lines = append(lines, fmt.Sprintf("MISS [%s] %s: %s", f.Ceiling, f.What, f.Why))
		case !f.Found:
			lines = append(lines, fmt.Sprintf("MISS %s: %s", f.What, f.Why))
		case !f.InTime():
			lines = append(lines, fmt.Sprintf("LATE %s: named after %.1f s", f.What, f.TimeS))
		}
	}
	return lines
}

// Blemishes returns a line for each lesser flaw: one that misleads, but neither blames falsely nor hides a fault for good.
func (r *Report) Blemishes() (lines []string) {
	note := func(shows bool, format string, args ...any) {
		if shows {
			lines = append(lines, fmt.Sprintf(format, args...))
		}
	}
	for _, f := range r.Faults {
		note(f.SecondID != "", "SECOND ID %s: %s", f.What, f.SecondID)
		note(f.ClearedInPause, "CLEARED IN A PAUSE after %s", f.What)
		note(f.Unnoticed, "UNNOTICED %s: no verdict in %d s", f.What, noticeS)
		if f.Since.wrong() {
			note(true, "WRONG SINCE %s: off by %+.1f s", f.What, f.Since.ErrorS)
		}
		if f.Ended.wrong() {
			note(true, "WRONG END %s: off by %+.1f s", f.What, f.Ended.ErrorS)
		}
	}
	for _, s := range r.Strays {
		note(s.Calm, "IN CALM %s", s.Said)
		note(!s.Calm, "ASTRAY %s", s.Said)
	}
	for _, o := range r.OpenInCalm {
		note(true, "OPEN IN CALM %v", o)
	}
	for _, o := range r.StalePages {
		note(true, "STALE PAGE %v", o)
	}
	return lines
}

// Figures gives the summary in a few lines.
func (r *Report) Figures() []string {
	s := r.Summary()
	lines := []string{
		fmt.Sprintf("faults: %d, named within %d s: %d, as a single link: %d, missed: %d, of them placed: %d", s.Faults, DeadlineS, s.InTime, s.Single, s.Misses, s.Placed),
		fmt.Sprintf("claims: %d right, %d vague, %d false blame", s.Right, s.Vague, s.FalseBlame),
		fmt.Sprintf("seconds to verdict: p50 %s, p90 %s, p99 %s, max %s", s.Time(s.P50), s.Time(s.P90), s.Time(s.P99), s.Time(s.Max)),
	}
	lines = append(lines,
		fmt.Sprintf("ends: %d false all-clear, %d still open %d s after the repair, %d cleared in a pause", s.FalseAllClear, s.Stuck, graceS, s.ClearedInPause),
		fmt.Sprintf("faults with a second id: %d, of them never merged: %d; with no verdict in %d s: %d", s.SecondID, s.Unmerged, noticeS, s.Unnoticed),
		fmt.Sprintf("verdicts in calm: %d; beside a fault that they never covered: %d", s.InCalm, s.Astray),
		fmt.Sprintf("verdicts open in calm: %d; pages that outlasted their fault by %d s: %d", s.OpenInCalm, graceS, s.StalePages),
		fmt.Sprintf("since: %v; ended: %v", s.Since, s.Ended))
	if causes := r.Causes(); len(causes) > 0 {
		lines = append(lines, fmt.Sprintf("against the ceiling: named %d of %d, as one link %d of %d",
			s.Reached, s.Nameable, s.Narrowed, s.Narrowable), "  "+strings.Join(causes, "\n  "))
	}
	return lines
}

// Write prints the problems, then the figures.
func (r *Report) Write(w io.Writer) error {
	_, err := fmt.Fprintln(w, strings.Join(slices.Concat(r.Problems(), r.Blemishes(), r.Figures()), "\n"))
	return err
}
