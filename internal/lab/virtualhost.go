package lab

import (
	"errors"
	"net/netip"
	"slices"

	"hopscope/internal/agent"
	"hopscope/internal/agent/uplink"
	"hopscope/internal/agent/wire"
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
		if h.now = now; h.stopped {
			h.Receive(func(clock.Time, []byte) {})
		} else {
			l.err = errors.Join(l.err, h.driver.Step(now))
		}
	}
}

// virtualHost is an agent's network and uplink in virtual time.
type virtualHost struct {
	index   int
	stopped bool
	// config is that of the first start.
	config   agent.Config
	egresses []string
	// virtualUplink is the first of uplinks, and those of the egresses follow.
	*virtualUplink
	uplinks []*virtualUplink
	driver  *agent.Driver
	lane    *lane
	now     clock.Time
	inbox   emu.Inbox
	deliver emu.Deliver
	sent    func(clock.Time, []byte)
}

// virtualUplink joins one core to the engine.
type virtualUplink struct {
	// place is among all the run's uplinks.
	place       int
	name        string
	incarnation uint64
	core        *agent.Core
	encoded     []byte
	batch       evidence.Batch
	submitted   bool
	update      plan.Update
	heard       clock.Time
	ready       chan struct{}
}

func newVirtualHost(config agent.Config, egresses []string, l *lane) *virtualHost {
	h := &virtualHost{config: config, egresses: egresses, lane: l}
	for range 1 + len(egresses) {
		h.uplinks = append(h.uplinks, new(virtualUplink))
	}
	h.virtualUplink = h.uplinks[0]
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
	for i, config := range config.Vantages(h.egresses, agent.DefaultEgressShare) {
		u := h.uplinks[i]
		u.name, u.incarnation = config.Name, config.Incarnation
		if u.core, u.update, u.ready = agent.NewCore(config, now), (plan.Update{}), make(chan struct{}, 1); i == 0 {
			h.driver = agent.NewDriver(u.core, h, u)
		} else {
			h.driver.AddEgress(u.core, u)
		}
	}
}

// destination reads the address of a packet that the emulator has checked.
func destination(packet []byte) netip.Addr {
	if packet[0]>>4 == 4 {
		return netip.AddrFrom4([4]byte(packet[16:]))
	}
	return netip.AddrFrom16([16]byte(packet[24:]))
}

func (h *virtualHost) Send(at clock.Time, packet []byte) bool { return h.sendBy(0, at, packet) }

func (h *virtualHost) Egress(i int) wire.Sender {
	return wire.SendFunc(func(at clock.Time, packet []byte) bool { return h.sendBy(uint8(i+1), at, packet) })
}

func (h *virtualHost) sendBy(egress uint8, at clock.Time, packet []byte) bool {
	if h.sent != nil {
		h.sent(at, packet)
	}
	return h.lane.walker.Queue(emu.Sender{Agent: int32(h.index), Egress: egress}, at, packet, h.deliver)
}

func (h *virtualHost) Receive(handle func(clock.Time, []byte)) { h.inbox.Take(h.now, handle) }
func (h *virtualHost) Flush()                                  { h.lane.walker.Flush() }
func (*virtualHost) Dropped() uint64                           { return 0 }
func (*virtualHost) Close() error                              { return nil }

// Submit passes the batch through the codec, so the engine sees what a node's would.
func (u *virtualUplink) Submit(b *evidence.Batch) error {
	u.encoded, u.submitted = evidence.Append(u.encoded[:0], b), true
	return evidence.Decode(u.encoded, &u.batch)
}

// acknowledge answers a batch. The driver takes the plan at its next step.
func (u *virtualUplink) acknowledge(now clock.Time, update plan.Update) {
	u.submitted, u.heard, u.update = false, now, update
	u.ready <- struct{}{}
}

func (u *virtualUplink) Plan() (update plan.Update) {
	update, u.update = u.update, plan.Update{}
	return update
}

func (u *virtualUplink) PlanReady() <-chan struct{} { return u.ready }
func (u *virtualUplink) Stats() uplink.Stats        { return uplink.Stats{Heard: u.heard} }
