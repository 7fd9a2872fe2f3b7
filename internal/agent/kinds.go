package agent

import (
	"cmp"
	"slices"

	"hopscope/internal/agent/graph"
	"hopscope/internal/model/evidence"
)

// Defaults and limits of Kinds.
const (
	// DefaultFullSize is Ethernet's MTU, which most transit traffic is cut to.
	DefaultFullSize = 1500
	// DefaultFullShare is weighed in journal/which-flows-are-large.md.
	DefaultFullShare = 0.33
	// MinFullSize is the least MTU of IPv6, which tunnels take care to carry.
	MinFullSize   = 1280
	MaxFullSize   = 9216
	MaxExtraKinds = 8
	// NoPadding is the FullShare that pads no flow.
	NoPadding = -1
)

// Kinds says what an agent sends beside the smallest probes of class 0. Its zero value holds the defaults.
type Kinds struct {
	// FullSize is the length of a padded probe's IP packet.
	FullSize int
	// Up to FullShare of the flows are padded.
	FullShare float64
	// Extra lists the classes, and UDP, that each get flows of their own.
	Extra []evidence.Kind
}

func (k Kinds) withDefaults() Kinds {
	return Kinds{cmp.Or(k.FullSize, DefaultFullSize), cmp.Or(k.FullShare, DefaultFullShare), k.Extra[:min(len(k.Extra), MaxExtraKinds)]}
}

// sends reports whether an agent with these options could have made f. An earlier start may have had others.
func (k *Kinds) sends(f *flow) bool {
	if f.key.Size != 0 {
		return k.FullShare > 0 && (int(f.key.Size) == k.FullSize || f.padding.growAt != 0)
	}
	return !f.isExtra() || slices.ContainsFunc(k.Extra, func(kind evidence.Kind) bool { return kind.Has(&f.key) })
}

// reviewKinds notes the links that carry padding, and keeps the agent's flows to its options and their paths, unless a verdict rests on them.
func (c *Core) reviewKinds() {
	c.extras.padded = 0
	for _, f := range slices.Backward(c.flows.list) {
		if f.key.Size != 0 {
			c.extras.padded++
		}
		switch noteCarried(f.padding.carriedOn); {
		case c.isPinned(f):
		case c.cfg.Kinds.sends(f):
			c.reviewSize(f)
		default:
			c.retire(f)
		}
	}
	c.growKept()
	c.reviewExtras()
}

// noteEarlierShare has the restored flows picked from again, if more may now be large. A share of 0 is unknown.
func (c *Core) noteEarlierShare(share float64) {
	someLarge := slices.ContainsFunc(c.flows.list, func(f *flow) bool { return f.key.Size != 0 })
	if share < c.cfg.Kinds.FullShare && (share != 0 || !someLarge) {
		c.extras.mayGrow = slices.Clone(c.flows.list)
	}
}

// growKept starts a few of them again as large flows. Each stays small if its path does not carry that.
func (c *Core) growKept() {
	const atOnce = 8
	e := &c.extras
	for started := 0; len(e.mayGrow) > 0 && started < atOnce; e.mayGrow = e.mayGrow[1:] {
		f := e.mayGrow[0]
		if f.retired || f.dead() || c.isPinned(f) || !f.mayBePadded() || f.isExtra() || !c.picksLarge(f.path) {
			continue
		}
		large := &flow{key: f.key, target: f.target, slowest: f.slowest, padding: padding{wanted: uint16(c.cfg.Kinds.FullSize)}}
		f.target.rushing++
		c.startJob(large, sibling, true).start = max(1, len(f.path)-1)
		c.retire(f)
		started++
	}
}

// extras is how the agent's flows of other kinds are coming on.
type extras struct {
	// padded counts such flows at the last review, and those that have been picked since.
	padded int
	// mayGrow are the flows of an earlier start that have yet to be picked from.
	mayGrow []*flow
	// cursor goes round the targets. held is how many flows each kind had at the last review.
	cursor int
	held   [MaxExtraKinds]int
}

// isExtra reports whether f differs from the flows by which its target is watched.
func (f *flow) isExtra() bool {
	return f.target.role == watched && (f.key.Class != 0 || f.key.Proto == evidence.UDP && f.target.alive && f.target.method != datagramMethod)
}

// rationed reports whether f is answered by ICMP errors, which hosts ration.
func (f *flow) rationed() bool {
	return f.target.rationed || f.refused() || f.key.Proto == evidence.UDP && f.target.role == watched
}

// payer is f's destination, if that rations its answers to each asker.
func (f *flow) payer() *graph.Host {
	if f.rationed() {
		return f.target.host
	}
	return nil
}

// reviewExtras traces more flows of each extra kind that is short of its share: a fifth of all, and half for all kinds together.
func (c *Core) reviewExtras() {
	kinds := c.cfg.Kinds.Extra
	for i, kind := range kinds {
		held := 0
		for _, f := range c.flows.list {
			if f.target.role == watched && kind.Has(&f.key) {
				held++
			}
		}
		short := int(float64(c.flows.probed)*min(0.2, 0.5/float64(len(kinds)))) + 1 - held
		// A kind that nothing answers must not use up the budget for mapping.
		most := 2
		if held > c.extras.held[i] {
			most += int(c.cfg.Rate / 32)
		}
		c.extras.held[i] = held
		c.startExtras(kind, min(short, most))
	}
}

func (c *Core) startExtras(kind evidence.Kind, count int) {
	targets := c.targets.list
	for looked := 0; count > 0 && looked < 2*len(targets) && c.tracer.hasRoom(); looked++ {
		c.extras.cursor = (c.extras.cursor + 1) % len(targets)
		t := targets[c.extras.cursor]
		if t.role != watched || !t.alive || living(t) == 0 || len(t.flows) >= maxFlowsTo(t)/2 {
			continue
		}
		method := t.method
		if kind == evidence.Datagrams {
			method = datagramMethod
		}
		f := c.newFlowBy(t, method)
		f.key.Class = kind.Class()
		c.startJob(f, spare, false).inferBelow = 0 // Routers may steer its kind another way.
		count--
	}
}

// finishExtra keeps a flow of an extra kind if its target answered. One that ends nearer was refused by a firewall.
func (c *Core) finishExtra(j *job, path graph.Path) {
	f, t := j.flow, j.flow.target
	if path.Reached() && len(path)-1 >= t.length && f.key.Dst == t.host.Addr {
		f.usualRTT, f.slowest = j.hops[j.end].rtt, j.hops[j.end].rtt
		c.keepTraced(j, path)
	}
}

// newFlowLike returns a new flow of the same kind as another. Its padding waits for proof that its path carries that.
func (c *Core) newFlowLike(of *flow) *flow {
	t := of.target
	method := t.method
	if of.isExtra() && of.key.Proto == evidence.UDP {
		method = datagramMethod
	}
	f := c.newFlowBy(t, method)
	// Only a small flow can tell a sick target from one that drops padded probes.
	hasSmall := slices.ContainsFunc(t.flows, func(g *flow) bool { return g.key.Size == 0 })
	if f.key.Class = of.key.Class; hasSmall {
		if f.padding.wanted = of.size(); of.padding.full == 0 {
			f.padding.growAt = of.padding.growAt
		}
	}
	return f
}
