// Package flowfile is what an agent keeps of its flows from one start to the next, and the file that holds it.
// All of it can be measured again, so a file that is missing, damaged or of a later version costs only time.
package flowfile

import (
	"errors"
	"net/netip"
	"time"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// State is an agent's flows at one time. It never changes once it is made.
type State struct {
	Agent, Site string
	Saved       clock.Time
	// Assigned, Peers, Fleet and Pins are from the last plan. They hold until the cluster sends another.
	Assigned []plan.Target
	Peers    []netip.AddrPort
	Fleet    []netip.Addr
	Pins     []plan.Pin

	// NATForks has, for IPv4 and IPv6, the TTL from which a NAT that draws ports scatters TCP flows, or 0.
	NATForks [2]uint8
	// Worked says, for each, that probes have been sent in it.
	Worked [2]bool
	// FullShare is the option that the flows were made under.
	FullShare float64

	Hops    []Hop
	Targets []Target
}

// Hop is an address at one TTL, with what is known of how it answers.
type Hop struct {
	Addr netip.Addr
	TTL  uint8
	// End marks a destination.
	End        bool
	RTT        time.Duration
	Flags      evidence.HopFlags
	Steadiness graph.Steadiness
	// These are as in graph.Node.
	Tested, Sprays, AfterSilence bool
	Silences                     uint8
}

// Kind says why an agent has a target.
type Kind uint8

// The kinds.
const (
	// Listed targets are watched prefixes and addresses, and peers.
	Listed Kind = iota
	// Unlisted ones have only pinned flows.
	Unlisted
	// A Caller is an agent that probes this one. Its one flow is the reverse path.
	Caller
)

// Target is a destination, and how it was found to answer.
type Target struct {
	Kind Kind
	// Prefix or Addr is the target as it was listed. Host is the address that is probed, from Src.
	Prefix    netip.Prefix
	Addr      netip.AddrPort
	Host, Src netip.Addr
	// Method numbers the protocol and port. Candidate and Rounds say how far the search for a host has got.
	Method                   uint8
	Candidate, Rounds        int
	Alive, Rationed, Listens bool
	// Relabels and LastResort say that TCP to it is scattered by flow labels, and that it is used all the same.
	Relabels, LastResort bool
	// Vouched and Wall are the reply TTLs of its own answers and of a firewall's in its name. Pings says that it answers those.
	Vouched, Wall uint8
	Pings         bool
	// Length is its distance in hops, and NextPort is where the choice of source ports goes on.
	Length   int
	RTT      time.Duration
	NextPort uint16
	// Closes says that the host has answered a datagram. Standing is not 0 if its answers with the TTL Suspect may be a firewall's.
	Closes            bool
	Standing, Suspect uint8

	Flows []Flow
}

// Flow is a tuple, its path and its baseline.
type Flow struct {
	Tuple evidence.Flow
	// Path has, for each TTL from 1, a place in State.Hops plus 1, or 0 for a silent hop.
	Path []uint32
	// These have a bit for each TTL. Explored is set where no more ECMP members were being sought before that hop.
	Inferred, Unheard, Shunned, Withdrawn, Explored uint64
	Traced, Moved                                   clock.Time
	// Doubted is set if it was waiting to be traced again.
	Doubted, Dead, Sibling bool
	UsualRTT, Slowest      time.Duration
	// Grows is when a flow that has shrunk tries the full size again, and Grew is when it began to. They are 0 for any other.
	Grows, Grew   clock.Time
	UsualReplyTTL uint8
}

// check refuses what no agent would have saved, and could not be put on its graph.
func (s *State) check() error {
	for i := range s.Targets {
		for _, f := range s.Targets[i].Flows {
			if n := len(f.Path); n > graph.MaxTTL || n > 0 && f.Path[n-1] == 0 {
				return errors.New("a path is too long, or ends in silence")
			}
			for at, hop := range f.Path {
				if hop != 0 && (int(hop) > len(s.Hops) || int(s.Hops[hop-1].TTL) != at+1 || !s.Hops[hop-1].Addr.IsValid()) {
					return errors.New("a path has a hop that is not listed at its TTL")
				}
			}
		}
	}
	return nil
}
