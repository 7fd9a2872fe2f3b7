// Package day follows generated faults through their whole lives, with real agents in virtual time, while the
// cluster and the fleet are upset. One seed gives the network, the fault, its course and the upsets.
package day

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"strings"

	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

const (
	warmS  = 50
	decoys = 2
	// afterS follows the last repair, reroute or upset. It is more than a verdict has to clear in.
	afterS = 75
)

// Day is a scenario, and what befalls Hopscope itself meanwhile.
type Day struct {
	gen.Day
	Seed     uint64
	Scenario *scenario.Scenario
	Upsets   []Upset
	// Twist is "" if it has none.
	Twist  string
	TwistS float64

	net *gen.Network
}

// New draws a day. Equal arguments give equal days.
func New(seed uint64, size string, quirks gen.Quirks) (*Day, error) {
	const tries, seedStride = 40, 1_000_003
	random, families := rand.New(rand.NewPCG(seed, 0)), gen.FamilyNames()
	for try := range uint64(tries) {
		net, err := quirks.New(families[random.IntN(len(families))], size, seed+try*seedStride)
		if err != nil {
			return nil, err
		}
		d := &Day{Seed: seed, Scenario: net.Scenario, net: net}
		if d.Day, err = gen.StageDay(net, gen.Options{WarmS: warmS, Decoys: decoys}); errors.Is(err, gen.ErrNoFit) {
			continue
		} else if err != nil {
			return nil, err
		}
		d.Upsets = drawUpsets(random, d.OnsetS, d.RepairS)
		lastS := d.RepairS
		for _, e := range net.Events {
			if e.Kind == scenario.LinkCost {
				lastS = max(lastS, e.UntilS)
			}
		}
		for _, u := range d.Upsets {
			lastS = max(lastS, u.ToS)
		}
		net.DurationS = float64(int(lastS + afterS))
		return d, net.Validate()
	}
	return nil, fmt.Errorf("none of %d networks has a place for the fault of day %d", tries, seed)
}

func (d *Day) String() string {
	parts := []string{fmt.Sprintf("%s %s on %s", d.Class, d.Course, d.Scenario.Name)}
	for _, u := range d.Upsets {
		parts = append(parts, u.String())
	}
	if d.Twist != "" {
		parts = append(parts, d.Twist)
	}
	return strings.Join(parts, ", ")
}

// Result is what came of a day.
type Result struct {
	*Day
	Report score.Report
	// Story has a line for each event, upset and change of a verdict, by time.
	Story []string
	// Crash is set if anything panicked that the day did not make panic.
	Crash string
}

// Failures returns a line for each false all-clear, hidden fault, stuck verdict, second id, false name and crash.
func (r *Result) Failures() []string {
	if r.Crash != "" {
		return []string{"CRASH " + r.Crash}
	}
	return slices.DeleteFunc(slices.Concat(r.Report.Problems(), r.Report.Blemishes()), func(line string) bool {
		return !slices.Contains([]string{"FALSE", "HIDDEN", "STUCK", "SECOND"}, strings.Fields(line)[0])
	})
}

// Run plays the day on one core. tune, if set, gets each solver before its first step.
func (d *Day) Run(ctx context.Context, tune func(*solve.Solver)) (result *Result, err error) {
	result = &Result{Day: d}
	defer func() {
		if cause := recover(); cause != nil {
			result.Crash = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
	}()
	judge := score.NewJudge(d.Scenario)
	run, seen := lab.Virtual{Scenario: d.Scenario, Cores: 1}, &witness{judge: judge}
	run.Answered = seen.read
	judge.Watched, judge.Outages = true, upset(&run, d.Upsets, tune)
	d.twist(&run)
	ran, err := run.Run(ctx)
	if err != nil {
		return nil, err
	}
	result.Report = judge.Score(append(seen.lines, ran.History.Lines[len(ran.History.Lines)-1]))
	result.Story = d.story(judge, seen.news)
	return result, nil
}

// witness keeps a history that also has a line when a verdict just goes, or changes its reason or its suspects.
type witness struct {
	judge *score.Judge
	lines []verdict.Line
	// last has all that matters of each listed verdict, and told the part of that which is news.
	last, told map[string]string
	news       []entry
}

type entry struct {
	atS  float64
	text string
}

func (w *witness) read(a verdict.Answer) {
	atS := second(a.Watermark)
	last, told, changed := map[string]string{}, map[string]string{}, len(a.Verdicts) != len(w.last)
	for i := range a.Verdicts {
		v := &a.Verdicts[i]
		told[v.ID] = fmt.Sprint(v.Standing(), v.ReasonCode)
		last[v.ID] = fmt.Sprint(told[v.ID], v.Candidates, v.ASNs)
		if changed = changed || last[v.ID] != w.last[v.ID]; told[v.ID] != w.told[v.ID] {
			w.news = append(w.news, entry{atS, w.describe(v)})
		}
	}
	if !changed {
		return
	}
	if n := len(w.lines); n > 0 {
		for _, v := range w.lines[n-1].Verdicts {
			if last[v.ID] == "" && v.Open() {
				w.news = append(w.news, entry{atS, v.ID + " is gone"})
			}
		}
	}
	w.last, w.told, w.lines = last, told, append(w.lines, verdict.Line{Answer: a.Brief(), AtS: atS})
}

func (w *witness) describe(v *verdict.Verdict) string {
	words := []string{v.ID, string(v.State), string(v.Symptom), string(v.ReasonCode), v.MergedInto}
	if v.State == verdict.Named {
		words = append(words, w.judge.Names(&v.Place))
	}
	for i := range v.Candidates[:min(3, len(v.Candidates))] {
		words = append(words, "["+w.judge.Names(&v.Candidates[i])+"]")
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

func (d *Day) story(judge *score.Judge, all []entry) (lines []string) {
	for i := range d.Scenario.Events {
		e, mark := &d.Scenario.Events[i], "--"
		if survey.IsFault(e) {
			mark = "**"
		}
		all = append(all, entry{e.AtS, mark + " " + judge.Describe(e)}, entry{e.UntilS, fmt.Sprint(mark, " end of ", e.Kind, " ", e.Link, e.Router)})
	}
	for _, u := range d.Upsets {
		all = append(all, entry{u.FromS, "!! " + u.String()})
	}
	if slices.Contains([]string{newTargets, newAgents, closeByHand}, d.Twist) {
		all = append(all, entry{d.TwistS, "!! " + d.Twist})
	}
	slices.SortStableFunc(all, func(a, b entry) int { return cmp.Compare(a.atS, b.atS) })
	for _, e := range all {
		lines = append(lines, fmt.Sprintf("%6.1f %s", e.atS, e.text))
	}
	return lines
}
