package shard

import (
	"net/netip"

	"hopscope/internal/model/alias"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
	"hopscope/internal/shard/panel"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

// Reports and directives hold no maps, so that equal ones encode to equal bytes.

// Report is all that a shard tells the hub of one cut. It never changes once it is made.
// Much of it holds only what has changed, so the hub must be given each one, in order.
type Report struct {
	seam.Report
	// Obeyed is the cut whose directive the shard had last been given.
	Now, Obeyed clock.Time
	// Results counts all that the shard has been given. A batch for several shards is counted by the first.
	Results uint64
	// Probes and Unplaced are as in tally.State.
	Probes, Unplaced uint64
	// Sites are its own, each with the time of its newest evidence.
	Sites []topo.Site
	// Flows counts those that are being probed, Idle the recorded ones that lately were, and Policed those across each policed place.
	Flows, Idle int
	Policed     []int

	Plans planner.Return
	// Seen is its view of the paths. It is set every few seconds, and replaces the last.
	Seen    *alias.Packed
	Stirs   []topo.Stir
	Mirrors []Mirror
	Errands []panel.Errand
	// Crash describes a panic that the shard has got over.
	Crash string
}

// Directive is the hub's answer to one cut's reports, for all shards. It never changes once it is made.
type Directive struct {
	// Cut is the time of those reports.
	Cut clock.Time
	// Orders hold only if Solved. Retell is set if the solver has started afresh.
	Orders         seam.Orders
	Solved, Retell bool
	// Resumed is set on the first after the shards have resumed.
	Resumed bool
	// Flows, Idle and Policed sum those of the reports.
	Flows, Idle int
	Policed     []int

	Terms planner.Terms
	// Resolved is set if routers have been worked out again, and Aliases lists the addresses that this has changed.
	Resolved bool
	Aliases  []Alias
	// Questions replace the last, if Resolved.
	Questions []alias.Question
	Stirs     []topo.Stir
	Mail      [Count]Mail
	// Faults are the places that traffic may be steered round.
	Faults []verdict.Place
}

// Alias gives an address its router. The zero Router means that it is no longer known.
type Alias struct {
	Addr   netip.Addr
	Router seam.Router
}

// Mail is what other shards have sent to one.
type Mail struct {
	Mirrors []Mirror
	Errands []panel.Errand
}

// Mirror is news of the way back of a peer's flow, for the shard that counts the replies.
type Mirror struct {
	Agent, Site string
	Incarnation uint64
	Flow        evidence.Flow
	// Trace has the flow's ref, and is dated by the cluster's clock. It has nothing else if the flow is Retired.
	Trace   evidence.Trace
	Retired bool
}
