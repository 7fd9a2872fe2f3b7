package direct

import (
	"context"
	"fmt"

	"hopscope/internal/lab/emu"
	"hopscope/internal/model/clock"
)

// membership is a fleet's place in a mesh.
type membership struct {
	*sockets
	mesh Mesh
	part int
	// exchange calls the part's keeper.
	exchange func(context.Context, *Request, *Answer) error
}

// visit is an agent's packets to another part.
type visit struct {
	agent int32
	part  int
}

// Join is Attach for one part of a mesh. Its keeper is given if it is in this process, and is otherwise waited for.
// The fleet must be closed.
func Join(ctx context.Context, network *emu.Network, m Mesh, part int, keeper *Keeper, perLane int, now Clock) (*Fleet, error) {
	f := attach(network, m.Bounds[part], m.Bounds[part+1], perLane, now)
	f.member = &membership{sockets: newSockets(), mesh: m, part: part}
	for _, l := range f.lanes {
		l.walker.Confine(f.first, f.first+len(f.conns))
		l.visits = map[visit]clock.Time{}
	}
	if keeper != nil {
		f.member.exchange = keeper.exchange
		return f, nil
	}
	client, err := f.member.dial(ctx, &m, m.keeperOf(part))
	if err != nil {
		f.member.hangUp()
		return nil, err
	}
	f.member.exchange = func(ctx context.Context, r *Request, a *Answer) error { return call(ctx, client, "Exchange", r, a) }
	return f, nil
}

// Close tells a part's keeper that it has finished. No connection may be in use.
func (f *Fleet) Close() {
	m := f.member
	if m == nil {
		return
	}
	defer m.hangUp()
	ctx, stop := context.WithTimeout(m.open, lingerFor)
	defer stop()
	// A keeper that has gone needs no telling.
	_ = m.exchange(ctx, &Request{Part: m.part, Finished: true}, new(Answer))
}

// SentBytes counts what this part has sent to a keeper in another process.
func (f *Fleet) SentBytes() uint64 {
	if f.member == nil {
		return 0
	}
	return f.member.sent.Load()
}

// Settle ends the walks of all that a lane's agents have sent, and fetches the part's mail. In a mesh it must come between their steps.
// A slow keeper or network then holds agents up, and cannot make a reply miss its time.
// After an error the lane is of no more use.
func (f *Fleet) Settle(ctx context.Context, lane int) error {
	l := f.lanes[lane]
	if next := f.next.Load(); next != l.moved {
		l.moved, l.walker = next, next.Share(nil, l)
	}
	if f.member == nil {
		return nil
	}
	for errand := l.errand(); ; {
		if err := l.run(ctx, errand); err != nil {
			m := &f.member.mesh
			return fmt.Errorf("calling the keeper at %s: %w", m.Keepers[m.keeperOf(f.member.part)], err)
		}
		if errand = l.errand(); errand.empty() {
			return nil
		}
	}
}

func (l *lane) errand() Errand {
	tokens, handovers := l.walker.Outstanding()
	return Errand{tokens, handovers}
}

// run has the keeper do an errand, and goes on with the packets that waited for it.
func (l *lane) run(ctx context.Context, errand Errand) error {
	f, m, now := l.fleet, l.fleet.member, l.fleet.now()
	for _, h := range errand.Handovers {
		l.visits[visit{h.By.Agent, m.mesh.partOf(h.Agent)}] = now
	}
	answer := new(Answer)
	if err := m.exchange(ctx, &Request{Errand: errand, Part: m.part, Stalled: now.Sub(f.oldestStep(nil, now))}, answer); err != nil {
		return err
	}
	if err := checkAnswers(answer.Granted, &errand); err != nil {
		return err
	}
	for _, h := range answer.Mail {
		if !f.has(h.Agent) {
			return fmt.Errorf("agent %d is not here", h.Agent)
		}
		f.Conn(int(h.Agent)).hand(h)
	}
	for _, part := range answer.Stalled {
		l.doubtVisitsTo(part, now)
	}
	l.walker.Proceed(answer.Granted)
	return nil
}

// doubtVisitsTo has only those agents set probes aside that may have one waiting at a stalled part.
func (l *lane) doubtVisitsTo(part int, now clock.Time) {
	for _, c := range l.conns {
		if last, ok := l.visits[visit{c.agent, part}]; ok && now.Sub(last) < 2*lateAfter {
			c.doubts++
		}
	}
}

func (f *Fleet) has(agent int32) bool {
	return int(agent) >= f.first && int(agent) < f.first+len(f.conns)
}

func (c *Conn) hand(h emu.Handover) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.handovers = append(c.handovers, h)
	c.hasMail.Store(true)
}
