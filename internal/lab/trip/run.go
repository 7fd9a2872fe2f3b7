package trip

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/timing"
	"hopscope/internal/tier"
)

// Run is the samples of one run, from any number of files. The zero Run is empty.
type Run struct{ samples []Sample }

// Read adds a sampler's file. A last line that is cut short, as by a kill, is left out.
func (r *Run) Read(file io.Reader) error {
	decoder := json.NewDecoder(file)
	for line := 1; ; line++ {
		var s Sample
		err := decoder.Decode(&s)
		switch {
		case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
			return nil
		case err != nil:
			return fmt.Errorf("line %d: %w", line, err)
		case s.Source == "":
			return fmt.Errorf("line %d is not from `lab sample`", line)
		}
		r.samples = append(r.samples, s)
	}
}

// Span returns the times of the first sample and the last.
func (r *Run) Span() (first, last clock.Time) {
	for _, s := range r.samples {
		first, last = min(cmp.Or(first, s.At), s.At), max(last, s.At)
	}
	return first, last
}

// event is a timing.Event, and its node.
type event struct {
	timing.Event
	node string
}

// course holds the events of one stage and shard, by cut.
type course struct {
	events []event
	// soonest has, for each event, the first to happen of it and those after it.
	soonest []*event
}

func (c *course) index() {
	slices.SortStableFunc(c.events, func(a, b event) int { return cmp.Compare(a.Cut, b.Cut) })
	c.soonest = make([]*event, len(c.events))
	var soonest *event
	for i := len(c.events) - 1; i >= 0; i-- {
		if e := &c.events[i]; soonest == nil || e.At() <= soonest.At() {
			soonest = e
		}
		c.soonest[i] = soonest
	}
}

// answer returns the first event, at any node, that covers a cut. It is nil if none does.
func (c *course) answer(cut clock.Time) *event {
	if c == nil {
		return nil
	}
	i, _ := slices.BinarySearchFunc(c.events, cut, func(e event, cut clock.Time) int { return cmp.Compare(e.Cut, cut) })
	if i == len(c.events) {
		return nil
	}
	return c.soonest[i]
}

type courseKey struct {
	stage timing.Stage
	// of is a shard, or for arrivals a node.
	of string
}

type courses map[courseKey]*course

func (r *Run) courses() courses {
	all := courses{}
	for _, s := range r.samples {
		if s.Node == nil {
			continue
		}
		for _, e := range s.Node.Events {
			key := courseKey{e.Stage, cmp.Or(e.Shard, s.Source)}
			if all[key] == nil {
				all[key] = new(course)
			}
			all[key].events = append(all[key].events, event{e, s.Source})
		}
	}
	for _, c := range all {
		c.index()
	}
	return all
}

// cuts lists those in a period.
func (all courses) cuts(from, to clock.Time) []clock.Time {
	cuts := map[clock.Time]bool{}
	for key, c := range all {
		for _, e := range c.events {
			if key.stage == timing.Arrived && from <= e.Cut && e.Cut <= to {
				cuts[e.Cut] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(cuts))
}

// report is how the quicker copy of a site shard answered a cut.
type report struct {
	*event
	// arrived is when its node had the cut.
	arrived clock.Time
}

// passage is one cut's way to a ruling.
type passage struct {
	cut clock.Time
	// reports has the soonest first.
	reports []report
	// reported is when the log held the last of them, and logged when it held the ruling.
	reported, logged clock.Time
	ruling           *event
}

// passage returns false if the samples lack a stage of the cut.
func (all courses) passage(cut clock.Time) (passage, bool) {
	p := passage{cut: cut}
	for _, id := range tier.All() {
		done, logged := all[courseKey{timing.Done, id.String()}].answer(cut), all[courseKey{timing.Logged, id.String()}].answer(cut)
		if done == nil || logged == nil {
			return p, false
		}
		if id == tier.Solver {
			p.ruling, p.logged = done, logged.At()
			continue
		}
		arrival := all[courseKey{timing.Arrived, done.node}].answer(cut)
		if arrival == nil {
			return p, false
		}
		p.reports = append(p.reports, report{done, arrival.At()})
		p.reported = max(p.reported, logged.At())
	}
	slices.SortStableFunc(p.reports, func(a, b report) int { return cmp.Compare(a.At(), b.At()) })
	return p, true
}

// by returns the report with which a share of them were done.
func (p *passage) by(share float64) report { return p.reports[rank(share, len(p.reports))] }

// slowness compares the time that each node's copies worked with their twins' for the same cuts. At 2, it takes twice as long.
func (all courses) slowness(from, to clock.Time) map[string]float64 {
	own, twins := map[string]float64{}, map[string]float64{}
	for _, c := range all {
		for i := 1; i < len(c.events); i++ {
			a, b := &c.events[i-1], &c.events[i]
			if a.Stage != timing.Done || a.Cut != b.Cut || a.node == b.node || a.Cut < from || a.Cut > to {
				continue
			}
			own[a.node] += a.Total.Work.Seconds()
			own[b.node] += b.Total.Work.Seconds()
			twins[a.node] += b.Total.Work.Seconds()
			twins[b.node] += a.Total.Work.Seconds()
		}
	}
	for node := range own {
		own[node] /= twins[node]
	}
	return own
}
