package agent

import (
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

// lending is a listener, a sender that may borrow its address, and the parts that each is about to be given.
type lending struct {
	*world
	listener, sender *testAgent
	listen, send     plan.Loan
	// forged holds the times of the sender's packets that bore another source than its own.
	forged []clock.Time
}

func newLending(t *testing.T) *lending {
	sc := chain(1, 1, 1)
	addSite(sc, "j1", 1)
	l := &lending{world: newWorld(t, sc)}
	l.listener, l.sender = l.start(0), l.start(1)
	l.sender.cfg.BorrowSources = []netip.Prefix{netip.MustParsePrefix("198.18.0.0/24")}
	l.sender.onSend = func(at clock.Time, b []byte) {
		if p := new(packet.Packet); p.Parse(b) != nil || !slices.Contains(l.sender.cfg.Addrs, p.Flow.Src) {
			l.forged = append(l.forged, at)
		}
	}
	l.runUntil(5)
	l.listen = plan.Loan{ID: 7, Flow: l.listener.defs[0]}
	l.send = plan.Loan{ID: 7, Flow: l.listen.Flow, Sends: true, Port: DefaultReflectPort, Rate: 20}
	return l
}

func (l *lending) order(a *testAgent, loans ...plan.Loan) {
	a.Apply(l.now, plan.Update{Focus: &plan.Focus{Version: uint64(l.now), Loans: loans}})
}

func (l *lending) begin() {
	l.order(l.listener, l.listen)
	l.order(l.sender, l.send)
}

func (l *lending) forbid(a *testAgent, addr netip.Addr) {
	a.Apply(l.now, plan.Update{Assignment: &plan.Assignment{Version: 1, Forbidden: []netip.Prefix{netip.PrefixFrom(addr, 32)}}})
}

func TestNoOrderMakesAnAgentBorrowWithoutLeave(t *testing.T) {
	for name, spoil := range map[string]func(*lending){
		"nothing is wrong":           nil,
		"the option is off":          func(l *lending) { l.sender.cfg.BorrowSources = nil },
		"outside the prefixes":       func(l *lending) { l.sender.cfg.BorrowSources[0] = netip.MustParsePrefix("198.18.9.0/24") },
		"no agent has the address":   func(l *lending) { l.send.Flow.Src = l.sc.Sites[0].Gateway },
		"the listener lends nothing": func(l *lending) { l.listener.cfg.NoLending = true },
		"it agreed to another loan":  func(l *lending) { l.listen.ID++ },
		"it agreed to another flow":  func(l *lending) { l.send.Flow.SrcPort ^= 1 },
		"it has no such flow":        func(l *lending) { l.send.Flow.Dst = l.send.Flow.Dst.Next(); l.listen.Flow = l.send.Flow },
		"it may not probe there":     func(l *lending) { l.forbid(l.listener, l.send.Flow.Dst) },
		"the sender may not":         func(l *lending) { l.forbid(l.sender, l.send.Flow.Dst) },
		"the source is forbidden":    func(l *lending) { l.forbid(l.sender, l.send.Flow.Src) },
		"the flow is malformed":      func(l *lending) { l.send.Flow.Dst = twin(l.send.Flow.Dst); l.listen.Flow = l.send.Flow },
	} {
		t.Run(name, func(t *testing.T) {
			l := newLending(t)
			if spoil != nil {
				spoil(l)
			}
			l.begin()
			if l.runUntil(15); spoil != nil && len(l.forged) > 0 || spoil == nil && len(l.forged) < 190 {
				t.Errorf("%d packets bore another's address", len(l.forged))
			}
		})
	}
}

func TestBorrowingStopsWhenTheListenerDoes(t *testing.T) {
	l := newLending(t)
	l.begin()
	l.runUntil(10)
	l.order(l.listener)
	l.runUntil(30)
	if last := l.forged[len(l.forged)-1].Sub(second(10)); last < 0 || last > consentLasts {
		t.Errorf("the last borrowed probe left %v after the listener had stopped", last)
	}
}

func TestBorrowedProbesKeepToTheAgentsRate(t *testing.T) {
	l := newLending(t)
	l.send.Rate = 1e9
	l.begin()
	l.runUntil(15)
	if most := int(10 * l.sender.cfg.Rate); len(l.forged) > most || len(l.forged) < most/10 {
		t.Errorf("%d probes left in 10 s, at a rate of %v", len(l.forged), l.sender.cfg.Rate)
	}
	a := l.sender.Account()
	if a.Borrowed != uint64(len(l.forged)) || a.Sent != a.Borrowed+a.Reported+a.Tracing+a.Auxiliary+a.Unplaced+a.Waiting {
		t.Errorf("%d were borrowed, and the account is %v", len(l.forged), a)
	}
}

func TestListenerNotesOnlyRepliesWithTheMark(t *testing.T) {
	l := newLending(t)
	l.order(l.listener, l.listen)
	loan, back := l.listener.loans.list[0], l.listen.Flow.Mirror()
	for mark := range uint32(1 << 16) {
		l.listener.Receive(l.now, packet.AppendSegment(nil, &back, 60, 0, mark<<16|5000, packet.RST|packet.ACK), l.listener.send)
	}
	if n := len(loan.record.Packets); n != 1 && (n != 2 || back.Size == 0) {
		t.Errorf("it noted %d of a stranger's replies, of which one guessed the mark", n)
	}
}

func TestDropsInTheHostVoidWhatTheListenerReported(t *testing.T) {
	l := newLending(t)
	l.begin()
	l.runUntil(10)
	l.listener.Discard()
	if r := l.listener.Flush(l.now).Loans[0]; r.Void != l.now.Add(-dropsNoticedWithin) || r.From != l.now {
		t.Errorf("the record is %+v", r)
	}
}
