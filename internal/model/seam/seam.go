// Package seam is the plain data that passes between site shards and the solver.
// Each cut, every shard makes a Report and the solver answers with Orders.
// Nothing here is an index into a table of one node, and no value changes once handed over.
package seam

import (
	"net/netip"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

// MaxShards lets a set of shards be one word.
const MaxShards = 64

// A Solver is a pure function of the cuts that it has been given.
type Solver interface {
	// Step returns every open or lately cleared verdict, and the changes to its orders.
	// Shards may obey some cuts later, or only in part.
	Step(cut *Cut) ([]verdict.Verdict, Orders)
}

// Cut is all that the solver learns at one time.
type Cut struct {
	Now clock.Time
	// Obeyed is the latest cut whose orders every report reflects, or 0 if that is not known. On a busy cluster it is several cuts ago.
	Obeyed clock.Time
	// Reports rise by shard.
	Reports []Report
	Globals *Globals
	// Borrowed has an entry for each borrow with news, and Borrowers says where one could be ordered.
	Borrowed  []Borrowed
	Borrowers Borrowers
	// Silent lists, in order, the sites that have stopped reporting and are expected back.
	Silent []string
	// Stalled lists, in order, all that have sent nothing in the last moments.
	Stalled []string
	// Retired reports whether the log says that a site is not. SiteAt returns that of the agent with an address, or "". Either may be nil.
	Retired func(site string) bool
	SiteAt  func(netip.Addr) string
	// Heir, which may be nil, returns the newest agent with the address and egress of another, at a site or with "" at any.
	Heir func(agent, at string, addr netip.Addr) (name, site string)
	// Afresh has the solver go on from the Inherited verdicts, which were published before, in place of those that it has.
	Afresh    bool
	Inherited []verdict.Verdict
	// Closed holds the ID and the closing of each verdict that an operator has lately closed.
	Closed []verdict.Verdict
	// Suffix ends each new id, and keeps it apart from those of earlier solvers.
	Suffix string
}

// Globals are what no shard can work out alone. New ones replace the old, under a higher Version if Routers differ.
type Globals struct {
	Version uint64
	// Routers leaves out the addresses of which nothing is known.
	Routers map[netip.Addr]Router
	// Limits are the replies a second that a router's address or a target has been found to give.
	Limits map[netip.Addr]float32
}

// Router is what is known of the router that holds an address.
type Router struct {
	// ID is the same for addresses that are surely one router's, and is one of them.
	// Kin is the same for those that may be.
	ID, Kin netip.Addr
	Answers Answering
}

// Answering is how a router picks the address that it answers from.
type Answering uint8

// The ways of answering.
const (
	Unknown Answering = iota
	// ByLinkIn answers from the link that the probe came in on.
	ByLinkIn
	// ByOneAddress always answers from the same.
	ByOneAddress
	// ByLinkOut answers from the link that the reply leaves by.
	ByLinkOut
)
