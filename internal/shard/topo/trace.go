package topo

import (
	"math/bits"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// Change is what a trace did to its flow's path.
type Change uint8

// The changes.
const (
	// Ignored traces are loose, or outdated by later ones.
	Ignored Change = iota
	// Kept means that the trace agrees with the path, and may have filled gaps in it.
	Kept
	// ReturnMoved means that the path holds but replies now travel a different distance.
	ReturnMoved
	// Moved means that the flow has a new path, or its first.
	Moved
)

// A path that has held for settledAfter was no balancer's passing choice.
const settledAfter = time.Minute

// stop is what is known of one TTL.
type stop struct {
	addr AddrID
	rtt  uint16
	back uint8
}

// route is a path laid out by TTL, the form in which two traces can be compared.
type route struct {
	stops [maxTTL]stop
	// n counts the hops before the destination, or up to the last answer if not reached.
	n        int
	reached  bool
	destBack uint8
	// These have bit t-1 for TTL t. Withdrawn hops are those that the agent no longer vouches for.
	scattered, unheard, withdrawn, tunnel uint64
}

// Trace applies a trace taken at the given time.
//
// A missing hop may be a reply that a rate limit swallowed, and a trace into a
// black hole stops short. So a trace that contradicts no known hop keeps the
// path, and only a different address or length makes a new one. A trace
// that did not probe its own last hop amends the path, and leaves it as old as it was.
// One from a backlog moves the flow if it differs only at hops that no later trace has shown.
func (m *Map) Trace(id FlowID, t *evidence.Trace, at clock.Time) Change {
	return m.Apply(id, t, Stamp{At: at, Cut: at})
}

// Apply is Trace for any trace. A restated or presumed one makes its path no fresher, but no older one undoes it.
func (m *Map) Apply(id FlowID, t *evidence.Trace, stamp Stamp) Change {
	f, at := m.edit(id), stamp.ByCut()
	if t.Reached {
		m.Answered(f.Dest)
	}
	overtaken := at < f.Traced
	outdated := f.Carried == 0 || at < max(f.Stated, f.Since)
	if f.Loose || overtaken && outdated {
		return Ignored
	}
	old, next := m.routeOf(&f.Path), m.readTrace(f.Site, t, at)
	change, first, answered := Kept, f.Traced == 0, next.measured()
	differs, resized := old.compare(&next)
	stated, marked := next.addressed(), next.scattered
	overtaken = overtaken || stamp.At < f.Told && (differs != 0 || resized)
	if overtaken && (outdated || !f.takeOvertaken(stated, differs, at)) {
		return Ignored
	}
	f.settle(differs, stamp)
	restless := f.Path.Restless
	switch {
	case first, overtaken:
		change = Moved
	case differs == 0 && !resized:
		if old.destBack != 0 && next.destBack != 0 && old.destBack != next.destBack {
			change = ReturnMoved
		}
		if !f.Recorded && f.Moves == 0 {
			old.scattered &^= next.addressed() // Its agent has proved them steady.
		}
		next.fillFrom(&old, change == Kept)
		if next.withdrawn&old.measured() != 0 {
			change = Moved // What the flow has shown so far belongs to a link that it may have left.
		}
	case !resized && bits.OnesCount8(f.Moves&0x1f) >= 3:
		// Paths do not move this often: the hops that differ balance per packet.
		next.scattered, restless = next.scattered|differs, true
		next.fillFrom(&old, true)
	default:
		change = Moved
		if differs != 0 {
			m.noteLeaver(&old, &next, differs, f.Traced, at)
		}
	}
	path := m.pathOf(&next, &f.Path)
	path.Restless = stamp.leavesRestless(restless, next.scattered&^marked)
	if change == Moved {
		if f.Since, f.Ahead = at, stamp.At-at; !first {
			f.Rerouted = true
			m.noteMove(&f.Path, &path, at)
		}
	}
	if path.Fresh = f.Path.Fresh; !overtaken {
		f.carry(next.addressed() &^ stated)
	}
	if !overtaken && f.date(t, stamp, change) {
		path.Fresh = answered
	}
	m.setPath(id, &path)
	return change
}

// leavesRestless reports whether a guess still hides hops that the trace did not mark itself.
func (s Stamp) leavesRestless(guessed bool, unmarked uint64) bool {
	return guessed && unmarked != 0 || s.Origin&Restless != 0
}

// settle forgets a live flow's moves as it leaves a path that has held.
// An agent seldom reports a trace that moves nothing, so only time tells its moves from a balancer's.
func (f *Flow) settle(differs uint64, stamp Stamp) {
	at := stamp.ByCut()
	if !f.Recorded && differs != 0 && at.Sub(f.Since) >= settledAfter || f.Rested(at) || stamp.Origin == Restated && f.Rested(stamp.Cut) {
		f.Moves = 0
	}
}

// Rested reports whether a live flow that passed for a balancer's has since gone on with no word of a move.
func (f *Flow) Rested(now clock.Time) bool {
	return f.Path.Restless && !f.Recorded && now.Sub(f.Traced) >= settledAfter
}

// date notes the time of the flow's newest trace, and reports whether that renews its path.
func (f *Flow) date(t *evidence.Trace, stamp Stamp, change Change) bool {
	first, presumed := f.Traced == 0, stamp.Origin&Presumed != 0
	if first || stamp.States(t) {
		f.Told = max(f.Told, stamp.At)
	}
	if presumed && first {
		f.Traced = max(stamp.ByCut().Add(-unprovedAge), 1)
	}
	if presumed || !first && Amends(t) {
		return false
	}
	if f.Moves <<= 1; change == Moved && !first {
		f.Moves |= 1
	}
	f.Traced = stamp.ByCut()
	return true
}

// takeOvertaken notes a trace that is the latest to show carried hops, and reports whether it moves the flow.
func (f *Flow) takeOvertaken(stated, differs uint64, at clock.Time) bool {
	if stated&f.Carried == 0 || differs&^f.Carried != 0 {
		return false
	}
	f.Stated = at
	return differs != 0
}

// carry notes the hops that the newest trace took over from earlier ones. It must come before Traced and Told are set.
func (f *Flow) carry(hops uint64) {
	// One date serves them all. A reply that was missed earlier must not hide the tail of a trace that stops short.
	if f.Carried &= hops; 2*bits.OnesCount64(f.Carried) <= bits.OnesCount64(hops) && !f.Recorded {
		f.Carried, f.Stated = hops, f.LastStated()
	}
}

// Amends reports whether a trace did not probe its own last hop.
func Amends(t *evidence.Trace) bool {
	return len(t.Hops) > 0 && t.Hops[len(t.Hops)-1].Flags&evidence.Inferred != 0
}

func (m *Map) readTrace(site SiteID, t *evidence.Trace, at clock.Time) route {
	var r route
	hops := t.Hops
	if last := len(hops) - 1; t.Reached && last >= 0 {
		ttl := int(hops[last].TTL)
		if ttl > maxTTL {
			ttl = leastDistance(hops[:last])
		}
		if ttl >= 1 && ttl <= maxTTL {
			r.reached, r.n, r.destBack = true, ttl-1, hopsBack(hops[last].ReplyTTL)
		}
		hops = hops[:last]
	}
	for i := range hops {
		h := &hops[i]
		if h.TTL == 0 || h.TTL > maxTTL {
			continue
		}
		switch bit := uint64(1) << (h.TTL - 1); {
		case h.Flags&evidence.PerPacket != 0:
			r.scattered |= bit
			if id := m.findAddr(addrKey{ip: IPOf(h.Addr)}); id != 0 {
				m.noteSprayed(id, at)
			}
		case h.Addr.IsValid():
			r.stops[h.TTL-1], r.n = m.readHop(site, h), max(r.n, int(h.TTL))
			if h.Flags&evidence.Tunnel != 0 {
				r.tunnel |= bit
			}
		case h.Flags&evidence.Inferred != 0:
			r.withdrawn |= bit
		default:
			r.unheard |= bit
		}
	}
	return r
}

// leastDistance places a destination that answered only a last try with a huge TTL, as Atlas
// makes. It lies past the hops that were tried, and behind at least one unknown router.
func leastDistance(tried []evidence.Hop) int {
	ttl := 2
	for _, h := range tried {
		if ttl = max(ttl, min(int(h.TTL)+1, maxTTL)); h.Addr.IsValid() {
			ttl = max(ttl, int(h.TTL)+2)
		}
	}
	return ttl
}

func (m *Map) readHop(site SiteID, h *evidence.Hop) stop {
	key := addrKey{ip: IPOf(h.Addr)}
	if h.TTL == 1 && h.Addr.IsPrivate() {
		key.site = site
	}
	if h.Flags&evidence.Inferred != 0 {
		return stop{addr: m.addAddr(key)}
	}
	return stop{m.addAddr(key), packRTT(h.RTT), hopsBack(h.ReplyTTL)}
}

// addressed returns a bit for each hop that has an address, and measured for each that has answered.
func (r *route) addressed() uint64 { return r.where(func(s stop) bool { return s.addr != 0 }) }
func (r *route) measured() uint64  { return r.where(func(s stop) bool { return s.back != 0 }) }

func (r *route) where(holds func(stop) bool) (set uint64) {
	for i, s := range r.stops[:r.n] {
		if holds(s) {
			set |= 1 << i
		}
	}
	return set
}

func (m *Map) routeOf(p *Path) route {
	r := route{reached: p.Reached, destBack: p.DestBack, scattered: p.Scattered, unheard: p.Unheard, tunnel: p.Tunnel}
	for i, l := range p.Links() {
		r.n = int(p.TTL[i])
		r.stops[r.n-1] = stop{m.Links[l].Far, p.RTT[i], p.Back[i]}
	}
	r.n += int(p.Tail)
	return r
}

// compare returns a bit for each TTL at which both routes have an address and
// they differ, and whether the destination lies at another distance.
func (r *route) compare(next *route) (differs uint64, resized bool) {
	for i := range min(r.n, next.n) {
		if a, b := r.stops[i].addr, next.stops[i].addr; a != 0 && b != 0 && a != b {
			differs |= 1 << i
		}
	}
	resized = r.reached && next.n > r.n
	if next.reached && next.n < r.n {
		resized = true
	}
	// A lost reply from the destination looks like one more silent hop before it.
	if resized && r.reached && next.reached && differs == 0 {
		resized = r.lastAnswer() > next.n || next.lastAnswer() > r.n
	}
	return differs &^ (r.scattered | next.scattered), resized
}

func (r *route) lastAnswer() int {
	n := r.n
	for n > 0 && r.stops[n-1].addr == 0 {
		n--
	}
	return n
}

// fillFrom completes r with what an earlier trace of the same path showed.
func (r *route) fillFrom(old *route, sameReturn bool) {
	switch {
	case r.reached && old.reached:
		r.n = min(r.n, old.n)
	case !r.reached:
		r.n, r.reached = max(r.n, old.n), old.reached
	}
	r.scattered, r.unheard, r.tunnel = r.scattered|old.scattered, r.unheard|old.unheard, r.tunnel|old.tunnel
	if r.destBack == 0 {
		r.destBack = old.destBack
	}
	for i := range old.n {
		s, o := &r.stops[i], old.stops[i]
		if r.withdrawn>>i&1 != 0 {
			continue
		}
		if s.addr == 0 {
			s.addr = o.addr
		}
		if s.back == 0 {
			s.back = o.back
		}
		if s.rtt == 0 || sameReturn && o.rtt != 0 && o.rtt < s.rtt {
			s.rtt = o.rtt
		}
	}
}

func (m *Map) pathOf(r *route, old *Path) Path {
	p := Path{Reached: r.reached, DestBack: r.destBack, Scattered: r.scattered, Unheard: r.unheard &^ r.measured(), Tunnel: r.tunnel}
	var seen [MaxLinks]AddrID
	var near AddrID
	var hidden uint8
	for i, s := range r.stops[:r.n] {
		// A repeated address is a loop or a router that forwards at TTL 0. Neither is a link.
		if s.addr == 0 || r.scattered>>i&1 != 0 || slices.Contains(seen[:p.Len], s.addr) {
			hidden++
			continue
		}
		if p.Len == MaxLinks {
			p.Reached = false
			break
		}
		n := p.Len
		// Most retraces repeat the path, and a look-up among all links misses the cache.
		if l := (Link{Near: near, Far: s.addr, Hidden: hidden}); n < old.Len && m.Links[old.Link[n]].key() == l.key() {
			p.Link[n] = old.Link[n]
		} else {
			p.Link[n] = m.addLink(l)
		}
		p.TTL[n], p.RTT[n], p.Back[n], seen[n] = uint8(i+1), s.rtt, s.back, s.addr
		p.Len++
		near, hidden = s.addr, 0
	}
	if p.Reached {
		p.Tail = hidden
	}
	return p
}

func (m *Map) noteMove(old, next *Path, at clock.Time) {
	// A hop that is withdrawn or missing shows no other route.
	was, is := m.routeOf(old), m.routeOf(next)
	if differs, resized := was.compare(&is); differs == 0 && !resized {
		return
	}
	for i, l := range old.Links() {
		if !slices.Contains(next.Links(), l) && m.leaves(old, i, next) {
			m.Links[l].Left = max(m.Links[l].Left, at)
		}
	}
	for _, l := range next.Links() {
		if !slices.Contains(old.Links(), l) {
			m.Links[l].Joined = max(m.Links[l].Joined, at)
		}
	}
}

func (m *Map) setPath(id FlowID, p *Path) {
	f := &m.Flows[id]
	if f.Path.Link != p.Link {
		m.reindex(id, f.Path.Links(), p.Links())
		m.Edits++
	}
	before, last := m.LastRouter(&f.Path), m.LastRouter(p)
	f.Path, f.Edited = *p, m.Edits
	if last != 0 {
		m.joinHome(f.Dest, last)
	}
	// The next review sees whether any flow still comes that way.
	if d := &m.Dests[f.Dest]; before != 0 && before != last && m.Addrs[before].Home == m.Addrs[d.Last].Home {
		d.Last = before
	}
}

// LastRouter returns the address just before the destination, or 0 if it is not known.
func (m *Map) LastRouter(p *Path) AddrID {
	if !p.Reached || p.Tail > 0 || p.Len == 0 {
		return 0
	}
	return m.Links[p.Link[p.Len-1]].Far
}
