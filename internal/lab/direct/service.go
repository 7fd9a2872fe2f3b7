package direct

import (
	"errors"
	"fmt"
	"time"

	"hopscope/internal/lab/emu"
)

// Service is what a process of a mesh does for the others. net/rpc needs it and its messages exported.
type Service struct{ fleet *Fleet }

// Request is all that one lane needs of one process.
type Request struct {
	Tokens    []emu.TokenRequest
	Handovers []emu.Handover
}

// Health says whether a process's agents are answering their peers on time.
type Health struct {
	// Stalled is how long its slowest lane has gone without a step.
	Stalled  time.Duration
	Alarms   uint64
	Finished bool
}

// Greet checks that this is the process that the caller takes it for.
func (s *Service) Greet(fingerprint uint64, _ *bool) error {
	if m := &s.fleet.mesh; fingerprint != m.Fingerprint+uint64(m.Index) {
		return errors.New("they were given another scenario, start or list of processes")
	}
	return nil
}

// Health answers a poll.
func (s *Service) Health(_ bool, health *Health) error {
	f, now := s.fleet, s.fleet.now()
	*health = Health{Stalled: now.Sub(f.oldestStep(nil, now)), Alarms: f.alarms.Load(), Finished: f.finished.Load()}
	return nil
}

// Serve grants tokens, and leaves packets for their lanes. It waits for no lane.
func (s *Service) Serve(r *Request, granted *[]bool) error {
	f := s.fleet
	for _, token := range r.Tokens {
		*granted = append(*granted, f.network.Grant(token))
	}
	for _, h := range r.Handovers {
		if i := int(h.Agent) - f.first; i < 0 || i >= len(f.conns) {
			return fmt.Errorf("agent %d is not here", h.Agent)
		}
		c := f.Conn(int(h.Agent))
		c.mu.Lock()
		c.handovers = append(c.handovers, h)
		c.hasMail.Store(true)
		c.mu.Unlock()
	}
	return nil
}
