package bench

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/lab/shadow"
	"hopscope/internal/lab/survey"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

// stages are what a fault must get through to be named, in order.
var stages = [...]string{"alarm", "order", "harm", "direction", "placement"}

// Why is the one cause of a miss, or where a named fault's time went.
type Why struct {
	// Hidden is set if the fault lies at or beside a silent router, or one in a hidden tunnel.
	Hidden bool `json:"hidden"`
	// Cause is empty if it was named in time. Seconds then has the length of each stage.
	Cause   string               `json:"cause,omitempty"`
	Seconds [len(stages)]float64 `json:"seconds"`
}

// diary keeps a run's looks at its trials.
type diary struct {
	mu    sync.Mutex
	looks []solve.Look
	// shadow is set if the gate ran.
	shadow *shadow.Solver
}

func (d *diary) note(look solve.Look) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.looks = append(d.looks, look)
}

func secondOf(t clock.Time) float64 { return t.Sub(lab.VirtualStart).Seconds() }

// explain returns a Why for each of the report's faults.
func (d *diary) explain(sc *scenario.Scenario, judge *score.Judge, report *score.Report) (all []Why) {
	truth := survey.NewMap(sc)
	for i := range report.Faults {
		f := &report.Faults[i]
		var why Why
		for _, l := range truth.Affected(&f.Event) {
			near, far := truth.Ends(l)
			if f.Event.Link == "" {
				far = near
			}
			why.Hidden = slices.ContainsFunc([]int{near, far}, func(r int) bool { return sc.Routers[r].Silent || sc.Routers[r].Tunnel })
		}
		if looks := d.across(truth, &f.Event); f.InTime() {
			why.Seconds = timeStages(looks, f)
		} else {
			why.Cause = causeOfMiss(looks, f, judge)
		}
		all = append(all, why)
	}
	return all
}

// across returns the looks, while a fault was to be named, at trials most of whose flows truly crossed it on their way out.
func (d *diary) across(truth *survey.Map, e *scenario.Event) (looks []solve.Look) {
	faulty, crosses := truth.Affected(e), map[evidence.Flow]bool{}
	untilS := min(cmp.Or(e.UntilS, math.Inf(1)), e.AtS+score.DeadlineS)
	for _, look := range d.looks {
		atS := secondOf(look.At)
		if atS < e.AtS || atS > untilS || (look.Symptom == verdict.Delay) != (e.Kind == scenario.LinkDelay) {
			continue
		}
		n := 0
		for _, flow := range look.Flows {
			if _, known := crosses[flow]; !known {
				crosses[flow] = slices.ContainsFunc(truth.Follow(flow, atS).Forward, func(l survey.Link) bool { return slices.Contains(faulty, l) })
			}
			if crosses[flow] {
				n++
			}
		}
		if 2*n > len(look.Flows) {
			looks = append(looks, look)
		}
	}
	return looks
}

// timeStages ends each stage when any trial first passed it. One that none is seen to pass ends with the name.
func timeStages(looks []solve.Look, f *score.Fault) (seconds [len(stages)]float64) {
	var passed [len(stages)]float64
	for i := range passed {
		passed[i] = f.TimeS
	}
	for _, look := range looks {
		passed[0] = min(passed[0], max(0, secondOf(look.Opened)-f.Event.AtS))
		for i, through := range []bool{look.Counted, look.Hurt, look.Hurt && (look.Outward || look.Placed)} {
			if through {
				passed[i+1] = min(passed[i+1], secondOf(look.At)-f.Event.AtS)
			}
		}
	}
	done := 0.0
	for i, atS := range passed {
		seconds[i], done = max(0, atS-done), max(done, atS)
	}
	return seconds
}

// causeOfMiss takes the first cause that holds. Of those that trials gave, it takes the one that they gave most often.
func causeOfMiss(looks []solve.Look, f *score.Fault, judge *score.Judge) string {
	switch {
	case f.Ceiling != nil && !f.Ceiling.Nameable:
		return "no probe could name it"
	case len(looks) == 0:
		return "no alarm or no trial"
	case slices.ContainsFunc(looks, func(l solve.Look) bool { return l.Placed }):
		return "misplaced, merged or vague"
	}
	given, placeRight := map[string]int{}, false
	for _, look := range looks {
		if cause := causeOfLook(&look); cause != "" {
			given[cause]++
		}
		placeRight = placeRight || look.Claim != nil && judge.Covers(look.Claim, &f.Event) == score.Right
	}
	if len(given) == 0 {
		return "few probes: no trial showed harm"
	}
	cause := slices.MaxFunc(slices.Sorted(maps.Keys(given)), func(a, b string) int { return given[a] - given[b] })
	if cause == "direction" && placeRight {
		cause += ", with the place already right"
	}
	return cause
}

func causeOfLook(look *solve.Look) string {
	switch {
	case !look.Hurt:
		return ""
	case look.Reason == verdict.NoDirection, look.Reason == verdict.OnWayBack:
		return "direction"
	case look.Rule == "rivals-left":
		return "too wide, with rivals left"
	case look.Rule != "":
		return "the rule " + string(look.Rule)
	case look.Reason.Text() == "":
		return "unsettled: trials kept moving"
	case look.Reason == verdict.TooWeak:
		return "few probes: no place fitted the harm"
	}
	return "the reason " + string(look.Reason)
}

// whyTables gives the misses by cause, and the mean seconds of each stage. It is empty if no result says why.
func whyTables(results []*Result) string {
	misses, named := map[string][2]int{}, [2][]Why{}
	for _, r := range results {
		for _, why := range r.Why {
			side, n := 0, misses[why.Cause]
			if why.Hidden {
				side = 1
			}
			if n[side]++; why.Cause != "" {
				misses[why.Cause] = n
			} else {
				named[side] = append(named[side], why)
			}
		}
	}
	if len(misses)+len(named[0])+len(named[1]) == 0 {
		return ""
	}
	total := func(cause string) int { return misses[cause][0] + misses[cause][1] }
	causes := [][]any{{"cause", "misses", "open", "hidden"}}
	for _, cause := range slices.SortedFunc(maps.Keys(misses), func(a, b string) int { return cmp.Or(total(b)-total(a), cmp.Compare(a, b)) }) {
		causes = append(causes, []any{cause, total(cause), misses[cause][0], misses[cause][1]})
	}
	times := [][]any{{"mean seconds"}}
	for _, stage := range stages {
		times[0] = append(times[0], stage)
	}
	times[0] = append(times[0], "in all")
	for side, name := range []string{"open", "hidden"} {
		row, all := []any{fmt.Sprintf("%s, %d named", name, len(named[side]))}, 0.0
		for i := range stages {
			mean := 0.0
			for _, why := range named[side] {
				mean += why.Seconds[i] / float64(len(named[side]))
			}
			row, all = append(row, fmt.Sprintf("%.1f", mean)), all+mean
		}
		times = append(times, append(row, fmt.Sprintf("%.1f", all)))
	}
	return "\n" + table(causes) + "\n" + table(times)
}
