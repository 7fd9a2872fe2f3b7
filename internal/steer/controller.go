// Package steer decides which of a site's prefixes to move to another egress, and when to move them back.
// It does no I/O, and takes time as an argument. Package speaker tells the router.
//
// A move is a lease, which each reading of the cluster's probes must renew. So only a prefix that the new egress probes itself is moved,
// and a controller that cannot read withdraws everything: the router's own choice is the one state that needs no watching.
// choose.go finds the moves that would help, grant.go fits them to the caps and to nested prefixes, and review.go ends or redirects them.
// See journal/steering-by-bgp.md.
package steer

import (
	"maps"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
)

const (
	// blindFor outlasts an election, and leaves slack in the 10 s in which a move that has turned bad must go.
	blindFor = 7 * time.Second
	// A prefix rests for firstRest after a withdrawal, by when its traffic's traces show the old way again. Each further one doubles that.
	firstRest, longestRest = 10 * time.Second, 15 * time.Minute
	// failedFor keeps a prefix off an egress that has lost its probes, until no window holds the calm before that.
	failedFor = 30 * time.Second
	// misledFor does so where the egress's probes passed and traffic did not. Only another move could show that this has ended.
	misledFor = 5 * time.Minute
	// forgiveAfter is how long a prefix must stay put for its withdrawals to be forgotten.
	forgiveAfter = 30 * time.Minute
)

// Config is what the operator allows.
type Config struct {
	// NextHops has each egress's, one for each IP version at most. Nothing moves to an egress without one.
	NextHops map[string][]netip.Addr
	// These cap what is moved at once.
	MaxPrefixes int
	MaxShare    float64
}

func (c *Config) nextHop(egress string, prefix netip.Prefix) netip.Addr {
	for _, hop := range c.NextHops[egress] {
		if hop.Is4() == prefix.Addr().Is4() {
			return hop
		}
	}
	return netip.Addr{}
}

// Action is what becomes of a prefix.
type Action string

// The actions. Move and Hold replace the prefix's route, if it has one. Hold keeps a prefix on its egress while one around it is moved.
// Leave is said once of a hurt prefix that stays where it is, and again if the reason changes.
const (
	Move     Action = "move"
	Hold     Action = "hold"
	Withdraw Action = "withdraw"
	Leave    Action = "leave"
)

// Decision is one action, with its reason in words.
type Decision struct {
	Action   Action
	Prefix   netip.Prefix
	From, To string
	NextHop  netip.Addr
	Why      string
}

// move is an announced route.
type move struct {
	// from is the router's own choice.
	from, to string
	// at is when it was announced, and hurtSince when its traffic was first seen to suffer.
	at, hurtSince clock.Time
	// fault is the verdict that caused it, or has no id if loss alone did. Loss is what traffic then lost.
	fault api.Fault
	loss  count
	// newSeen is when the new way last had answers from it.
	newSeen clock.Time
	// oldSeen is when the old way last had probes. It has been well since oldWell, unless that is 0.
	oldSeen, oldWell clock.Time
	// sinceWell has the old way's probes since then.
	sinceWell count
}

func (m *move) pair() pair { return pair{m.from, m.to} }

// flaps damps a prefix that has been withdrawn.
type flaps struct {
	last clock.Time
	rest time.Duration
	// ended is the move that it had.
	ended pair
}

// Reach says which of the site's routers hear of the moves.
type Reach int

// With NoRouter, as in a dry run, traffic says nothing of the moves. With SomeRouters there are none, since routers that disagree can loop traffic.
const (
	AllRouters Reach = iota
	SomeRouters
	NoRouter
)

// Controller holds one site's moves.
type Controller struct {
	config Config
	moves  map[netip.Prefix]*move
	// held has the egress of each prefix that is held.
	held     map[netip.Prefix]string
	flaps    map[netip.Prefix]flaps
	failures failures
	// failedOver has the router's new choice for each egress that it has left.
	failedOver map[string]string
	// lossySince has the prefixes whose traffic was lossy at the last reading, and left why each hurt one stayed.
	lossySince map[netip.Prefix]clock.Time
	left       map[netip.Prefix]string
	// measured is when the newest reading was true.
	measured clock.Time
	// reach has been as it is since reachSince.
	reach      Reach
	reachSince clock.Time
}

// New returns a controller with no moves. It needs no saved state, since a router drops the routes of one that has gone.
func New(config Config) *Controller {
	return &Controller{
		config: config, moves: map[netip.Prefix]*move{}, flaps: map[netip.Prefix]flaps{}, failures: failures{}, failedOver: map[string]string{},
	}
}

// Moved counts the prefixes that are away. While there are any, Step needs all prefixes, and not just the hurt ones.
func (c *Controller) Moved() int { return len(c.moves) }

// SetReach tells the next Step which routers have a session.
func (c *Controller) SetReach(now clock.Time, reach Reach) {
	if reach != c.reach {
		c.reach, c.reachSince = reach, now
	}
}

// Step takes a reading, or nil if there is none, and returns what to do. Call it about once a second.
func (c *Controller) Step(now clock.Time, ways *api.SiteWays) []Decision {
	maps.DeleteFunc(c.flaps, func(prefix netip.Prefix, f flaps) bool {
		return c.moves[prefix] == nil && now.Sub(f.last) > forgiveAfter
	})
	if ways != nil {
		c.measured = now.Add(-time.Duration(ways.AgeS * float64(time.Second)))
	}
	if now.Sub(c.measured) >= blindFor {
		c.lossySince = nil
		return c.withdrawAll(now, "the cluster gives no fresh probes")
	}
	if c.reach == SomeRouters {
		c.lossySince = nil
		return c.withdrawAll(now, "some routers have no session, and could send its traffic back")
	}
	if ways == nil {
		return nil
	}
	r := read(ways)
	c.failures.forget(now, r)
	c.noteFailovers(now, r)
	return slices.Concat(c.review(now, r), c.grant(now, r, c.choose(now, r)))
}

func (c *Controller) movedPrefixes() []netip.Prefix {
	return slices.SortedFunc(maps.Keys(c.moves), netip.Prefix.Compare)
}

func (c *Controller) withdrawAll(now clock.Time, why string) (decisions []Decision) {
	for _, prefix := range c.movedPrefixes() {
		decisions = append(decisions, c.withdraw(now, prefix, why))
	}
	return append(decisions, c.release(nil)...)
}

// withdraw ends a move, and has its prefix rest.
func (c *Controller) withdraw(now clock.Time, prefix netip.Prefix, why string) Decision {
	m := c.moves[prefix]
	delete(c.moves, prefix)
	c.flaps[prefix] = flaps{last: now, rest: min(max(2*c.flaps[prefix].rest, firstRest), longestRest), ended: m.pair()}
	return Decision{Withdraw, prefix, m.from, m.to, c.config.nextHop(m.to, prefix), why}
}
