package planner

import (
	"math"
	"net/netip"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/base/flat"
)

const (
	// DestinationCap is the most probes a second that the fleet sends one destination.
	DestinationCap = 200
	// Steady leases share steadyCap. Investigations may fill up to fullCap, which
	// leaves room for plans in flight.
	steadyCap = 0.8 * DestinationCap
	fullCap   = 0.9 * DestinationCap
	// The same two, as fractions of a learnt limit.
	// What is left also serves agents that cannot yet name the router.
	steadyOfLimit = 0.6
	fullOfLimit   = 0.85

	// Steady leases keep leastSteady of their cap, however much investigations want.
	leastSteady, pressFade = 0.2, 0.8

	// handover is the time that other shards' agents take to give up part of a target's cap.
	// Meanwhile those that gain have earlyPart of their new part, from what the cap keeps for plans in flight.
	handover  = 2 * delivery
	earlyPart = 1 - fullCap/DestinationCap

	// A bucket that nothing uses is forgotten after this long.
	bucketTimeout = time.Hour
	// sweepCuts is the number of cuts in which every bucket, and every gauge, is looked at once.
	sweepCuts = 4
	// sweepBlock entries in a row are swept together, so each keeps its place in the cycle as its table grows.
	sweepBlock = 1024

	// A target is dead after deadAfter probes if it never answered, or once it has been silent for mourning.
	deadAfter = 12
	mourning  = 15 * time.Minute
)

func swept(id, cuts int) bool { return id/sweepBlock%sweepCuts == cuts%sweepCuts }

type bucketID int32

const noBucket bucketID = -1

// bucket is one shard's part of whatever answers at an address: a target, or a router.
// Its fields are grouped by use into three lines of the cache.
type bucket struct {
	Addr [16]byte
	// Router is the bucket that this address draws on: its router's, or itself.
	Router bucketID
	// Asks are the probes to it as a hop since the last cut.
	Asks counts
	// Hop was seen on a path. Shaken is set while its holders are to be planned out of turn.
	Hop, Free, Shaken bool
	// Renewed is set if about as much as Pressed was wanted again since the last sweep.
	Renewed bool
	Used    time.Duration
	// Pressed is the rate that investigations have lately wanted of it. Steady leases make way for that.
	Pressed float32
	// Rule comes from the centre.
	Rule Rule

	// Wanted and Held sum the agents' leases.
	Wanted, Held float64
	// Holders counts the leases on it as a target, and Dealt the agents that were dealt it.
	Holders, Dealt int32
	// Part is the shard's part of a target's cap. It falls at once, but rises to Goal only a handover after GoalAt.
	Part, Goal float32
	GoalAt     time.Duration
	// Egresses are those of Holders, and AllEgresses those of All, that stand for no traffic.
	Egresses, ToldEgresses, AllEgresses uint16
	// These come from the centre.
	Own, All      uint16
	Steady, Focus uint16
	// These were last told to it.
	ToldHolders           uint16
	ToldHeld, ToldPressed float32

	Pulse pulse
	// Share is a target's fraction of all traffic, if that is known.
	Share float32
	// Guests is that of the searches that have settled on it after all their likely hosts were silent.
	Guests      float32
	GuestsUntil time.Duration
	_           [8]byte
}

// counts is apart from bucket, and small, because every result touches it.
type counts struct{ Asked, Answered uint32 }

// add cannot overflow, whatever an agent says.
func (c *counts) add(asked, answered uint32) {
	const most = 1 << 30
	if asked <= most-c.Asked {
		c.Asked, c.Answered = c.Asked+asked, c.Answered+min(answered, asked)
	}
}

// pulse is what a shard sees of a target by itself.
type pulse struct {
	// Peak is the most replies in a second so far.
	Peak float32
	// Asked and Answered are counted while more replies are missing than is usual.
	Asked, Answered float32
	// Unanswered counts the probes since the last reply, at Replied.
	Unanswered     uint32
	Swept, Replied time.Duration
	Calm           Calm
}

// dead is slow to accept the silence of a target that used to answer: it may be a fault.
func (p *pulse) dead(now time.Duration) bool {
	return p.Unanswered >= deadAfter && (p.Peak == 0 || now-p.Replied > mourning)
}

func (p *pulse) strained() bool { return (&limiter{Asked: p.Asked, Answered: p.Answered}).strained(2) }

// observe takes the counts since the last call, which were made under a rule.
func (p *pulse) observe(now time.Duration, c counts, rule Rule) {
	seconds := float32((now - p.Swept).Seconds())
	if c.Answered > 0 {
		p.Unanswered, p.Replied = 0, now
		p.Peak = max(p.Peak, float32(c.Answered)/max(seconds, 1))
	} else {
		p.Unanswered = min(p.Unanswered+c.Asked, deadAfter)
	}
	p.Swept, p.Asked, p.Answered = now, p.Asked+float32(c.Asked), p.Answered+float32(c.Answered)
	// No reply at all is silence or an outage, and no limit.
	if p.Asked-p.Answered <= leastExcess*p.Asked || p.Answered == 0 && p.Unanswered == deadAfter {
		p.Asked, p.Answered = 0, 0
	}
	switch {
	case rule.Testing:
	case rule.Allowed > 0:
		p.Calm = Calm{}
	case p.Peak > 0 && p.Unanswered < deadAfter && !p.strained():
		p.Calm.add(float32(c.Answered), seconds)
	}
}

type buckets struct {
	All    []bucket
	Counts []counts
	Unused []bucketID
	// Asked lists the buckets that have Asks, and Limited the routers that have a limit.
	Asked, Limited []bucketID
	// Hearings are the clear and the poor ones. Every shard holds the whole fleet's, so they take no buckets.
	Hearings map[[16]byte]Hearing
	// index holds one more than each id.
	index flat.Index[bucketID]
	space *flat.Space
	// guessed is scratch space.
	guessed []bucketID
}

func (b *bucket) addr() netip.Addr { return addrOf(b.Addr) }

func (bs *buckets) reindex() {
	if bs.Hearings == nil {
		bs.Hearings = map[[16]byte]Hearing{}
	}
	bs.index = flat.Index[bucketID]{}
	bs.index.Reserve(len(bs.All))
	for i := range bs.All {
		if !bs.All[i].Free {
			bs.index.Add(flat.HashAddr(bs.All[i].Addr, 0), bucketID(i+1))
		}
	}
}

// find returns an address's bucket, if it has one.
func (bs *buckets) find(addr netip.Addr) (bucketID, bool) {
	key := addr.As16()
	id := bs.index.Find(flat.HashAddr(key, 0), func(id bucketID) bool { return bs.All[id-1].Addr == key }) - 1
	return id, id != noBucket
}

// of returns an address's bucket, and makes one if need be.
func (bs *buckets) of(addr netip.Addr, now time.Duration) bucketID {
	if !addr.IsValid() || addr.IsUnspecified() {
		return noBucket
	}
	id, ok := bs.find(addr)
	if ok {
		return id
	}
	if n := len(bs.Unused); n > 0 {
		id, bs.Unused = bs.Unused[n-1], bs.Unused[:n-1]
	} else {
		id = bucketID(len(bs.All))
		bs.All, bs.Counts = flat.Grow(bs.space, bs.All, len(bs.All)+1), append(bs.Counts, counts{})
	}
	bs.All[id] = bucket{Addr: addr.As16(), Router: id, Used: now, Pulse: pulse{Swept: now}}
	bs.index.Add(flat.HashAddr(addr.As16(), 0), id+1)
	return id
}

// warmAddrs fetches the buckets of n addresses, and those of their routers.
func (bs *buckets) warmAddrs(n int, addr func(i int) netip.Addr) {
	ids := bs.guessed[:0]
	for i := range n {
		ids = append(ids, bucketID(flat.HashAddr(addr(i).As16(), 0)))
	}
	for i, hash := range ids {
		ids[i] = bs.index.Guess(uint32(hash)) - 1
	}
	bs.guessed = ids
	bs.warm(ids)
}

// warm fetches some buckets, and those of their routers. In a loop that only reads, the waits for memory overlap.
func (bs *buckets) warm(ids []bucketID) {
	if len(bs.All) == 0 {
		return
	}
	var sum int32
	for _, id := range ids {
		b := &bs.All[max(id, 0)]
		sum += int32(b.Router) + b.Holders
	}
	for _, id := range ids {
		b := &bs.All[bs.All[max(id, 0)].Router]
		sum += int32(b.Router) + b.Holders
	}
	runtime.KeepAlive(sum)
}

// sweep looks at some of the buckets.
func (bs *buckets) sweep(r *Return, c Clock) {
	for start := c.Cuts % sweepCuts * sweepBlock; start < len(bs.All); start += sweepCuts * sweepBlock {
		for id := start; id < min(start+sweepBlock, len(bs.All)); id++ {
			bs.visit(r, bucketID(id), c.Age)
		}
	}
}

// tell returns what the centre must know of the routers.
func (bs *buckets) tell(r *Return) {
	r.Tallies = slices.Grow(r.Tallies, len(bs.Asked))
	bs.warm(bs.Asked)
	for _, id := range bs.Asked {
		b := &bs.All[id]
		r.Tallies, b.Asks = append(r.Tallies, Tally{Addr: b.addr(), Asked: b.Asks.Asked, Answered: b.Asks.Answered, Hop: true}), counts{}
	}
	bs.Asked = bs.Asked[:0]
	for _, id := range bs.Limited {
		b := &bs.All[id]
		if held := float32(b.Held); differ(held, b.ToldHeld, 0.1) || differ(b.Pressed, b.ToldPressed, 0.25) {
			b.ToldHeld, b.ToldPressed, r.Claims = held, b.Pressed, append(r.Claims, Claim{b.addr(), held, b.Pressed})
		}
	}
}

func (bs *buckets) visit(r *Return, id bucketID, now time.Duration) {
	b, c := &bs.All[id], bs.Counts[id]
	if b.Free || now == b.Pulse.Swept {
		return
	}
	if !b.Renewed {
		b.Pressed = max(pressFade*b.Pressed-1, 0)
	}
	bs.Counts[id], b.Renewed = counts{}, false
	b.Pulse.observe(now, c, b.Rule)
	if c.Asked > 0 && (b.Rule.Called || b.Pulse.strained()) {
		r.Tallies = append(r.Tallies, Tally{Addr: b.addr(), Asked: c.Asked, Answered: c.Answered, Calm: b.Pulse.Calm})
		b.Pulse.Asked, b.Pulse.Answered = min(b.Pulse.Asked, float32(c.Asked)), min(b.Pulse.Answered, float32(c.Answered))
	}
	if undealt := uint16(min(max(b.Holders-b.Dealt, 0), math.MaxInt16)); undealt != b.ToldHolders || b.Egresses != b.ToldEgresses {
		b.ToldHolders, b.ToldEgresses, r.Holds = undealt, b.Egresses, append(r.Holds, Hold{b.addr(), undealt, b.Egresses})
	}
	if b.ToldHolders == 0 && b.Dealt == 0 {
		b.Own, b.All, b.Part, b.Goal = 0, 0, 0, 0 // The centre no longer says.
	} else if now-b.GoalAt >= handover {
		b.Part, b.Goal, b.GoalAt = b.Goal, b.due(), now
	}
	if c.Asked > 0 || b.Wanted > 0 || b.Dealt > 0 || b.Steady > 0 || b.Router != id {
		b.Used, bs.All[b.Router].Used = now, now
	}
	if now-b.Used > bucketTimeout {
		bs.index.Remove(flat.HashAddr(b.Addr, 0), id+1)
		*b = bucket{Free: true}
		bs.Unused = append(bs.Unused, id)
	}
}

// take applies the centre's terms, and returns the targets whose holders cannot wait for their turns.
func (bs *buckets) take(t *Terms, shard int, now time.Duration) (shaken []bucketID) {
	for _, s := range t.Parts[shard].Shares {
		if id := bs.of(s.Addr, now); id != noBucket {
			b := &bs.All[id]
			first := b.All == 0
			b.share(s, t.Fleet, now)
			if _, full := b.caps(true, t.Fleet); b.Holders > 0 && (first || b.Held > full) {
				shaken = append(shaken, id)
			}
		}
	}
	bs.warmAddrs(len(t.Limits), func(i int) netip.Addr { return t.Limits[i].Addr })
	for i := range t.Limits {
		bs.limit(&t.Limits[i], shard, now)
	}
	for _, h := range t.Hearings {
		if delete(bs.Hearings, h.Addr.As16()); h.Clear() || h.Poor() {
			bs.Hearings[h.Addr.As16()] = h.Hearing
		}
	}
	return shaken
}

func (bs *buckets) limit(l *Limit, shard int, now time.Duration) {
	_, known := bs.find(l.Addr)
	if !known && !l.Router.IsValid() && l.Steady == (byShard{}) {
		return // Another shard's target.
	}
	id := bs.of(l.Addr, now)
	if id == noBucket {
		return
	}
	router := id
	if other := bs.of(l.Router, now); other != noBucket {
		router = other
	}
	b := &bs.All[id]
	b.Router, b.Rule, b.Steady, b.Focus = router, l.Rule, l.Steady[shard], l.Focus[shard]
	switch at, listed := slices.BinarySearch(bs.Limited, id); {
	case b.Steady > 0 && !listed:
		bs.Limited = slices.Insert(bs.Limited, at, id)
	case b.Steady == 0 && listed:
		bs.Limited = slices.Delete(bs.Limited, at, at+1)
	}
}

// due is the shard's part of a target's cap, once every handover is done.
func (b *bucket) due() float32 { return float32(b.Own) / float32(max(b.All, 1)) }

// unshared is the part that a shard takes until the centre has spoken. The whole fleet may be taking as much.
func (b *bucket) unshared(fleet int) float32 {
	return float32(b.Holders) / float32(2*max(fleet, int(b.Holders), 1))
}

func (b *bucket) share(s Share, fleet int, now time.Duration) {
	if b.All == 0 {
		b.Part, b.Goal = b.unshared(fleet), b.unshared(fleet)
	}
	settled := b.Part == b.Goal
	b.Own, b.All, b.AllEgresses = s.Own, s.All, s.Egresses
	switch b.Part, b.Goal = min(b.Part, b.due()), min(b.Goal, b.due()); {
	case b.Own == b.All:
		b.Part, b.Goal = 1, 1
	case settled:
		b.Goal, b.GoalAt = b.due(), now
	}
}

// caps returns what this shard's steady leases, and all its leases, of a bucket may add up to.
func (b *bucket) caps(target bool, fleet int) (steady, full float64) {
	steady, full = math.Inf(1), math.Inf(1)
	if limit := float64(b.Rule.Allowed); limit > 0 {
		steady, full = steadyOfLimit*limit, fullOfLimit*limit
	}
	if !target {
		part := float64(b.Steady) / 1000
		return part * max(min(steady, full-float64(b.Rule.Pressed)), leastSteady*steady), part * full
	}
	part := float64(b.unshared(fleet))
	if b.All > 0 {
		part = float64(min(b.Part+earlyPart*b.due(), b.due()))
	}
	// The more agents share a cap, the more of their probes fall in one second by chance.
	chance := 3 * math.Sqrt(float64(min(b.All, 400)))
	steady, full = part*min(steady, steadyCap-chance), part*min(full, fullCap-chance)
	return max(min(steady, full-float64(b.Pressed)), leastSteady*steady), full
}

// PartOf returns the shard's part of the agents that probe a target.
func (p *Planner) PartOf(target netip.Addr) float64 {
	if id, ok := p.Buckets.find(target); ok && p.Buckets.All[id].All > 0 {
		return float64(p.Buckets.All[id].due())
	}
	return 1
}
