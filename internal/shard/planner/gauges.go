package planner

import (
	"math"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/base/table"
	"hopscope/internal/model/api"
)

const (
	// A gauge that nothing uses is forgotten after gaugeTimeout, and a target's once it has been calm for calmAfter.
	gaugeTimeout = time.Hour
	calmAfter    = 30 * time.Second
	// callTakes is how long it takes until every shard reports a target that one has found short.
	callTakes = 1500 * time.Millisecond
	// An address is matched to its router again this often, and whenever it misses a reply or is asked while it stands alone.
	regroupEvery = 8 * time.Second
	// Shards share evenPart of a router evenly, so that any can begin. The rest goes by use, which fades each second.
	evenPart, useFade = 0.15, 0.9
	// A shard's part of steady leases is sent at most this often.
	repartEvery = 4 * time.Second
	// Few routers give fewer replies a second than usualLimit. A trial slows down by itself at one that does.
	usualLimit = 50
	// Trials count on that only from largeFleet agents on. With three it led to false all-clears. See journal/replies-for-trials.md.
	largeFleet = 400
)

type gaugeID int32

// gauge learns the limit of a router's address or of a target, from the counts of all shards.
type gauge struct {
	Addr [16]byte
	// Router is the gauge that this address draws on: its router's, or itself.
	Router gaugeID
	// Hop was seen on a path, and Target is probed end to end.
	Hop, Target, Free bool
	// Stale is set if the shards must be told of it whether or not it has changed, and Claimed if a claim has.
	Stale, Claimed bool
	// What a tally changes lies together.
	Counts                      counts
	Testimony                   testimony
	Used, Made, Grouped, Parted time.Duration
	Limiter                     limiter
	Use, Held, Pressed          [Shards]float32
	Calms                       [Shards]Calm
	// Told is what the shards last heard.
	Told struct {
		Router        [16]byte
		Rule          Rule
		Steady, Focus [Shards]uint16
		Hearing       Hearing
	}
}

type gauges struct {
	All    []gauge
	Unused []gaugeID
	// index holds ids plus 1, and 0 for the addresses that have been forgotten since it was made.
	index     table.ByAddr[gaugeID]
	forgotten int
}

func addrOf(a [16]byte) netip.Addr {
	if a == ([16]byte{}) {
		return netip.Addr{}
	}
	return netip.AddrFrom16(a).Unmap()
}

func (gs *gauges) reindex() {
	gs.index, gs.forgotten = table.ByAddr[gaugeID]{}, 0
	for i := range gs.All {
		if !gs.All[i].Free {
			gs.note(gs.All[i].Addr, gaugeID(i))
		}
	}
}

// noGauge is the id of an address that has none.
const noGauge gaugeID = -1

func (gs *gauges) note(addr [16]byte, id gaugeID) { gs.index.Set(addrOf(addr), id+1) }

func (gs *gauges) find(addr netip.Addr) gaugeID {
	if !addr.Is4() {
		addr = addrOf(addr.As16())
	}
	return gs.index.Get(addr) - 1
}

// of returns an address's gauge, and makes one if need be.
func (gs *gauges) of(addr netip.Addr, now time.Duration) gaugeID {
	id := gs.find(addr)
	if id != noGauge {
		return id
	}
	if n := len(gs.Unused); n > 0 {
		id, gs.Unused = gs.Unused[n-1], gs.Unused[:n-1]
	} else {
		id, gs.All = gaugeID(len(gs.All)), append(gs.All, gauge{})
	}
	gs.All[id] = gauge{Addr: addr.As16(), Router: id, Made: now, Used: now, Limiter: limiter{Swept: now, Since: now}}
	gs.note(addr.As16(), id)
	return id
}

// talliesAtOnce is few enough for all that they touch to stay in the nearest cache.
const talliesAtOnce = 64

func (gs *gauges) take(shard int, r *Return, now time.Duration) {
	if r.Fresh {
		gs.forget(shard)
	}
	for some := range slices.Chunk(r.Tallies, talliesAtOnce) {
		gs.tally(shard, some, now)
	}
	for _, c := range r.Claims {
		if id := gs.find(c.Addr); id != noGauge {
			g := &gs.All[id]
			g.Held[shard], g.Pressed[shard], g.Claimed = c.Held, c.Pressed, true
		}
	}
}

func (gs *gauges) tally(shard int, tallies []Tally, now time.Duration) {
	// In loops of their own, the waits for memory overlap.
	var ids, routers [talliesAtOnce]gaugeID
	for i := range tallies {
		ids[i] = gs.of(tallies[i].Addr, now)
	}
	for i := range tallies {
		routers[i] = gs.All[ids[i]].Router
	}
	var sum float32
	for i := range tallies {
		r := &gs.All[routers[i]]
		sum += float32(r.Counts.Asked) + r.Limiter.Limit + r.Use[shard]
	}
	runtime.KeepAlive(sum)
	for i := range tallies {
		t, id := &tallies[i], ids[i]
		g := &gs.All[id]
		if g.Used = now; t.Hop {
			g.Hop = true
			g.Testimony.note(float32(t.Asked), float32(t.Asked-t.Answered), gs.All[g.Router].Limiter.obeyed(now))
		} else if g.Calms[shard] = t.Calm; !g.Target {
			g.Target, g.Stale, g.Router = true, true, id
		}
		router := &gs.All[g.Router]
		router.Counts.add(t.Asked, t.Answered)
		router.Use[shard] += float32(t.Asked)
	}
}

func (gs *gauges) forget(shard int) {
	for i := range gs.All {
		g := &gs.All[i]
		g.Held[shard], g.Pressed[shard], g.Stale = 0, 0, !g.Free
	}
}

// retell repeats a target's limit for a shard that may be new to it.
func (gs *gauges) retell(addr netip.Addr) {
	if id := gs.find(addr); id != noGauge {
		gs.All[id].Stale = true
	}
}

// review passes some gauges' counts to their limiters, and tells the shards what has changed.
func (gs *gauges) review(t *Terms, c Clock, busy [Shards]bool, router func(netip.Addr) netip.Addr, isTarget func(netip.Addr) bool) {
	for id := range gaugeID(len(gs.All)) {
		due := !gs.All[id].Free && swept(int(id), c.Cuts)
		if due {
			gs.visit(id, c.Age, router, isTarget)
		}
		if g := &gs.All[id]; due || g.Stale || g.Claimed {
			gs.tell(t, id, c.Age, busy)
		}
	}
	if gs.forgotten > len(gs.All) {
		gs.reindex()
	}
}

func (gs *gauges) visit(id gaugeID, now time.Duration, router func(netip.Addr) netip.Addr, isTarget func(netip.Addr) bool) {
	g := &gs.All[id]
	l, c := &g.Limiter, g.Counts
	if now == l.Swept || g.Target && now-g.Made < callTakes {
		return
	}
	if g.Hop && !g.Target {
		l.climb(now, c)
	}
	if g.Target {
		l.Calm = Calm{}
		for _, calm := range g.Calms {
			l.Calm = Calm{l.Calm.Replies + calm.Replies, max(l.Calm.Seconds, calm.Seconds)}
		}
	}
	l.observe(now, c, g.Target)
	if g.Counts = (counts{}); c.Asked > 0 {
		g.Used = now
	}
	for i, use := range g.Use {
		if g.Use[i] = useFade * use; use < 1e-3 {
			g.Use[i] = 0
		}
	}
	calm := l.Phase == watching && l.Limit == 0 && !l.Suspect && l.Loss == 0 && now-l.Since > calmAfter && !l.strained(2)
	switch idle := now - g.Used; {
	case idle > gaugeTimeout || calm && g.Target && !g.Hop && g.Grouped == 0:
		gs.note(g.Addr, noGauge)
		gs.forgotten++
		*g = gauge{Addr: g.Addr, Router: id, Free: true, Told: g.Told}
		gs.Unused = append(gs.Unused, id)
	case idle > gaugeTimeout/2:
		g.Router = id // Let go before the router's gauge is forgotten.
	case g.Hop && idle < regroupEvery && (c.Answered < c.Asked || now-g.Grouped > regroupEvery || g.Router == id && c.Asked > 0):
		g.Grouped = now
		if addr := addrOf(g.Addr); isTarget(addr) {
			g.Router = id
		} else {
			gs.regroup(id, gs.of(router(addr), now))
		}
	}
}

// regroup has an address draw on a router's gauge.
func (gs *gauges) regroup(id, router gaugeID) {
	g, r := &gs.All[id], &gs.All[router]
	if r.Used, r.Grouped = g.Grouped, max(r.Grouped, 1); g.Router != router {
		var brought limiter
		// An address that was only filed under a limit must not spread it.
		if g.Router == id || g.Testimony.short() {
			brought = gs.All[g.Router].Limiter
		}
		r.Limiter.absorb(g.Grouped, &brought)
		g.Router = router
	}
}

// rule is what the gauge's own limiter asks of the shards.
func (g *gauge) rule(fleet int) Rule {
	l := &g.Limiter
	r := Rule{Testing: l.Phase != watching, Allowed: l.allowed()}
	if r.Called = g.Target || r.Testing || r.Allowed > 0; l.Phase == trying {
		r.Ease = l.Trial / l.Strained
	}
	if r.Allowed > 0 {
		r.Pressed, r.Room = sum(&g.Pressed), max(fullOfLimit*g.spendable(r, fleet)-sum(&g.Held), 0)
	}
	return r
}

// spendable is the limit that investigations keep to. A test allows only the rate that happened to be asked as replies went missing,
// as they do behind a fault. That is often a tenth of the router's limit, and the test can outlast the fault's trial.
func (g *gauge) spendable(r Rule, fleet int) float32 {
	if r.Testing && !g.Target && fleet >= largeFleet {
		return max(r.Allowed, usualLimit)
	}
	return r.Allowed
}

func sum(parts *[Shards]float32) (total float32) {
	for _, part := range parts {
		total += part
	}
	return total
}

func (r Rule) differs(told Rule) bool {
	// Room and Pressed matter only beside the limit.
	small := func(a, b float32) bool { return !differ(a+r.Allowed/2, b+r.Allowed/2, 0.05) }
	return r.Called != told.Called || r.Testing != told.Testing || (r.Ease == 0) != (told.Ease == 0) ||
		differ(r.Allowed, told.Allowed, 0.03) || !small(r.Pressed, told.Pressed) || !small(r.Room, told.Room)
}

// split shares a thousand among the busy shards: mostly by weight, and partly evenly.
func split(weights *[Shards]float32, busy [Shards]bool) (parts [Shards]uint16) {
	var total, shards float32
	for i, w := range weights {
		if busy[i] {
			total, shards = total+w, shards+1
		}
	}
	for i, w := range weights {
		if part := 1 / shards; busy[i] && total > 0 {
			parts[i] = uint16(1000 * (evenPart*part + (1-evenPart)*w/total))
		} else if busy[i] {
			parts[i] = uint16(1000 * part)
		}
	}
	return parts
}

func moved(parts, told [Shards]uint16) (shifted int, begun bool) {
	for i := range parts {
		shifted += int(math.Abs(float64(parts[i]) - float64(told[i])))
		begun = begun || parts[i] > 0 && told[i] == 0
	}
	return shifted / 2, begun
}

func (gs *gauges) tell(t *Terms, id gaugeID, now time.Duration, busy [Shards]bool) {
	const notable = 60
	g := &gs.All[id]
	told, next, stale := &g.Told, Limit{Addr: addrOf(g.Addr), Rule: g.rule(t.Fleet)}, g.Stale
	g.Stale, g.Claimed = false, false
	if h := (Hearing{g.Testimony.Lately, g.Testimony.LatelyMissed}); h.Clear() != told.Hearing.Clear() || h.Poor() != told.Hearing.Poor() || stale && h.Asked > 0 {
		told.Hearing, t.Hearings = h, append(t.Hearings, Heard{next.Addr, h})
	}
	if router := &gs.All[g.Router]; g.Router != id && router.rule(t.Fleet).Called {
		next.Router = addrOf(router.Addr)
	}
	if next.Allowed > 0 && (g.Hop || !g.Target) {
		next.Steady, next.Focus = split(&g.Use, busy), split(&g.Pressed, busy)
	}
	steady, begun := moved(next.Steady, told.Steady)
	focus, _ := moved(next.Focus, told.Focus)
	due := now-g.Parted >= repartEvery && steady > notable
	if !begun && !due && next.Allowed > 0 && told.Rule.Allowed > 0 {
		next.Steady = told.Steady
	}
	if next.differs(told.Rule) || next.Router != addrOf(told.Router) || begun || due || focus > notable || stale && (next.Called || next.Router.IsValid()) {
		if next.Steady != told.Steady {
			g.Parted = now
		}
		told.Router, told.Rule, told.Steady, told.Focus = next.Router.As16(), next.Rule, next.Steady, next.Focus
		t.Limits = append(t.Limits, next)
	}
}

// shownLimit leaves out an address that does not itself confirm its router's limit.
func (gs *gauges) shownLimit(g *gauge) float64 {
	if g.Free || !g.Target && !g.Testimony.confirms() {
		return 0
	}
	return float64(gs.All[g.Router].Limiter.Limit)
}

// Limits lists the addresses that are rate-limited, in order.
func (c *Centre) Limits() []api.ReplyLimit {
	var limits []api.ReplyLimit
	for i := range c.Gauges.All {
		g := &c.Gauges.All[i]
		if rate := c.Gauges.shownLimit(g); rate > 0 {
			limits = append(limits, api.ReplyLimit{Addr: addrOf(g.Addr), Router: g.Hop, Rate: rate})
		}
	}
	slices.SortFunc(limits, func(a, b api.ReplyLimit) int { return a.Addr.Compare(b.Addr) })
	return limits
}

// Rations gives the replies a second of each address in Limits, and of each target that is suspected of a limit. It makes room for so many.
func (c *Centre) Rations(expected int) map[netip.Addr]float32 {
	rations := make(map[netip.Addr]float32, expected)
	for i := range c.Gauges.All {
		g := &c.Gauges.All[i]
		if rate := c.Gauges.shownLimit(g); rate > 0 {
			rations[addrOf(g.Addr)] = float32(rate)
		} else if g.Limiter.Suspect {
			rations[addrOf(g.Addr)] = g.Limiter.Trial
		}
	}
	return rations
}
