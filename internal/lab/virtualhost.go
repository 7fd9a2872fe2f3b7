package lab

import (
	"errors"
	"net/netip"
	"slices"

	"hopscope/internal/agent"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
)

// maxLanes gives each of Kestrel's sites its own, so that no core waits long for the last of a step.
const maxLanes = 256

// A lane is the agents of some sites, which one core steps at a time. Lanes must not depend on the
// number of cores: a walker times its listeners' retries, and a site's agents share a NAT's ports.
type lane struct {
	index  int
	walker *emu.Walker
	hosts  []*virtualHost
	byAddr map[netip.Addr]*virtualHost
	// Packets between agents wait for the next step, in a bag for each lane. While it fills some, the lanes empty the others.
	filling, filled []mailbag
	err             error
}

type mailbag struct {
	letters []letter
	data    []byte
}

type letter struct {
	to   *virtualHost
	at   clock.Time
	size int
}

func newLane(index int, walker *emu.Walker, byAddr map[netip.Addr]*virtualHost) *lane {
	walker.HoldLimited()
	return &lane{index: index, walker: walker, byAddr: byAddr}
}

func (l *lane) post(to *virtualHost, at clock.Time, packet []byte) {
	bag := &l.filling[to.lane.index]
	bag.letters, bag.data = append(bag.letters, letter{to, at, len(packet)}), append(bag.data, packet...)
}

func (b *mailbag) deliver() {
	if len(b.letters) == 0 {
		return
	}
	data := b.data
	for _, l := range b.letters {
		l.to.inbox.Put(l.at, data[:l.size])
		data = data[l.size:]
	}
	b.letters, b.data = b.letters[:0], b.data[:0]
}

// deliverHeld takes what the token buckets have let pass. A probe that has passed a policer may be for any agent.
func (l *lane) deliverHeld(at clock.Time, packet []byte) {
	if h := l.byAddr[destination(packet)]; h.lane == l {
		h.inbox.Put(at, packet)
	} else {
		l.post(h, at, packet)
	}
}

func (l *lane) step(now clock.Time, all []*lane) {
	for _, from := range all {
		from.filled[l.index].deliver()
	}
	l.walker.AnswerHeld(l.deliverHeld)
	for _, h := range l.hosts {
		h.now = now
		l.err = errors.Join(l.err, h.driver.Step(now))
	}
}

// virtualHost is an agent's network and uplink in virtual time.
type virtualHost struct {
	index int
	// config is that of the first start, and incarnation that of the latest.
	config      agent.Config
	incarnation uint64
	core        *agent.Core
	driver      *agent.Driver
	lane        *lane
	now         clock.Time
	inbox       emu.Inbox
	deliver     emu.Deliver
	sent        func(clock.Time, []byte)

	encoded   []byte
	batch     evidence.Batch
	submitted bool
	update    plan.Update
	heard     clock.Time
	ready     chan struct{}
}

func newVirtualHost(config agent.Config, l *lane) *virtualHost {
	h := &virtualHost{config: config, lane: l}
	h.start(config, VirtualStart)
	h.deliver = func(at clock.Time, packet []byte) {
		if slices.Contains(config.Addrs, destination(packet)) {
			h.inbox.Put(at, packet)
		} else {
			l.post(l.byAddr[destination(packet)], at, packet)
		}
	}
	l.hosts = append(l.hosts, h)
	return h
}

func (h *virtualHost) start(config agent.Config, now clock.Time) {
	h.core, h.update, h.ready = agent.NewCore(config, now), plan.Update{}, make(chan struct{}, 1)
	h.driver, h.incarnation = agent.NewDriver(h.core, h, h), config.Incarnation
}

// destination reads the address of a packet that the emulator has checked.
func destination(packet []byte) netip.Addr {
	if packet[0]>>4 == 4 {
		return netip.AddrFrom4([4]byte(packet[16:]))
	}
	return netip.AddrFrom16([16]byte(packet[24:]))
}

func (h *virtualHost) Send(at clock.Time, packet []byte) bool {
	if h.sent != nil {
		h.sent(at, packet)
	}
	return h.lane.walker.Queue(at, packet, h.deliver)
}

func (h *virtualHost) Receive(handle func(clock.Time, []byte)) { h.inbox.Take(h.now, handle) }
func (h *virtualHost) Flush()                                  { h.lane.walker.Flush() }
func (*virtualHost) Dropped() uint64                           { return 0 }
func (*virtualHost) Close() error                              { return nil }

// Submit passes the batch through the codec, so the engine sees what a node's would.
func (h *virtualHost) Submit(b *evidence.Batch) error {
	h.encoded, h.submitted = evidence.Append(h.encoded[:0], b), true
	return evidence.Decode(h.encoded, &h.batch)
}

// acknowledge answers a batch. The driver takes the plan at its next step.
func (h *virtualHost) acknowledge(now clock.Time, update plan.Update) {
	h.submitted, h.heard, h.update = false, now, update
	h.ready <- struct{}{}
}

func (h *virtualHost) Plan() (update plan.Update) {
	update, h.update = h.update, plan.Update{}
	return update
}

func (h *virtualHost) PlanReady() <-chan struct{} { return h.ready }
func (h *virtualHost) Stats() uplink.Stats        { return uplink.Stats{Heard: h.heard} }
