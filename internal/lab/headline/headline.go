// Package headline stages and reports the run that Hopscope is judged by: many
// plain faults, named by a real cluster that takes a whole fleet's results.
package headline

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"hopscope/internal/lab"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
)

// mostIdled is the share of their time that agents may lose to a busy machine. With more, the cluster had an easier load.
const mostIdled = 0.02

// Skew deals the agents out again, so that the n'th site has a share of 1/n. Each keeps one at least.
func Skew(sc *scenario.Scenario) {
	var spare []netip.Addr
	weights := 0.0
	for i := range sc.Sites {
		site := &sc.Sites[i]
		if len(site.Agents) > 0 {
			spare, site.Agents = append(spare, site.Agents[1:]...), site.Agents[:1:1]
		}
		weights += 1 / float64(i+1)
	}
	for i := len(sc.Sites) - 1; i >= 0; i-- {
		weight := 1 / float64(i+1)
		n := min(len(spare), int(float64(len(spare))*weight/weights+0.5))
		sc.Sites[i].Agents, spare, weights = append(sc.Sites[i].Agents, spare[:n]...), spare[n:], weights-weight
	}
}

// Peak returns how long after the first event the most faults are first open at once.
func Peak(sc *scenario.Scenario) time.Duration {
	first, peak, most := sc.DurationS, 0.0, 0
	for _, e := range sc.Events {
		open := 0
		for _, other := range sc.Events {
			if other.Kind == scenario.LinkLoss && other.AtS <= e.AtS && (other.UntilS == 0 || e.AtS < other.UntilS) {
				open++
			}
		}
		if first = min(first, e.AtS); open > most {
			peak, most = e.AtS, open
		}
	}
	return scenario.Seconds(max(0, peak-first))
}

// WriteScore prints how many faults were named, and how soon.
func WriteScore(w io.Writer, sc *scenario.Scenario, report score.Report) {
	open, hidden := split(sc, report)
	fmt.Fprintf(w, "%-14s %7s %7s %8s %9s %6s %6s %6s\n", "", "faults", "named", "in 15 s", "one link", "p50 s", "p90 s", "p99 s")
	writeRow(w, "all", report)
	writeRow(w, "open links", open)
	writeRow(w, "other links", hidden)
	s := report.Summary()
	fmt.Fprintf(w, "claims: %d right, %d vague, %d false blame; %d false all-clears\n", s.Right, s.Vague, s.FalseBlame, s.FalseAllClear)
}

// WriteCosts prints what a run carried and used. It returns an error if the run is spoilt.
func WriteCosts(w io.Writer, sc *scenario.Scenario, result *lab.Result) error {
	result.WriteFigures(w)
	idled := result.Fleet.Idled.Seconds() / float64(len(sc.Agents())) / max(result.Warm.Seconds, 1)
	// A cold fleet costs twice as much. If that makes packets late, agents set their probes aside, and no fault is yet being timed.
	timed := *result
	timed.Fleet.Tunnel.Late -= result.Fleet.LateInCalm
	fmt.Fprintf(w, "the rig: %d packets late before the first event and %d after; agents lost %.2f%% of their time after it\n",
		result.Fleet.LateInCalm, timed.Fleet.Tunnel.Late, 100*idled)
	if idled > mostIdled {
		return errors.Join(timed.Err(), errors.New("the run is spoilt: this machine was too slow for the agents to send all their probes"))
	}
	return timed.Err()
}

func writeRow(w io.Writer, name string, r score.Report) {
	const goalS = 15
	s, quick := r.Summary(), 0
	for _, f := range r.Faults {
		if f.Found && f.TimeS <= goalS {
			quick++
		}
	}
	fmt.Fprintf(w, "%-14s %7d %7d %8d %9d %6s %6s %6s\n", name, s.Faults, s.InTime, quick, s.Single, s.Time(s.P50), s.Time(s.P90), s.Time(s.P99))
}

// split sets apart the faults on open links, whose two routers both answer.
func split(sc *scenario.Scenario, all score.Report) (open, hidden score.Report) {
	ids, isOpen := sc.RouterIndex(), map[string]bool{}
	answers := func(id string) bool { r := &sc.Routers[ids[id]]; return !r.Silent && !r.Tunnel }
	for _, l := range sc.Links {
		isOpen[l.ID] = answers(l.A) && answers(l.B)
	}
	for _, f := range all.Faults {
		if isOpen[f.Event.Link] {
			open.Faults = append(open.Faults, f)
		} else {
			hidden.Faults = append(hidden.Faults, f)
		}
	}
	return open, hidden
}
