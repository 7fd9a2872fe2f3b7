package scenario

import (
	"fmt"
	"math"
	"net/netip"
	"slices"

	"hopscope/internal/model/evidence"
)

// These bounds keep every time and path cost within 64 bits.
const (
	maxSeconds = 1e8
	maxMillis  = 1e6
	maxCost    = 5e9
	maxAmount  = math.MaxFloat32
)

var maxEntries = map[string]int{
	"routers": 100_000, "links": 1_000_000, "sites": 100_000, "prefixes": 5_000_000, "events": 1_000_000,
}

// flaw is a field that breaks the format's rules.
type flaw struct {
	// list is the top-level field. index is -1 if that is no list.
	list  string
	index int
	field string
	cause string
}

func (f *flaw) Error() string {
	if f.index < 0 {
		return fmt.Sprintf("%s %s", f.list, f.cause)
	}
	return fmt.Sprintf("%s[%d]: %s %s", f.list, f.index, f.field, f.cause)
}

// Validate checks a scenario that was built in code. Parse has checked its own.
func (s *Scenario) Validate() error {
	if f := s.check(); f != nil {
		return f
	}
	return nil
}

// checker keeps the first flaw that it is shown.
type checker struct {
	list  string
	index int
	first *flaw

	routers, linkIDs, sites map[string]bool
	links                   map[string]*Link
	prefixes                map[netip.Prefix]bool
	agents                  map[netip.Addr]bool
	holders                 map[netip.Addr]string
}

func (s *Scenario) check() *flaw {
	c := checker{
		routers: map[string]bool{}, linkIDs: map[string]bool{}, sites: map[string]bool{}, links: map[string]*Link{},
		prefixes: make(map[netip.Prefix]bool, len(s.Prefixes)), agents: map[netip.Addr]bool{}, holders: map[netip.Addr]string{},
	}
	c.list, c.index = "duration_s", -1
	if s.DurationS <= 0 {
		c.fail("", "is required and must be above 0")
	}
	c.within("", s.DurationS, maxSeconds)
	c.list = "probes_per_agent_per_s"
	c.within("", s.ProbesPerAgentPerS, maxAmount)
	checkList(&c, "routers", s.Routers, c.router)
	checkList(&c, "links", s.Links, c.link)
	checkList(&c, "sites", s.Sites, c.site)
	checkList(&c, "prefixes", s.Prefixes, c.prefix)
	checkList(&c, "events", s.Events, c.event)
	return c.first
}

func checkList[T any](c *checker, name string, list []T, check func(*T)) {
	c.list = name
	for c.index = 0; c.index < len(list) && c.first == nil; c.index++ {
		check(&list[c.index])
	}
}

func (c *checker) router(r *Router) {
	c.newID(r.ID, c.routers)
	c.within("icmp_rate", r.ICMPRate, maxAmount)
	c.within("icmp_burst", r.ICMPBurst, maxAmount)
	c.within("asker_rate", r.AskerRate, maxAmount)
	c.within("asker_burst", r.AskerBurst, maxAmount)
	if r.Balance != PerFlow && r.Balance != PerDestination && r.Balance != PerPacket {
		c.fail("balance", "is %q; want flow, destination or packet", r.Balance)
	}
	if r.ReplyFrom != "" && r.ReplyFrom != Ingress && r.ReplyFrom != Egress {
		c.fail("reply_from", "is %q; want ingress or egress", r.ReplyFrom)
	}
	if r.LabelSwitched && r.Tunnel {
		c.fail("label_switched", "cannot go with tunnel, which hides the router")
	}
	if r.ReplyAddr.IsValid() {
		c.addr("reply_addr", r.ReplyAddr)
	}
	c.optional6("reply_addr6", r.ReplyAddr6)
	c.quirks(r.Quirks)
}

func (c *checker) quirks(q Quirks) {
	c.within("duplicate_replies", q.DuplicateReplies, 1)
	c.within("late_replies", q.LateReplies, 1)
	c.within("late_ms", q.LateMs, maxMillis)
}

func (c *checker) link(l *Link) {
	c.newID(l.ID, c.linkIDs)
	c.links[l.ID] = l
	c.knownRouter("a", l.A)
	c.knownRouter("b", l.B)
	if l.A == l.B {
		c.fail("b", "is %q, the same router as a", l.B)
	}
	c.hold("a_addr", l.AAddr, l.A)
	c.hold("b_addr", l.BAddr, l.B)
	c.hold6("a_addr6", l.AAddr6, l.A)
	c.hold6("b_addr6", l.BAddr6, l.B)
	c.within("cost_ab", l.CostAB, maxCost)
	c.within("cost_ba", l.CostBA, maxCost)
	c.within("delay_ms", l.DelayMs, maxMillis)
	c.within("jitter_ms", l.JitterMs, maxMillis)
	c.within("loss", l.Loss, 1)
	c.within("police_pps", l.PolicePPS, maxAmount)
}

func (c *checker) site(s *Site) {
	c.newID(s.ID, c.sites)
	c.knownRouter("router", s.Router)
	c.hold("gateway", s.Gateway, s.Router)
	c.hold6("gateway6", s.Gateway6, s.Router)
	if s.NAT.IsValid() {
		if !s.NAT.Is4() || c.holders[s.NAT] != "" {
			c.fail("nat", "is %s; want an IPv4 address that nothing else uses", s.NAT)
		}
		c.hold("nat", s.NAT, s.Router)
	}
	for _, addr := range s.Agents {
		c.agent("agents", addr)
	}
	if len(s.Agents6) > len(s.Agents) {
		c.fail("agents6", "has more addresses than agents")
	}
	for _, addr := range s.Agents6 {
		c.optional6("agents6", addr)
		c.agent("agents6", addr)
	}
	if len(s.Egresses) > evidence.MaxEgresses {
		c.fail("egresses", "has more than %d links", evidence.MaxEgresses)
	}
	for i, id := range s.Egresses {
		if l := c.links[id]; l == nil || l.A != s.Router && l.B != s.Router {
			c.fail("egresses", "has %q, which is no link of router %q", id, s.Router)
		} else if slices.Contains(s.Egresses[:i], id) {
			c.fail("egresses", "has %q twice", id)
		} else if err := evidence.ValidateVantage(fmt.Sprintf("%s-%d", s.ID, len(s.Agents)), id); err != nil {
			c.fail("egresses", "has %q: %v", id, err)
		}
	}
}

func (c *checker) agent(field string, addr netip.Addr) {
	c.addr(field, addr)
	if c.agents[addr] || c.holders[addr] != "" {
		c.fail(field, "has %s, which is already in use", addr)
	}
	c.agents[addr] = true
}

func (c *checker) prefix(p *Prefix) {
	if !p.Prefix.IsValid() {
		c.fail("prefix", "is required")
	}
	c.prefixes[p.Prefix] = true
	c.knownRouter("router", p.Router)
	c.addr("target", p.Target)
	if p.Target.Is4() != p.Prefix.Addr().Is4() {
		c.fail("target", "is %s, of another IP version than %s", p.Target, p.Prefix)
	}
	c.within("reply_rate", p.ReplyRate, maxAmount)
	c.within("loss", p.Loss, 1)
	c.within("asker_rate", p.AskerRate, maxAmount)
	c.within("weight", p.Weight, maxAmount)
	c.quirks(p.Quirks)
}

func (c *checker) event(e *Event) {
	c.within("at_s", e.AtS, maxSeconds)
	c.within("until_s", e.UntilS, maxSeconds)
	if e.UntilS != 0 && e.UntilS < e.AtS {
		c.fail("until_s", "is %v, before at_s", e.UntilS)
	}
	c.subject(e)
	c.match(e)
	c.within("loss", e.Loss, 1)
	c.within("flow_share", e.FlowShare, 1)
	c.within("burst_ms", e.BurstMs, maxMillis)
	c.within("added_ms", e.AddedMs, maxMillis)
	c.within("icmp_rate", e.ICMPRate, maxAmount)
	c.within("rate", e.Rate, maxAmount)
	c.within("cost_ab", e.CostAB, maxCost)
	c.within("cost_ba", e.CostBA, maxCost)
}

// subject checks that an event names something that it can happen to.
func (c *checker) subject(e *Event) {
	switch e.Kind {
	case LinkLoss, LinkDelay, LinkCost:
		if l := c.links[e.Link]; l == nil {
			c.fail("link", "is %q, which is no link's id", e.Link)
		} else if e.From != "" && e.From != l.A && e.From != l.B {
			c.fail("from", "is %q, but link %q joins %q and %q", e.From, l.ID, l.A, l.B)
		}
	case RouterLoss, ICMPLimit, ICMPLoad, ICMPDelay, Rehash:
		c.knownRouter("router", e.Router)
	case TargetLoss:
		if !c.prefixes[e.Prefix] {
			c.fail("prefix", "(%s) is not one of the scenario's prefixes", e.Prefix)
		}
	case AgentLoss:
		if !c.agents[e.Agent] {
			c.fail("agent", "(%s) is no agent's address", e.Agent)
		}
	default:
		c.fail("kind", "is %q; want link_loss, link_delay, router_loss, icmp_limit, icmp_load, "+
			"icmp_delay, link_cost, rehash, target_loss or agent_loss", e.Kind)
	}
}

func (c *checker) fail(field, format string, args ...any) {
	if c.first == nil {
		c.first = &flaw{list: c.list, index: c.index, field: field, cause: fmt.Sprintf(format, args...)}
	}
}

func (c *checker) within(field string, value, most float64) {
	if value < 0 || math.IsNaN(value) {
		c.fail(field, "is %v; it must not be below 0", value)
	} else if value > most {
		c.fail(field, "is %v; it must not be above %v", value, most)
	}
}

func (c *checker) newID(id string, seen map[string]bool) {
	if id == "" {
		c.fail("id", "is required")
	} else if seen[id] {
		c.fail("id", "%q is used twice", id)
	}
	seen[id] = true
}

func (c *checker) knownRouter(field, id string) {
	if id == "" {
		c.fail(field, "is required")
	} else if !c.routers[id] {
		c.fail(field, "is %q, which is no router's id", id)
	}
}

func (c *checker) addr(field string, addr netip.Addr) {
	if !addr.IsValid() {
		c.fail(field, "is required")
	} else if addr.Zone() != "" || addr.Is4In6() || addr.IsUnspecified() {
		c.fail(field, "is %s; want a plain IPv4 or IPv6 address", addr)
	}
}

func (c *checker) optional6(field string, addr netip.Addr) {
	if addr.Is4() {
		c.fail(field, "is %s; want an IPv6 address", addr)
	} else if addr.IsValid() {
		c.addr(field, addr)
	}
}

// hold gives an address to a router, which may use it on several links.
func (c *checker) hold(field string, addr netip.Addr, router string) {
	c.addr(field, addr)
	if holder := c.holders[addr]; holder != "" && holder != router {
		c.fail(field, "is %s, which router %q already has", addr, holder)
	} else if c.agents[addr] {
		c.fail(field, "is %s, which an agent already has", addr)
	}
	c.holders[addr] = router
}

func (c *checker) hold6(field string, addr netip.Addr, router string) {
	if addr.IsValid() {
		c.optional6(field, addr)
		c.hold(field, addr, router)
	}
}
