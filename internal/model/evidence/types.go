// Package evidence defines what agents measure, and the batch that carries it.
package evidence

import (
	"net/netip"
	"time"

	"hopscope/internal/model/clock"
)

// Proto is an IP protocol number. ICMP stands for ICMPv6 too.
type Proto uint8

// The protocols that probes use.
const (
	ICMP Proto = 1
	TCP  Proto = 6
	UDP  Proto = 17
)

// String returns the protocol's name in recordings, or "" for any other.
func (p Proto) String() string { return protoNames[p] }

var protoNames = map[Proto]string{UDP: "udp", TCP: "tcp", ICMP: "icmp"}

// Flow is every field that a router may hash, queue or drop by. Packets of one flow take one path, and meet one fate on it.
type Flow struct {
	Src, Dst netip.Addr
	// For ICMP these are the identifier and the checksum.
	SrcPort, DstPort uint16
	Proto            Proto
	// Class is the whole traffic class byte: the DSCP, shifted left by two.
	Class uint8
	// Size is the length of the IP packets that probes are padded to, or 0 if they are not padded.
	// No router hashes it, so flows that differ only in Size share a path.
	Size  uint16
	Label uint32
}

// Mirror returns the flow that replies belong to.
func (f Flow) Mirror() Flow {
	f.Src, f.Dst, f.SrcPort, f.DstPort = f.Dst, f.Src, f.DstPort, f.SrcPort
	return f
}

// Ref is a flow's short name. An agent counts refs up from 0 and never reuses
// one within an incarnation. In a recorded batch a ref holds for that batch only.
type Ref uint32

// FlowDef binds a ref to a flow. Repeating a definition is harmless, and another flow under the same ref retires the first.
type FlowDef struct {
	Ref         Ref
	Agent, Site string
	Flow        Flow
	// Loose marks a tool that did not hold the flow fixed. Such evidence is
	// counted, but builds no link and convicts none.
	Loose bool
}

// HopFlags qualify a hop.
type HopFlags uint8

// The hop flags.
const (
	// Inferred hops were not probed for this trace: the address is remembered
	// from an earlier trace of the flow, or lies on a stretch known not to branch.
	// With no Addr, one withdraws whatever earlier traces gave for its TTL.
	Inferred HopFlags = 1 << iota
	// PerPacket hops answer from several addresses for one flow. Addr is unset, or one that is proved to vary.
	PerPacket
	// Tunnel hops quoted an MPLS label stack.
	Tunnel
	// Translated hops quoted a packet that a NAT had changed.
	Translated
	// ZeroTTL hops quoted TTL 0: an unseen router lies before them.
	ZeroTTL
)

// Hop is one TTL of a trace.
type Hop struct {
	// Addr is the zero Addr if the hop did not answer.
	Addr netip.Addr
	RTT  time.Duration
	TTL  uint8
	// ReplyTTL is the TTL left in the reply, or 0 if unknown. It hints at the
	// length of the way back.
	ReplyTTL uint8
	Flags    HopFlags
}

// Trace gives a flow's path from Time until the flow's next trace.
type Trace struct {
	Flow Ref
	Time clock.Time
	// Hops rise by TTL and may skip some. If Reached, the last is the destination.
	Hops    []Hop
	Reached bool
}

// Probes is the final outcome of some packets of one flow.
type Probes struct {
	Flow Ref
	// Time is when the last packet was sent.
	Time clock.Time
	// RTTs has one entry for each reply, so never more than Sent.
	RTTs []time.Duration
	Sent uint32
	// Arrived is how many the far agent saw. It holds only if OneWay.
	Arrived uint32
	OneWay  bool
	// TTL is the hop aimed at, or 0 for the destination.
	TTL uint8
	// Of the lost probes to a TCP listener, LostOut were shown never to have arrived, and LostBack to have.
	LostOut, LostBack uint8
}

// Ask is the load that an agent put on one router address since its last
// batch. The planner learns reply limits from it.
type Ask struct {
	Addr            netip.Addr
	Asked, Answered uint32
}

// Hello describes an agent. It opens each incarnation and is repeated now and then.
type Hello struct {
	Site  string
	Addrs []netip.Addr
	// Rate is the most packets a second that the agent may send.
	Rate float64
	// ReflectPort is the agent's STAMP port, or 0 if it does not reflect.
	ReflectPort uint16
	// Weights are those of the targets in the agent's own file, unless all are equal.
	Weights []Weight
	// Shuns are the addresses of other agents that it has been told to answer, and that its own list forbids.
	Shuns []netip.Addr
	// Pins says that the agent takes pinned flows and loans in its plan. An older one would refuse such a plan.
	Pins bool
	// Listens says that it agrees to hear the replies to probes that others send with its address.
	Listens bool
	// Borrows holds the addresses that its operator lets it send with.
	Borrows []netip.Prefix
}

// Weight gives the addresses in a prefix a share, from 0 to 1, of an agent's traffic.
type Weight struct {
	Prefix netip.Prefix
	Share  float64
}

// BatchID is an agent's batch's identity, frozen when the batch is spooled.
type BatchID struct {
	Agent string
	// Incarnation is random for each start of the agent.
	Incarnation uint64
	// Seq counts from 1 within an incarnation.
	Seq uint64
}

// Batch is the unit that is saved, acknowledged and counted once.
type Batch struct {
	// ID is zero in a recorded batch.
	ID BatchID
	// Recorded batches come from files. They define every flow that they use,
	// and may mix agents.
	Recorded bool
	Hello    *Hello
	Flows    []FlowDef
	Traces   []Trace
	Probes   []Probes
	Asks     []Ask
	// Retired flows will not be probed again.
	Retired []Ref
	// AliasTests answer the cluster's notes. They are no results.
	AliasTests []AliasTest
	// Loans are its parts in borrowed flows.
	Loans []LoanRecord
	// Impaired says why the agent cannot measure, if it cannot.
	Impaired Impairment
}

// Site returns the site that an agent's batch states, if it states one.
func (b *Batch) Site() string {
	if b.Hello != nil {
		return b.Hello.Site
	}
	for i := range b.Flows {
		if b.Flows[i].Site != "" {
			return b.Flows[i].Site
		}
	}
	return ""
}

// Results is the batch's share of results_counted.
func (b *Batch) Results() uint64 {
	var n uint64
	for i := range b.Probes {
		n += uint64(b.Probes[i].Sent)
	}
	for i := range b.Traces {
		n += b.Traces[i].Results()
	}
	return n
}

// Results is the number of hops that were probed.
func (t *Trace) Results() uint64 {
	var n uint64
	for i := range t.Hops {
		if t.Hops[i].Flags&Inferred == 0 {
			n++
		}
	}
	return n
}
