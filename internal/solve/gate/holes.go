package gate

import (
	"net/netip"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A step with hidden hops says that silent routers lie there. If they are only short of replies, it lists links
// that do not exist and leaves out the faulty one, however plainly its flows suffer.

// askEvery is just over the second that a Linux router takes to earn a reply for one asker.
const askEvery = 1250 * time.Millisecond

func (c *Claim) holesOf(legs []leg) (ttls []int) {
	for _, l := range legs {
		for ttl := l.ttl + 1; ttl < l.farTTL() && c.lists(l.Step); ttl++ {
			ttls = append(ttls, ttl)
		}
	}
	return ttls
}

// askHoles has each agent ask the claim's holes again, on one flow after another.
func (t *Test) askHoles(now clock.Time) {
	if now.Sub(t.asked) < askEvery {
		return
	}
	t.asked, t.rounds = now, t.rounds+1
	var agents []string
	holed := map[string][]*flow{}
	for _, f := range t.flows {
		if len(f.holes) == 0 {
			continue
		}
		if holed[f.Agent] == nil {
			agents = append(agents, f.Agent)
		}
		holed[f.Agent] = append(holed[f.Agent], f)
	}
	for _, agent := range agents {
		f := holed[agent][t.rounds%len(holed[agent])]
		for _, ttl := range f.holes {
			t.order.Traces = append(t.order.Traces, seam.Trace{Flow: f.ID, TTL: uint8(ttl)})
		}
	}
}

// doubtfulHoles counts the hidden hops that are sprayed, have yet to be asked, or have turned out to be routers that the claim leaves out.
func (c *Claim) doubtfulHoles(flows []*flow) (n int) {
	for _, f := range flows {
		for _, ttl := range f.holes {
			hop := &f.Hops[ttl-1]
			silent := !hop.Addr.IsValid() && hop.Unheard && !hop.Sprayed
			listed := hop.Addr.IsValid() && c.listsAddr(hop.Addr)
			if !silent && !listed {
				n++
			}
		}
	}
	return n
}

func (c *Claim) listsAddr(addr netip.Addr) bool {
	return slices.ContainsFunc(c.Links, func(l verdict.Link) bool { return l.Near == addr || l.Far == addr })
}
