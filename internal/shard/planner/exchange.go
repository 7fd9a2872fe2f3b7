package planner

import (
	"net/netip"

	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// Shards is how many planners share a fleet.
const Shards = 16

// Return is what one shard's planner tells the centre at a cut. It holds only what has changed.
type Return struct {
	// Fresh is set if the planner has started from nothing.
	Fresh bool
	// Heard is set if any of its agents was heard.
	Heard bool
	// Members have joined, restarted or changed their Hello, in that order with those that have left.
	Members []Member
	Holds   []Hold
	Tallies []Tally
	Claims  []Claim
	Loans   []LoanNews
	// Leased answers the calls of the last terms.
	Leased []LoanCall
	// Loads is set at the end of a round.
	Loads *Loads
}

// Member is an agent of the fleet, or one that has Left it.
type Member struct {
	Name  string
	Hello evidence.Hello
	Left  bool
	// Blind says that its probes do not leave its host.
	Blind bool
}

// Hold counts the agents that probe a target without having been dealt it.
type Hold struct {
	Addr   netip.Addr
	Agents uint16
	// Egresses counts those that probe it, dealt or not.
	Egresses uint16
}

// Tally counts the probes to a router's address, or to a target that seems short of replies or was called for.
type Tally struct {
	Addr            netip.Addr
	Asked, Answered uint32
	Hop             bool
	// Calm is the shard's part of a target's.
	Calm Calm
}

// Claim is what a shard's leases hold of a limited router, and what its investigations want.
type Claim struct {
	Addr          netip.Addr
	Held, Pressed float32
}

// Loads is the steady probing that one round planned across each link, and over how many flows.
type Loads struct {
	Links []Load
	Flows float32
}

// Load is the probing of one link.
type Load struct {
	Link LinkName
	// Rate is in probes a second, and Traffic is an estimate of the link's share of it.
	Rate, Traffic, Flows float32
}

// Terms is the centre's answer to one cut's returns. It holds only what has changed, so each must be taken, in order.
type Terms struct {
	// Afresh is set if the centre has lost all that it knew, so that the planners must start again too.
	Afresh bool
	// Heard is set if any agent of the fleet was heard.
	Heard bool
	// Fleet counts the agents, and Busy the shards that have any.
	Fleet, Busy int
	Limits      []Limit
	Hearings    []Heard
	// Prices rise by link, and replace the last unless there are none.
	Prices []Price
	// Calls replace the last.
	Calls []LoanCall
	Parts [Shards]Part
}

// Part is the terms for one shard alone.
type Part struct {
	Deals  []Deal
	Shares []Share
	// Loans replace the last.
	Loans []Loan
}

// Deal is an agent's assignment.
type Deal struct {
	Agent string
	// Targets come heaviest first, each with its fraction of all traffic. They are left out if they are the Same.
	Same    bool
	Targets []plan.Target
	Shares  []float32
	Joint   []Joint
	Peers   []netip.AddrPort
	Fleet   []netip.Addr
}

// Share says that Own of All the agents that probe a target are the shard's. So much of the target's cap is too.
type Share struct {
	Addr     netip.Addr
	Own, All uint16
	// Egresses are those of All that stand for no traffic.
	Egresses uint16
}

// Limit is how the fleet must treat an address. With nothing but Addr, it may be asked freely.
type Limit struct {
	Addr netip.Addr
	// Router is the address whose limit this one draws on, if that is another.
	Router netip.Addr
	Rule
	// Steady and Focus give each shard its thousandths of a router's steady leases and of Room.
	Steady, Focus [Shards]uint16
}

// Rule is the state of an address's limiter.
type Rule struct {
	// Called is set while the centre wants a target's counts, or leases on a router may be needed.
	Called bool
	// Testing is set while it is being found out whether there is a limit.
	Testing bool
	// Allowed is the replies a second that leases must respect, or 0 for any.
	Allowed float32
	// Ease is the part of its present use that an agent may first lease in a test, or else 0.
	Ease float32
	// Pressed is what investigations want of a router in all, and Room what its leases leave for them.
	Pressed, Room float32
}

// Heard is the fleet's hearing of an address.
type Heard struct {
	Addr netip.Addr
	Hearing
}

// Price is what one more probe across a link is worth.
type Price struct {
	Link  LinkName
	Worth float32
}

// differ reports whether two rates are apart by more than a part of the larger, and by more than chaff.
func differ(a, b, part float32) bool {
	const chaff = 0.01
	return max(a-b, b-a) > part*max(a, b)+chaff
}
