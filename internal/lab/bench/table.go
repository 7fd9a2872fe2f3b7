package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
)

// tally pools the runs of one row.
type tally struct {
	name           string
	goal           float64
	report         score.Report
	contradictions int
	ours           mistakes
	peers          []mistakes
}

// mistakes counts false blame once for each run, so that a method is not
// charged again each time that a wrong guess changes.
type mistakes struct{ misses, falseRuns int }

func (m *mistakes) add(s score.Summary) {
	m.misses += s.Faults - s.InTime
	m.falseRuns += min(s.FalseBlame, 1)
}

func (m mistakes) total() int { return m.misses + m.falseRuns }

func (m mistakes) String() string {
	return fmt.Sprintf("%d + %d = %d", m.misses, m.falseRuns, m.total())
}

func (t *tally) add(r *Result) {
	t.report.Add(r.Report)
	t.contradictions += len(r.Contradictions)
	t.ours.add(r.Report.Summary())
	for i, s := range r.Peers {
		t.peers[i].add(s)
	}
}

// tallies returns a row for each class that has run, and a last one for all.
func tallies(results []*Result) []*tally {
	methods := len(results[0].Job.Peers)
	all := &tally{name: "all", peers: make([]mistakes, methods)}
	var rows []*tally
	var others []gen.Class
	for _, r := range results {
		named := func(c gen.Class) bool { return c.Name == r.Class.Name }
		if !slices.ContainsFunc(gen.Classes, named) && !slices.ContainsFunc(others, named) {
			others = append(others, r.Class)
		}
	}
	slices.SortFunc(others, func(a, b gen.Class) int { return cmp.Compare(a.Name, b.Name) })
	for _, class := range append(others, gen.Classes...) {
		row := &tally{name: class.Name, goal: class.Goal, peers: make([]mistakes, methods)}
		for _, r := range results {
			if r.Class.Name == class.Name {
				row.add(r)
				all.add(r)
			}
		}
		if row.report.Seconds > 0 {
			rows = append(rows, row)
		}
	}
	return append(rows, all)
}

// Tables gives one or more results as Markdown, under the commands that made them.
func Tables(results []*Result) string {
	done, planned := map[string]int{}, map[string]int{}
	for _, r := range results {
		done[r.Job.Command]++
		planned[r.Job.Command] = r.Job.Runs
	}
	var sources []string
	for _, command := range slices.Sorted(maps.Keys(done)) {
		count := fmt.Sprint(done[command])
		if done[command] < planned[command] {
			count += fmt.Sprint(" of the ", planned[command])
		}
		sources = append(sources, fmt.Sprintf("%s runs of `%s`", count, command))
	}
	page := strings.Join(sources, ", and\n") + ":\n\n" + classTable(results) + stormTable(results) + causeList(results) + whyTables(results) + gateTable(results)
	if job := results[0].Job; job.tunes() {
		page += "\n" + tuningTable(results)
	} else if len(job.Peers) > 0 {
		page += "\nErrors on the same recordings, as misses + runs with false blame:\n\n" + peerTable(results)
	}
	return page
}

// FalseAllClears returns an error if a verdict ended while its fault went on.
func FalseAllClears(results []*Result) error {
	rows := tallies(results)
	if n := rows[len(rows)-1].report.Summary().FalseAllClear; n > 0 {
		return fmt.Errorf("false all-clear: the verdicts of %d faults ended while those went on", n)
	}
	return nil
}

// classTable gives the engine's score in each class, as a Markdown table.
func classTable(results []*Result) string {
	rows := [][]any{{"class", "hours", "faults", "named in 90 s", "goal", "of the ceiling", "one link where it allows", "no verdict in 30 s", "vague", "false blame",
		"contradicted", "renamed", "dropped", "slow to clear", "p50 s", "p90 s", "p99 s", "false all-clear", "stuck", "second id", "in calm", "since within 5 s", "ended within 5 s"}}
	for _, t := range tallies(results) {
		s, goal := t.report.Summary(), "-"
		if t.goal > 0 {
			goal = fmt.Sprintf("%.0f%%", 100*t.goal)
		}
		rows = append(rows, []any{t.name, fmt.Sprintf("%.1f", t.report.Seconds/3600), s.Faults, percent(s.InTime, s.Faults), goal,
			percent(s.Reached, s.Nameable), percent(s.Narrowed, s.Narrowable), s.Unnoticed, s.Vague, s.FalseBlame, t.contradictions, s.Renamed, s.Dropped, s.SlowToClear, s.Time(s.P50), s.Time(s.P90), s.Time(s.P99),
			s.FalseAllClear, s.Stuck, s.SecondID, s.InCalm, percent(s.Since.Right, s.Since.Right+s.Since.Wrong+s.Since.Unknown), percent(s.Ended.Right, s.Ended.Right+s.Ended.Wrong+s.Ended.Unknown)})
	}
	return table(rows)
}

// causeList gives the misses of all classes by the ceiling's cause.
func causeList(results []*Result) string {
	rows := tallies(results)
	if causes := rows[len(rows)-1].report.Causes(); len(causes) > 0 {
		return "\n- " + strings.Join(causes, "\n- ") + "\n"
	}
	return ""
}

// peerTable gives every method's errors in each class.
func peerTable(results []*Result) string {
	rows := [][]any{{"class", "faults", "Hopscope"}}
	for _, peer := range results[0].Job.Peers {
		rows[0] = append(rows[0], peer.Name)
	}
	for _, t := range tallies(results) {
		row := []any{t.name, len(t.report.Faults), t.ours}
		for _, m := range t.peers {
			row = append(row, m)
		}
		rows = append(rows, row)
	}
	return table(rows)
}

// tuningTable gives each method's three best settings.
func tuningTable(results []*Result) string {
	classes, methods := tallies(results), results[0].Job.Peers
	pooled := classes[len(classes)-1].peers
	order := make([]int, len(pooled))
	for i := range order {
		order[i] = i
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(pooled[a].total(), pooled[b].total()) })
	rows, shown := [][]any{{"setting", "misses + runs with false blame"}}, map[string]int{}
	for _, i := range order {
		if shown[methods[i].Name]++; shown[methods[i].Name] <= 3 {
			rows = append(rows, []any{methods[i].Setting, pooled[i]})
		}
	}
	return table(rows)
}

func percent(part, whole int) string {
	if whole == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(part)/float64(whole))
}

// table aligns the columns, so that the table reads well on a terminal too.
func table(rows [][]any) string {
	var text strings.Builder
	rule := slices.Repeat([]any{"---"}, len(rows[0]))
	aligned := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	for _, row := range slices.Insert(rows, 1, rule) {
		fmt.Fprintf(aligned, strings.Repeat("| %v\t", len(row))+"|\n", row...)
	}
	aligned.Flush()
	return text.String()
}
