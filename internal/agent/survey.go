package agent

import (
	"context"
	"fmt"
	"net/netip"
	"time"

	"hopscope/internal/agent/branches"
	"hopscope/internal/agent/wire"
	"hopscope/internal/base/wait"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

// surveyAddrs are traced in a prefix, since balancers may hash addresses alone.
const surveyAddrs = 4

// Survey is a core that maps every branch to its targets once, with no cluster.
type Survey struct {
	*Core
	asked []netip.Addr
	// sendError is why the host last refused a probe.
	sendError error
}

// NewSurvey returns a survey of all of cfg.Targets.
func NewSurvey(cfg Config, now clock.Time) *Survey {
	s := &Survey{Core: newCore(cfg, now)}
	s.surveying, s.identifier.met = true, map[netip.Addr]hopOn{}
	s.orders.hopRate, s.orders.targetRate, s.orders.silentRate = surveyRate, surveyRate, 1
	seen := map[netip.Addr]bool{}
	for _, t := range cfg.Targets {
		for n := range surveyAddrs {
			addr := t.Addr
			if !addr.IsValid() {
				addr = plan.Candidate(t.Prefix.Masked(), n)
			}
			if !seen[addr] {
				seen[addr], s.asked = true, append(s.asked, addr)
				s.targets.own = append(s.targets.own, plan.Target{Addr: addr})
			}
		}
	}
	s.chooseTargets()
	return s
}

// Done reports whether there is nothing more to find.
func (s *Survey) Done() bool { return s.mapped() && s.identifier.satisfied }

func (c *Core) mapped() bool {
	testing := c.nat[0].flow != nil || c.nat[1].flow != nil
	return !testing && c.tracer.jobs.Len() == 0 && c.finder.needy.Len() == 0 && c.finder.idle >= len(c.graph.Fans)
}

// identifyDoubted tests the aliases that the graph leaves in doubt, once every fan is closed.
func (c *Core) identifyDoubted() {
	id := &c.identifier
	if !c.mapped() || id.satisfied || len(id.interviews) > 0 {
		return
	}
	for _, q := range branches.Questions(c.graph, c.report.next.AliasTests) {
		if on, met := id.met[q.Addr]; met && q.Doubted && !on.flow.retired {
			for _, other := range q.Others {
				c.identify(on, q.Addr, other)
			}
		}
	}
	id.satisfied = len(id.interviews) == 0
}

// Map returns what has been found so far.
func (s *Survey) Map() *branches.Map {
	m := branches.New(s.graph, s.report.next.AliasTests)
	m.ProbesSent, m.Complete, m.Notes = s.Sent(), s.Done(), s.Caveats()
	for _, addr := range s.asked {
		result := branches.Target{Addr: addr, Status: branches.Silent}
		switch t := s.targets.byKey[targetKey{addr: netip.AddrPortFrom(addr, 0)}]; {
		case !s.mayProbe(addr):
			result.Status = branches.Forbidden
		case t == nil:
			result.Status = branches.NoRoute
		case t.length != 0:
			result.Status = branches.Reached
		case t.unsendable:
			result.Status = branches.NotSent
		}
		m.Targets = append(m.Targets, result)
	}
	if s.sendError != nil {
		m.Notes = append(m.Notes, fmt.Sprintf("Some probes could not be sent: %v.", s.sendError))
	}
	return m
}

// Run surveys over conn until it is done or ctx ends. It calls progress once a second.
func (s *Survey) Run(ctx context.Context, conn wire.Conn, progress func()) {
	reportAt := clock.Now().Add(time.Second)
	for !s.Done() && wait.Sleep(ctx, 2*time.Millisecond) {
		conn.Receive(func(at clock.Time, packet []byte) { s.Receive(at, packet, conn.Send) })
		now := clock.Now()
		s.Tick(now, conn.Send)
		conn.Flush()
		s.sendError = wire.SendError(conn)
		if now >= reportAt {
			reportAt = now.Add(time.Second)
			progress()
		}
	}
}
