// Package shard is one site shard: a deterministic state machine that owns some
// sites' flows, paths, counts and steady plans.
//
// Batches, lists, cuts and directives go in. A report comes out at each cut, and plans at any time.
// All that it gives depends only on those calls and their order: not on the wall clock, nor on
// whether it was restored on the way. Only Plan may be called concurrently with other methods.
package shard

import (
	"cmp"
	"fmt"
	"maps"
	"net/netip"
	"runtime/debug"
	"slices"
	"time"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/model/seam"
	"hopscope/internal/shard/panel"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/planner/chart"
	"hopscope/internal/shard/rollup"
	"hopscope/internal/shard/tally"
	"hopscope/internal/shard/topo"
)

// pruneEvery times topo.KeepIdle is how long the map keeps what no flow uses.
const pruneEvery = clock.Time(time.Minute)

// keepSite is how long a site that has left the map is still reported, so that it can be listed as behind.
const keepSite = 24 * time.Hour

// viewedPerSecond bounds the flows that a shard sums up for the resolver of aliases.
const viewedPerSecond = 8000

// A large fleet has found most of its routers after youngFor, and then sums up half as often.
const youngFor = 2 * time.Minute

// Config sets up a shard.
type Config struct {
	// Index is which shard it is, from 0 to Count-1.
	Index int
	// Series has it sum results over time, for CutSeries.
	Series bool
}

// Shard is the state machine.
type Shard struct {
	own
	config  Config
	lists   *Lists
	topo    *topo.Map
	tally   *tally.Tally
	planner *planner.Planner
	chart   *chart.Chart
	desk    *panel.Desk
	rollup  *rollup.Rollup

	// crash waits for the next report.
	crash string
	// mirrored is built from Mirrors when it is needed.
	mirrored map[mirrorKey]mirrorRun
	// summed is built from Sums likewise, and shelved from the shelf.
	summed  map[sumKey]int
	shelved map[owned][]FlowName
	// fullUntil is when Full ends.
	fullUntil clock.Time
	// waitingReplies counts those in Waiting.
	waitingReplies int
	// named is built by nodes.
	named  *nodeTable
	inHand inHand
	// prefixBits runs beside the map's destinations, for prefixOf.
	prefixBits []uint8
	// These are scratch space.
	batch evidence.Batch
	ids   []topo.FlowID
}

// own is the state that belongs to none of the shard's parts.
type own struct {
	Results uint64
	Waiting []Orphan
	Sums    []Orphan
	Strays  []Stray
	Shelf   Shelf
	Routers map[netip.Addr]seam.Router
	// Mirrors wait for the next report.
	Mirrors []Mirror
	// Viewed is when the paths were last summed up, and Traced is set if any was traced since.
	Viewed clock.Time
	Traced bool
	// Salvaged holds the times of its last crashes.
	Salvaged []clock.Time
	// Granted is set if a directive has renewed the agents' orders since the last cut.
	Granted bool
	// Renewed is when they last were.
	Renewed clock.Time
	// Obeyed is the cut that the last directive answered.
	Obeyed  clock.Time
	Standby Standby
	Chores  Chores
	// Rationed is how many rows the table of flows had when memory became short, or 0 if it is not.
	Rationed int
	// ClearUntil is when disused flows are again kept for the usual time.
	ClearUntil clock.Time
	Dim        map[string]Dimness
	// CrowdedUntil is when each site stops being Crowded, or 0 until the next cut.
	CrowdedUntil map[string]clock.Time
}

// New returns a shard that has seen nothing.
func New(config Config, lists *Lists) *Shard {
	return (&Saved{Topo: topo.New().State}).Start(config, lists)
}

// SetLists replaces the operator's lists.
func (s *Shard) SetLists(lists *Lists) {
	if !lists.sameForbidden(s.lists) {
		s.planner.SetForbidden(lists.Forbidden)
	}
	s.lists, s.named, s.prefixBits = lists, nil, nil
	s.rollup.Rename(lists)
}

// Plan returns the parts of the agent's plan that differ from those it has.
func (s *Shard) Plan(agent string, incarnation uint64, have plan.Versions) plan.Update {
	return s.planner.Plan(agent, incarnation, have)
}

// Cut counts all that was added, and reports it. A time before the last cut's is taken as the same.
// It needs no directive, so counting never waits for solving.
func (s *Shard) Cut(now clock.Time) *Report {
	s.finishChores()
	before := s.tally.Now
	overdue := s.settleOrphans(now)
	s.Traced = s.Traced || len(s.tally.Queue.Traces) > 0
	if now-before >= pruneEvery {
		s.noteMissing() // After an outage, this cut would drop what a backlog needs before the next tidying.
	}
	s.tally.Grow()
	s.desk.CatchUp()
	s.desk.FindPinned()
	s.makeRoom()
	s.tally.Cut(now)
	s.noteRefusals()
	overdue = append(overdue, s.markUnsure()...)
	s.Traced = s.Traced || len(s.tally.News.Expired) > 0
	s.listChores(s.tally.Now.Sub(before), s.tally.Now/pruneEvery != before/pruneEvery)
	s.doIfSmall(pruning)

	r := &Report{Now: s.tally.Now, Results: s.Results, Probes: s.tally.Probes, Unplaced: s.tally.CountUnplaced(), Stirs: s.topo.Stirs(), Mirrors: s.Mirrors}
	r.Report, s.Mirrors, s.mirrored = s.desk.Report(func() { s.doIfSmall(looking) }), nil, nil
	r.Flows, r.Policed, r.Errands, s.desk.Errands = s.desk.Rates.Flows, s.desk.Counted, s.desk.Errands, nil
	r.Idle, r.Obeyed, r.Sites = s.desk.Rates.Idle, s.Obeyed, s.ownSites()
	s.tryPlanner(func() {
		for _, a := range overdue {
			s.planner.Restate(a.Agent, a.Incarnation)
		}
		s.chart.Refresh()
		s.planner.Tick(s.tally.Now)
	})
	s.doIfSmall(viewing)
	s.doIfSmall(planning)
	r.Seen, s.Chores.Seen = s.Chores.Seen, nil
	r.Plans = *s.planner.Return()
	if !s.Granted && !s.renewsLater() {
		s.grant()
	}
	r.Crash, s.crash, s.Granted = s.crash, "", false
	return r
}

// Obey takes the hub's answer to some earlier cut. It must be given each one, in order, but any time later.
// What the orders draw is in the next report, and what they probe is in the plans at once.
func (s *Shard) Obey(d *Directive) {
	mail := &d.Mail[s.config.Index]
	s.topo.Retrace(func() { s.host(mail.Mirrors) })
	s.tally.Grow()
	s.desk.CatchUp()
	for _, a := range d.Aliases {
		if old := s.Routers[a.Addr]; old.ID != a.Router.ID || old.Kin != a.Router.Kin {
			s.named = nil
		}
		if s.Routers[a.Addr] = a.Router; a.Router == (seam.Router{}) {
			delete(s.Routers, a.Addr)
		}
	}
	for _, stir := range d.Stirs {
		s.topo.Stirred(stir)
	}
	s.tryPlanner(func() {
		if d.Resolved {
			s.chart.SetRouters(s.Routers)
			s.chart.SetQuestions(s.tally.Now, slices.DeleteFunc(slices.Clone(d.Questions), func(q alias.Question) bool { return !s.owns(q.Site) }))
		}
		s.planner.Take(&d.Terms, s.chart)
	})
	s.desk.Rates.FleetIdle = d.Idle
	if s.desk.Rates.Fleet, s.desk.Crossing = d.Flows, d.Policed; d.Retell {
		s.desk.Retell()
	}
	if d.Solved {
		s.desk.Obey(&d.Orders)
	}
	if d.Resumed {
		s.desk.TellFollowed()
	}
	for _, errand := range mail.Errands {
		s.desk.Run(errand)
	}
	s.tryPlanner(func() { s.reviewStandby(d.Faults) })
	s.grant()
	s.Granted, s.Obeyed = true, d.Cut
}

func (s *Shard) grant() {
	s.Renewed = s.tally.Now
	s.tryPlanner(func() { s.planner.Grant(s.chart, append(s.desk.Requests(), s.standbyRequest()), s.desk.Granted) })
}

func (s *Shard) owns(site string) bool { return Of(site) == s.config.Index }

// view sums up the paths for the resolver of aliases, if that is due: every second, or less often on a large map.
func (s *Shard) view() {
	every := time.Second * time.Duration(1+len(s.topo.Flows)/viewedPerSecond)
	if s.planner.Large() && s.planner.Age > youngFor {
		every *= 2
	}
	if !s.Traced || s.tally.Now.Sub(s.Viewed) < every {
		return
	}
	s.Viewed, s.Traced = s.tally.Now, false
	view := chart.View(s.topo)
	view.Tests = s.chart.Tests.Outcomes()
	s.Chores.Seen = view.Pack()
}

// prune frees what has long been out of use, and tells all who keep its ids.
func (s *Shard) prune() {
	gone := s.topo.Prune()
	s.topo.PruneSites(s.tally.Now.Add(-keepSite))
	topo.Clear(s.tally.Links, gone.Links)
	topo.Clear(s.prefixBits, gone.Dests)
	s.chart.Forget(gone)
	if len(gone.Addrs)+len(gone.Dests) > 0 {
		s.rollup.Rename(s.lists)
	}
	s.tidyShelf()
	s.askForRestedPaths()
	s.forgetFiledLinks(gone.Links)
	s.Traced = s.chart.Tests.Review(s.tally.Now) || s.Traced
}

// tryPlanner replaces a planner that crashes, since a bug there must not cost the map and the counts.
// Agents keep their plans until the new one has heard from them.
func (s *Shard) tryPlanner(do func()) {
	defer func() {
		if cause := recover(); cause != nil {
			s.crash = cmp.Or(s.crash, fmt.Sprintf("the planner crashed: %v\n%s", cause, debug.Stack()))
			s.chart = chart.New(s.topo, chart.State{}, s.Routers)
			s.planner.Reset()
			s.chart.Refresh()
		}
	}()
	do()
}

func cloneRouters(routers map[netip.Addr]seam.Router) map[netip.Addr]seam.Router {
	clone := make(map[netip.Addr]seam.Router, len(routers))
	maps.Copy(clone, routers)
	return clone
}
