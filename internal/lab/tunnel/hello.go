package tunnel

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	// agentsPerHello keeps a hello within one Ethernet frame.
	agentsPerHello = 256
	helloLen       = 16
	// Hellos are repeated ever less often, as a large network takes a while to start.
	firstRepeat, lastRepeat = 20 * time.Millisecond, time.Second
)

// hello claims agents for a hub. With no hub, it only asks whether the fingerprint is right.
type hello struct {
	// fingerprint is that of the process that the sender takes the receiver for.
	fingerprint uint64
	hub         uint64
	agents      []int
}

func (h hello) String() string {
	b := le.AppendUint64(le.AppendUint64(nil, h.fingerprint), h.hub)
	for _, agent := range h.agents {
		b = le.AppendUint32(b, uint32(agent))
	}
	return string(b)
}

func parseHello(b []byte, agentCount int) (h hello, ok bool) {
	if len(b) < helloLen || len(b)%4 != 0 {
		return h, false
	}
	h = hello{fingerprint: le.Uint64(b), hub: le.Uint64(b[8:])}
	for number := range slices.Chunk(b[helloLen:], 4) {
		if le.Uint32(number) >= uint32(agentCount) {
			return h, false
		}
		h.agents = append(h.agents, int(le.Uint32(number)))
	}
	return h, true
}

// greeting is a router's answer to a hello, which it repeats.
type greeting struct {
	hello   string
	refused bool
}

// introduce sends each hello to its router process until all have answered.
func (p *port) introduce(ctx context.Context, waiting map[string]*peer) error {
	retry := time.NewTimer(0)
	defer retry.Stop()
	for repeat := firstRepeat; len(waiting) > 0; {
		select {
		case <-retry.C:
			for hello, router := range waiting {
				p.say(kindHello, []byte(hello), router.addr)
			}
			retry.Reset(repeat)
			repeat = min(repeat*3/2, lastRepeat)
		case g := <-p.greetings:
			if router := waiting[g.hello]; router != nil && g.refused {
				return fmt.Errorf("the router process at %s has another scenario or list of peers", router.addr)
			}
			delete(waiting, g.hello)
		case <-ctx.Done():
			silent := slices.Collect(maps.Values(waiting))[0]
			return fmt.Errorf("no answer from the router process at %s: %w", silent.addr, context.Cause(ctx))
		}
	}
	return nil
}
