package loadgen

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

const (
	reflectPort = 862
	// peerPort is fixed, so that a drone can trace the way back of a flow that it never receives.
	peerPort   = 40000
	targetPort = 33434

	// flowsPerRate gives a drone about 400 flows at 667 packets a second.
	flowsPerRate      = 0.6
	maxFlowsPerTarget = 48
	// retraceEvery is the mean time between traces of a flow.
	retraceEvery = 5 * time.Minute
	helloEvery   = 40 // batches
	// siblingsLast after the last order that names them.
	siblingsLast = 20 * time.Second
)

// A Drone stands in for an agent. It obeys a plan and makes batches, but draws
// its results from the emulator without mapping or matching packets.
type Drone struct {
	id    evidence.BatchID
	hello evidence.Hello
	// Flat spends the whole rate evenly, whatever the plan's rates and leases.
	Flat bool
	// thin is the share of its steady probes that an overloaded cluster has no room for.
	thin   float64
	random *rand.Rand

	assignment *plan.Assignment
	coverage   *plan.Coverage
	restated   clock.Time

	// flows rise by ref. perTarget of them go to each target.
	flows     []flow
	perTarget int
	nextRef   evidence.Ref
	retired   []evidence.Ref
	orders    []plan.Order
	// obeyed holds the orders to trace that still stand, and have been carried out.
	obeyed map[traceOrder]bool
	last   clock.Time
	// credit is the number of packets that it may still send.
	credit float64
}

type flow struct {
	evidence.Flow
	ref evidence.Ref
	// rate and lease are the plan's, and due is the part of a probe that is owed.
	rate, lease, due float64
	// wantedAt is when an order last named it.
	wantedAt        clock.Time
	outlook         outlook
	defined, traced bool
	oneWay, mirror  bool
	// A sibling was made on an order.
	sibling bool
}

type traceOrder struct {
	flow  evidence.Ref
	ttl   uint8
	stamp clock.Time
}

// NewDrone returns a drone that starts at the given time.
func NewDrone(name string, incarnation uint64, hello evidence.Hello, now clock.Time) *Drone {
	return &Drone{
		id: evidence.BatchID{Agent: name, Incarnation: incarnation}, hello: hello, last: now,
		random: rand.New(rand.NewPCG(incarnation, 0)), assignment: new(plan.Assignment), coverage: new(plan.Coverage),
	}
}

// Apply takes the parts of a plan that have changed.
func (d *Drone) Apply(u plan.Update) {
	if u.Assignment != nil {
		d.assignment = u.Assignment
		d.reassign()
	}
	if u.Coverage != nil {
		d.coverage = u.Coverage
	}
	if u.Focus != nil {
		d.focus(u.Focus)
	}
	if u.Assignment != nil || u.Coverage != nil {
		d.setRates()
	}
}

func (d *Drone) reassign() {
	a := d.assignment
	d.perTarget = min(max(int(d.hello.Rate*flowsPerRate)/max(len(a.Targets), 1), 1), maxFlowsPerTarget)
	assigned := make(map[netip.Addr]int, len(a.Targets))
	for _, t := range a.Targets {
		assigned[t.Addr] = 0
	}
	d.flows = slices.DeleteFunc(d.flows, func(f flow) bool {
		_, keep := assigned[f.Dst]
		switch {
		case f.oneWay:
			keep = slices.Contains(a.Peers, netip.AddrPortFrom(f.Dst, f.DstPort))
		case f.mirror:
			keep = slices.Contains(a.Fleet, f.Dst)
		case keep:
			assigned[f.Dst]++
		}
		if !keep && f.defined {
			d.retired = append(d.retired, f.ref)
		}
		return !keep
	})
	for _, peer := range a.Peers {
		d.addOnce(flow{oneWay: true}, peer.Addr(), peerPort, peer.Port())
	}
	for _, caller := range a.Fleet {
		d.addOnce(flow{mirror: true}, caller, reflectPort, peerPort)
	}
	for _, t := range a.Targets {
		for n := assigned[t.Addr]; n < d.perTarget && t.Addr.IsValid(); n++ {
			d.addLike(flow{Flow: evidence.Flow{Dst: t.Addr, DstPort: targetPort}})
		}
	}
}

// addLike adds a flow on a fresh port. Ports follow refs, so two live flows do not share one.
func (d *Drone) addLike(f flow) {
	const ports = 20000
	d.add(f, f.Dst, peerPort+1+uint16((d.id.Incarnation%ports+uint64(d.nextRef))%ports), f.DstPort)
}

func (d *Drone) addOnce(f flow, dst netip.Addr, srcPort, dstPort uint16) {
	if !slices.ContainsFunc(d.flows, func(g flow) bool { return g.Dst == dst && g.SrcPort == srcPort }) {
		d.add(f, dst, srcPort, dstPort)
	}
}

func (d *Drone) add(f flow, dst netip.Addr, srcPort, dstPort uint16) {
	i := slices.IndexFunc(d.hello.Addrs, func(own netip.Addr) bool { return own.Is4() == dst.Is4() })
	if i < 0 {
		return
	}
	f.Flow = evidence.Flow{Src: d.hello.Addrs[i], Dst: dst, SrcPort: srcPort, DstPort: dstPort, Proto: evidence.TCP}
	if f.oneWay || f.mirror {
		f.Proto = evidence.UDP
	}
	f.ref, f.due = d.nextRef, d.random.Float64()
	d.flows, d.nextRef = append(d.flows, f), d.nextRef+1
}

func (d *Drone) find(ref evidence.Ref) *flow {
	i, ok := slices.BinarySearchFunc(d.flows, ref, func(f flow, ref evidence.Ref) int { return int(f.ref) - int(ref) })
	if !ok {
		return nil
	}
	return &d.flows[i]
}

func (d *Drone) setRates() {
	leases := make(map[netip.Addr]float64, len(d.coverage.Leases))
	for _, l := range d.coverage.Leases {
		leases[l.Addr] = float64(l.Rate)
	}
	listed := d.coverage.Rates
	for i := range d.flows {
		f := &d.flows[i]
		for len(listed) > 0 && listed[0].Flow < f.ref {
			listed = listed[1:]
		}
		f.lease = leases[f.Dst]
		if f.oneWay || f.mirror || d.Flat {
			f.lease = d.hello.Rate
		}
		switch {
		case f.mirror:
		case d.Flat:
			f.rate = d.hello.Rate
		case len(listed) > 0 && listed[0].Flow == f.ref:
			f.rate = float64(listed[0].Rate)
		default:
			f.rate = min(d.coverage.NewFlowRate, f.lease/float64(2*d.perTarget))
		}
	}
}

func (d *Drone) focus(part *plan.Focus) {
	d.orders = part.Orders
	if part.Restate != d.restated {
		d.restated = part.Restate
		for i := range d.flows {
			d.flows[i].defined, d.flows[i].traced = false, false
		}
	}
	obeyed, before := map[traceOrder]bool{}, len(d.flows)
	for _, o := range part.Orders {
		if order := (traceOrder{o.Flow, o.TTL, o.Retrace}); d.obeyed[order] {
			obeyed[order] = true
		}
		if f := d.find(o.Flow); f != nil && o.Siblings > 0 && !f.oneWay && !f.mirror {
			d.addSiblings(f.Flow, int(o.Siblings))
		}
	}
	if d.obeyed = obeyed; len(d.flows) > before {
		d.setRates()
	}
}

// addSiblings brings the flows to like's destination up to total.
func (d *Drone) addSiblings(like evidence.Flow, total int) {
	for i := range d.flows {
		if d.flows[i].Dst == like.Dst {
			total--
		}
	}
	for range total {
		d.addLike(flow{Flow: like, sibling: true, wantedAt: d.last})
	}
}

// retireSiblings keeps the fleet's flows from growing with each trial.
func (d *Drone) retireSiblings() {
	d.flows = slices.DeleteFunc(d.flows, func(f flow) bool {
		spent := f.sibling && d.last.Sub(f.wantedAt) > siblingsLast
		if spent && f.defined {
			d.retired = append(d.retired, f.ref)
		}
		return spent
	})
}

// Pressed reports whether the cluster waits for this drone's results.
func (d *Drone) Pressed() bool { return len(d.orders) > 0 }

// Step draws the results of the time since the last step. It reuses b's memory.
func (d *Drone) Step(now clock.Time, w *Oracle, b *evidence.Batch) {
	if d.id.Seq++; d.id.Seq%helloEvery == 0 {
		d.retireSiblings()
	}
	*b = evidence.Batch{ID: d.id, Flows: b.Flows[:0], Traces: b.Traces[:0], Probes: b.Probes[:0], Retired: d.retired}
	if d.id.Seq%helloEvery == 1 {
		b.Hello = &d.hello
	}
	s := step{Drone: d, oracle: w, batch: b, now: now, seconds: min(now.Sub(d.last).Seconds(), 1)}
	d.retired, d.last = nil, now
	d.credit = min(d.credit, max(d.hello.Rate*s.seconds, maxTTL)) + d.hello.Rate*s.seconds
	s.obey()
	s.traceDue()
	s.probeSteadily()
}
