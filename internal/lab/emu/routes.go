package emu

import (
	"maps"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/lab/scenario"
)

// routes holds every router's next links toward each destination router.
//
// A column, for one destination under the scenario's own costs, is built on
// first use. While costs are changed, a small patch overlays each column.
type routes struct {
	graph
	// busy lists the routers with sites or prefixes.
	busy    []int32
	columns []atomic.Pointer[column]
	solvers sync.Pool

	costs []costEvent
	// eras are in time order, and the first has no start.
	eras []era

	mu sync.Mutex
	// sets holds each distinct choice of several arcs once: a length, then the arcs.
	sets     []int32
	setIndex map[arcSet]entry
}

// entry is an arc if above 0 (plus one), a place in sets if below 0 (negated
// and less one), and 0 where there is no route.
type entry int32

type column struct {
	dest    int32
	entries []entry
	// sets is routes.sets as it stood. Later appends do not disturb it.
	sets []int32
}

// patch replaces some routers' next arcs.
type patch map[int32][]int32

// table is the routing toward one destination at one time.
type table struct {
	*column
	patch patch
	// era tells patches apart. It is 0 without one.
	era int32
}

func (c *column) entry(router int32) entry { return c.entries[router] }

// next returns the router's equal-cost arcs. one backs a result of length 1.
func (t *table) next(router int32, one *[1]int32) []int32 {
	if t.patch != nil {
		if arcs, ok := t.patch[router]; ok {
			return arcs
		}
	}
	switch e := t.entry(router); {
	case e > 0:
		one[0] = int32(e - 1)
		return one[:]
	case e < 0:
		return t.sets[-e:][:t.sets[-e-1]]
	}
	return nil
}

func newRoutes(sc *scenario.Scenario, ids map[string]int32) *routes {
	r := &routes{
		graph: newGraph(sc, ids), columns: make([]atomic.Pointer[column], len(sc.Routers)),
		sets: []int32{0}, setIndex: map[arcSet]entry{},
	}
	r.solvers.New = func() any { return newSolver(&r.graph) }
	busy := map[int32]bool{}
	for i := range sc.Sites {
		busy[ids[sc.Sites[i].Router]] = true
	}
	for i := range sc.Prefixes {
		busy[ids[sc.Prefixes[i].Router]] = true
	}
	r.busy = slices.Collect(maps.Keys(busy))
	return r
}

// Warm builds the routes toward every site and prefix now, on all cores, so
// that a run on the wall clock does not stall on them.
func (n *Network) Warm() {
	parallel.Each(runtime.GOMAXPROCS(0), len(n.routes.busy), func(_, i int) { n.routes.column(n.routes.busy[i]) })
}

func (r *routes) table(dest int32, t time.Duration) table {
	c, era := r.column(dest), r.eraAt(t)
	if p := r.patchIn(&r.eras[era], dest); p != nil {
		return table{c, p, int32(era)}
	}
	return table{column: c}
}

func (r *routes) column(dest int32) *column {
	if c := r.columns[dest].Load(); c != nil {
		return c
	}
	return r.buildColumn(dest)
}

func (r *routes) buildColumn(dest int32) *column {
	s := r.solvers.Get().(*solver)
	defer r.solvers.Put(s)
	entries, choices := s.solve(dest)
	entries = slices.Clone(entries)

	r.mu.Lock()
	defer r.mu.Unlock()
	if c := r.columns[dest].Load(); c != nil {
		return c
	}
	for i := range choices {
		entries[choices[i].router] = r.intern(&choices[i].arcs)
	}
	c := &column{dest: dest, entries: entries, sets: r.sets}
	r.columns[dest].Store(c)
	return c
}

func (r *routes) intern(set *arcSet) entry {
	e, ok := r.setIndex[*set]
	if !ok {
		e = entry(-len(r.sets) - 1)
		r.sets = append(append(r.sets, set.count), set.list()...)
		r.setIndex[*set] = e
	}
	return e
}

// costEvent changes one arc's cost for a while.
type costEvent struct {
	span
	arc  int32
	cost int64
}

func costEventsOf(e *scenario.Event, link int32) []costEvent {
	var events []costEvent
	for back, cost := range [...]float64{e.CostAB, e.CostBA} {
		if cost != 0 {
			events = append(events, costEvent{spanOf(e), 2*link + int32(back), costOf(cost)})
		}
	}
	return events
}

// era is a time in which no cost changes. It is filled in on first use.
type era struct {
	from    time.Duration
	once    sync.Once
	changes []costEvent
	patches []atomic.Pointer[patch]
}

// schedule takes every cost event, in order of start.
func (r *routes) schedule(costs []costEvent) {
	starts := []time.Duration{math.MinInt64}
	for _, e := range costs {
		starts = append(starts, e.from, e.until)
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	r.costs, r.eras = costs, make([]era, len(starts))
	for i, from := range starts {
		r.eras[i].from = from
	}
}

func (r *routes) eraAt(t time.Duration) int {
	low, high := 0, len(r.eras)
	for high-low > 1 {
		if middle := (low + high) / 2; r.eras[middle].from <= t {
			low = middle
		} else {
			high = middle
		}
	}
	return low
}

// noPatch is shared by the many columns that a change leaves alone, so it stays in cache.
var noPatch patch

func (r *routes) patchIn(e *era, dest int32) patch {
	if len(r.costs) == 0 {
		return nil
	}
	e.once.Do(func() {
		for _, change := range r.costs {
			if change.holds(e.from) {
				e.changes = append(e.changes, change)
			}
		}
		if e.changes != nil {
			e.patches = make([]atomic.Pointer[patch], len(r.columns))
		}
	})
	if e.changes == nil {
		return nil
	}
	if p := e.patches[dest].Load(); p != nil {
		return *p
	}
	s := r.solvers.Get().(*solver)
	defer r.solvers.Put(s)
	p := &noPatch
	if repaired := s.repair(r.column(dest), e.changes); repaired != nil {
		p = &repaired
	}
	e.patches[dest].Store(p)
	return *p
}
