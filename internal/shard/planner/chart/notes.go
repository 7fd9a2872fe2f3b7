package chart

import (
	"cmp"
	"hash/crc32"
	"net/netip"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/plan"
	"hopscope/internal/shard/planner"
	"hopscope/internal/shard/topo"
)

const (
	// sprayLasts is how long one agent's proof of a per-packet hop has the others test it.
	sprayLasts = 10 * time.Minute
	maxHops    = 64
)

// layout is one flow's path by TTL.
type layout struct {
	*topo.Flow
	// addrs holds 0 for a hole. The destination would be at end.
	addrs [maxHops + 2]topo.AddrID
	end   int
	// measured has a bit for each TTL that has answered this flow.
	measured uint64
	egress   uint16
}

// lay lays out a flow, given its links.
func (c *Chart) lay(l *layout, f *topo.Flow, links []Link) {
	clear(l.addrs[:l.end+1])
	l.Flow, l.end, l.measured = f, 0, 0
	for i, link := range links {
		if link.Far == 0 { // Its id has been used again since it was charted.
			link.Far = c.m.Links[f.Path.Link[i]].Far
		}
		l.end = int(f.Path.TTL[i])
		if l.addrs[l.end] = link.Far; f.Path.Back[i] != 0 {
			l.measured |= 1 << l.end
		}
	}
	l.end += int(f.Path.Tail) + 1
}

// mark brings the traits that depend on the time up to date.
func (c *Chart) mark(now clock.Time) {
	const halfLife = 10 * time.Second
	if now == c.Marked {
		return
	}
	fade := now.Sub(c.Faded) >= halfLife
	c.Begun = cmp.Or(c.Begun, now)
	if c.Marked = now; fade {
		c.Faded = now
	}
	for id := range c.Traits {
		t, u := &c.Traits[id], &c.m.Addrs[id].Upset
		if t.Upset = now.Sub(max(u.Stirred, u.Wake)) < topo.StirLasts || now.Sub(u.Sprayed) < sprayLasts; fade {
			t.Wanted /= 2
		}
	}
	c.Precedents.fit(now, max(2*time.Minute, 4*c.lap()), len(c.m.Flows))
}

// lap is how often a path that has not changed is learnt from again. It bounds the work on a large map.
func (c *Chart) lap() time.Duration {
	const flowsPerSecond, slowest = 16_000, 4
	lap := time.Duration(len(c.m.Flows)) * time.Second / flowsPerSecond
	// Only a young map has much to learn from old paths, at routers whose holes have just been noticed.
	return max(3*time.Second, lap, min(c.Marked.Sub(c.Begun)/3, slowest*lap))
}

// visit returns the last turn of the agent whose flows are in hand, and records this one.
func (c *Chart) visit(now clock.Time) (last Visit) {
	if len(c.ids) > 0 {
		agent := c.m.Flows[c.ids[0]].Agent
		c.Visits = topo.Grown(c.Visits, max(len(c.Visits), len(c.m.Agents)))
		last, c.Visits[agent] = c.Visits[agent], Visit{now, c.m.Edits}
	}
	return last
}

// due reports whether a flow's moment in each period has come since a visit.
func (v Visit) due(id topo.FlowID, now clock.Time, period time.Duration) bool {
	phase := time.Duration(uint32(id)*2654435761>>16) * (period >> 16)
	return time.Duration(now.Add(phase))%period < now.Sub(v.At)
}

// approach returns the flow's way to ttl from some hops back, if it is known there.
func (l *layout) approach(ttl, hops int) (approach, bool) {
	// Egresses part at the host, its gateway or the site's edge.
	const policyHops = 2
	a := approach{Anchor: uint32(l.addrs[ttl-hops]), Hops: uint8(hops)}
	if ttl-hops <= policyHops {
		a.Egress = l.egress
	}
	if hops == ttl {
		a.Anchor, a.Hops = uint32(l.Site), fromSite+a.Hops
	}
	return a, hops == ttl || l.addrs[ttl-hops] != 0
}

// Notes implements planner.Map. It also learns from the flows.
func (c *Chart) Notes(now clock.Time, hearing func(netip.Addr) planner.Hearing) []plan.Note {
	notes := c.notes[:0]
	c.hearing, c.questioned = hearing, c.questioned[:0]
	c.mark(now)
	var l layout
	if len(c.ids) > 0 {
		_, egress := evidence.SplitVantage(c.m.Agents[c.m.Flows[c.ids[0]].Agent].Name)
		l.egress = uint16(crc32.ChecksumIEEE([]byte(egress)))
	}
	links, last, lap := c.links, c.visit(now), c.lap()
	for _, id := range c.ids {
		f := &c.m.Flows[id]
		c.lay(&l, f, links[:f.Path.Len])
		links = links[f.Path.Len:]
		if notes = c.doubt(notes, &l, now); len(c.Tests.Open) > 0 {
			notes = c.identify(notes, &l)
		}
		changed := f.Edited >= last.Edits
		if changed || last.due(id, now, lap) {
			c.learn(&l)
		}
		if changed || last.due(id, now, lap/3) {
			notes = c.fillAll(notes, &l)
		}
	}
	c.warmth += c.Precedents.add(c.lessons)
	c.lessons, c.notes = c.lessons[:0], notes
	return append([]plan.Note(nil), notes...)
}

// doubt adds a note on each hop that other flows, or its own silence, put in doubt.
func (c *Chart) doubt(notes []plan.Note, l *layout, now clock.Time) []plan.Note {
	for ttl := 1; ttl < l.end; ttl++ {
		id := l.addrs[ttl]
		if id == 0 || !c.Traits[id].Upset && l.Path.Unheard>>(ttl-1)&1 == 0 {
			continue
		}
		u := &c.m.Addrs[id].Upset
		stirs := func(at clock.Time) bool { return now.Sub(at) < topo.StirLasts && !l.seenSince(ttl, at) }
		note := plan.Note{Flow: l.Ref, TTL: uint8(ttl), Kind: plan.Verify, Span: u.Span}
		switch {
		case now.Sub(u.Sprayed) < sprayLasts:
			note.Kind = plan.Sprayed
		case stirs(u.Stirred):
			note.Stamp = u.Stirred
		case stirs(u.Wake) && int(u.Behind) < ttl && l.addrs[ttl-int(u.Behind)] == 0:
			note.Stamp = u.Wake
		case l.Path.Unheard>>(ttl-1)&1 != 0 && c.mayBeSilent(l, ttl):
			note.Kind, note.Stamp, note.Span = plan.Unsure, l.Traced, 1
		default:
			continue
		}
		note.Addr = c.m.Addr(id)
		notes = append(notes, note)
	}
	return notes
}

// mayBeSilent reports whether a flow that has not been answered at ttl may have met another router.
func (c *Chart) mayBeSilent(l *layout, ttl int) bool {
	addr, next := l.addrs[ttl], l.addrs[ttl+1]
	if next == 0 || !c.wanted(addr) {
		return false
	}
	return c.crossings(addr, next) < linkWitnesses || !c.Traits[next].Interface && c.hearing(c.m.Addr(addr)).Poor()
}

// seenSince reports whether the path is newer than a time, or its hop has answered since.
func (l *layout) seenSince(ttl int, at clock.Time) bool {
	// A path that is newer than its last trace has only had hops withdrawn.
	return l.Since >= at && l.Since <= l.Traced || l.Traced >= at && l.Path.Fresh>>(ttl-1)&1 != 0
}
