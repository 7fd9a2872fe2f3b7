package engine

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"time"

	"hopscope/internal/base/parallel"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/owner"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard"
	"hopscope/internal/shard/broker"
	"hopscope/internal/shard/planner"
	"hopscope/internal/solve"
)

const (
	// A site is behind when its newest evidence is older than behindAfter, and no
	// longer listed once that is older than goneAfter.
	behindAfter = time.Minute
	goneAfter   = 24 * time.Hour
	// silentAfter is the age at which the solver is told that a site has stopped reporting.
	silentAfter = 10 * time.Second
	// stalledAfter is less than it takes to find that probes to a site's agents are all lost.
	stalledAfter = 1500 * time.Millisecond
	// limitsEvery is how often the solver and readers get the learnt limits.
	limitsEvery = clock.Time(time.Second)
	// With more agents than largeFleet, learning the limits takes too long for the solver to wait. It gets them a cut later.
	largeFleet = 1000
)

// Solver is a seam.Solver that a checkpoint can hold.
type Solver interface {
	seam.Solver
	// Snapshot copies the state quickly, and returns a function that saves the copy for Restore.
	Snapshot() func(io.Writer) error
	Restore(io.Reader) error
}

// Hub is all that is not in a shard: the solver, the routers, and the centre of planning.
// It is a deterministic function of the lists and reports that it is given, and reads nothing else.
type Hub struct {
	hubState
	newSolver func() Solver
	solver    Solver
	lists     *shard.Lists
	centre    *planner.Centre
	resolving *resolving
	roll      roll
	// These are told before each step, or never.
	closed  []verdict.Verdict
	retired func(site string) bool
}

type hubState struct {
	Now     clock.Time
	Health  health
	Globals *globals
	Aliases aliasState
	Broker  broker.Broker
	Kept    owner.Kept
	// Listed holds the solver's last verdicts, with their records. Afresh is set until a solver that has lost its memory has been given them.
	Listed []verdict.Verdict
	Afresh bool
	// Unlisted holds those that watch the places of closed ones.
	Unlisted []verdict.Verdict
	IDs      idSeries
}

// globals are replaced whole, never changed.
type globals struct {
	seam.Globals
	Listed    []api.ReplyLimit
	Owners    owner.Map
	Traced    owner.Traced
	Borrowing []api.Borrowing
}

// NewHub returns a hub that has seen nothing.
func NewHub(config Config, lists *shard.Lists) *Hub {
	h := &Hub{newSolver: config.Solver, lists: lists, centre: planner.NewCentre(planner.CentreState{}, lists.Targets, lists.Forbidden)}
	if h.newSolver == nil {
		h.newSolver = func() Solver { return solve.New(solve.Defaults()) }
	}
	h.Globals, h.solver = new(globals), h.newSolver()
	return h
}

// SetLists replaces the operator's lists.
func (h *Hub) SetLists(lists *shard.Lists) {
	if !slices.Equal(lists.Targets, h.lists.Targets) || !slices.Equal(lists.Forbidden, h.lists.Forbidden) {
		h.centre.SetLists(lists.Targets, lists.Forbidden)
	}
	if !slices.EqualFunc(lists.Aliases, h.lists.Aliases, slices.Equal) {
		h.Aliases.Due, h.Aliases.Settled = true, false
	}
	if !lists.SameNetworks(h.lists) {
		g := *h.Globals
		// A job under way starts again, as it would in a restored hub.
		g.Owners, h.Globals, h.Aliases.Due, h.resolving = g.Owners.Relisted(h.lists.Network, lists.Network), &g, true, nil
		g.Traced, h.Kept, h.Aliases.Settled = nil, h.Kept.Relisted(), false
	}
	h.lists = lists
}

// Tell gives the next step what only the ledger knows: seam.Cut.Closed and Retired.
func (h *Hub) Tell(closed []verdict.Verdict, retired func(site string) bool) {
	h.closed, h.retired = closed, retired
}

// Atlas returns what look-ups need of the hub, as it is now.
func (h *Hub) Atlas() *Atlas { return &Atlas{h.lists, h.Globals, h.centre.Watched()} }

// Step takes every shard's report of one cut, in the order of the shards. Neither result changes afterwards.
// The error reports panics that were got over: there is always a directive, but no answer until the solver has recovered.
// If Step itself panics, the hub and the shards must be replaced.
func (h *Hub) Step(reports []*shard.Report) (*verdict.Answer, *shard.Directive, error) {
	before := h.Now
	answer, d, crash := h.direct(reports)
	learning := h.plan(reports, d, h.Now/limitsEvery != before/limitsEvery)
	if learning.crash != nil || learning.reviews && len(h.centre.Members) <= largeFleet {
		crash = errors.Join(crash, h.adopt(learning, d))
	}
	h.post(reports, d)
	cut := &seam.Cut{Now: h.Now, Globals: &h.Globals.Globals, Closed: h.closed, Retired: h.retired, SiteAt: h.centre.SiteAt, Heir: h.centre.Heir, Suffix: h.IDs.suffix()}
	if h.Afresh {
		cut.Afresh, cut.Inherited = true, slices.Concat(h.Listed, h.Unlisted)
		h.Kept = h.Kept.Inherit(h.Listed, h.lists.Network)
	}
	for _, r := range reports {
		if cut.Reports = append(cut.Reports, r.Report); r.Obeyed != 0 {
			cut.Obeyed = min(cmp.Or(cut.Obeyed, r.Obeyed), r.Obeyed)
		}
	}
	for site := range h.roll.all() {
		age := h.Now.Sub(site.Newest)
		if age > stalledAfter {
			cut.Stalled = append(cut.Stalled, site.Name)
		}
		if age > silentAfter && (h.retired == nil || !h.retired(site.Name)) {
			cut.Silent = append(cut.Silent, site.Name)
		}
	}
	crash = errors.Join(crash, h.hearBorrows(reports, cut))
	var failure error
	parallel.Beside(func() { failure = try("solver", func() { answer.Verdicts, d.Orders = h.solver.Step(cut) }) }, learning.finish)
	crash = errors.Join(crash, h.adopt(learning, d))
	if failure == nil {
		h.Listed, h.Afresh = answer.Verdicts, false
		if s, ok := h.solver.(interface{ Unlisted() []verdict.Verdict }); ok {
			h.Unlisted = s.Unlisted()
		}
	}
	answer.Verdicts = h.name(answer.Verdicts)
	if !h.Health.trust(h.Now, failure, func() { h.replaceSolver(); d.Retell = true }) {
		answer = nil
	}
	d.Solved, d.Faults = failure == nil || d.Retell, h.faults()
	return answer, d, errors.Join(crash, failure, h.orderBorrows(d))
}

// direct sums the reports, and sees to the routers.
func (h *Hub) direct(reports []*shard.Report) (answer *verdict.Answer, d *shard.Directive, crash error) {
	h.Now = reports[0].Now
	answer, d = &verdict.Answer{Watermark: h.Now}, &shard.Directive{Cut: h.Now}
	for _, r := range reports {
		d.Stirs, d.Flows = append(d.Stirs, r.Stirs...), d.Flows+r.Flows
		d.Idle += r.Idle
		for place, flows := range r.Policed {
			if place == len(d.Policed) {
				d.Policed = append(d.Policed, 0)
			}
			d.Policed[place] += flows
		}
		answer.ResultsCounted += r.Results
		if r.Crash != "" {
			crash = errors.Join(crash, errors.New(r.Crash))
		}
	}
	h.roll.take(reports)
	for site := range h.roll.all() {
		if age := h.Now.Sub(site.Newest); age > behindAfter && age < goneAfter {
			answer.SitesBehind = append(answer.SitesBehind, site.Name)
		}
	}
	return answer, d, errors.Join(crash, h.reviewRouters(reports, d))
}

// post passes on what shards have for each other.
func (h *Hub) post(reports []*shard.Report, d *shard.Directive) {
	for from, r := range reports {
		for _, m := range r.Mirrors {
			if to, known := h.centre.ShardAt(m.Flow.Dst); known && to != from {
				d.Mail[to].Mirrors = append(d.Mail[to].Mirrors, m)
			}
		}
		for _, errand := range r.Errands {
			mail := &d.Mail[shard.Of(errand.Site)]
			mail.Errands = append(mail.Errands, errand)
		}
	}
}

// name adds to verdicts the networks, and the prefixes that share their addresses.
func (h *Hub) name(verdicts []verdict.Verdict) []verdict.Verdict {
	verdicts, isAgents := slices.Clone(verdicts), h.agentPrefixes()
	for i := range verdicts {
		showPlainly(&verdicts[i])
		leaveOutAgents(&verdicts[i], isAgents)
	}
	h.Kept = h.Kept.Name(verdicts, h.Globals.Owners, h.Globals.Traced, h.lists.Network)
	for i := range verdicts {
		owner.NameExchanges(&verdicts[i], h.lists.LAN)
		// A host's own trouble hurts none of the prefixes that it stands for.
		if v := &verdicts[i]; !bringHome(v, h.lists) && v.Impact != nil && v.Evidence != nil {
			if n := h.lists.Count(v.Evidence.Prefixes); n > max(v.Impact.Prefixes, len(v.Evidence.Prefixes)) {
				impact, evidence := *v.Impact, *v.Evidence
				impact.Prefixes, evidence.PrefixCount = n, n
				v.Impact, v.Evidence = &impact, &evidence
			}
		}
	}
	return verdicts
}
