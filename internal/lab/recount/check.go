package recount

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"time"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat/distuv"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

const (
	// lookBack is how old the evidence for a standing verdict may be.
	lookBack = time.Minute
	// leeway is the share of the claimed harm that the probes must show. The
	// rest allows for stale paths, and for a repair inside the window.
	leeway = 1.0 / 3
	// impossible is the chance below which a count contradicts a verdict.
	impossible = 1e-9
)

// count is one flow's probes across a link, and the addresses on its way.
type count struct {
	sent, bad float64
	hops      map[netip.Addr]bool
}

// CheckHistory returns a line for each claim that the evidence up to its watermark contradicts.
func (c *Checker) CheckHistory(history []verdict.Line) []string {
	found := slices.Clone(c.disproved)
	reported := map[string]bool{}
	for _, line := range history {
		for i := range line.Verdicts {
			v := &line.Verdicts[i]
			if v.State != verdict.Named || reported[v.ID+v.Claim()] {
				continue
			}
			if why := c.Check(v); len(why) > 0 {
				reported[v.ID+v.Claim()] = true
				found = append(found, fmt.Sprintf("%s at %.1f s: %s", v.ID, line.AtS, strings.Join(why, "; ")))
			}
		}
	}
	return found
}

// Check returns each way in which the evidence contradicts a named verdict.
func (c *Checker) Check(v *verdict.Verdict) []string {
	var found []string
	for _, addr := range v.Routers {
		if len(c.through[addr]) == 0 {
			found = append(found, fmt.Sprintf("no trace shows router %v", addr))
		}
	}
	rate := min(v.Loss*leeway, 1)
	if v.Symptom == verdict.Delay {
		rate = leeway
	}
	var onAnyAddress []string
	for _, link := range v.Links {
		back := func(far netip.Addr) bool {
			return c.traced(verdict.Link{Near: link.Far, Far: far, HiddenHops: link.HiddenHops}, v.Watermark)
		}
		if !c.traced(link, v.Watermark) && !slices.ContainsFunc(c.seenAs[c.alias(link.Near)], back) {
			found = append(found, fmt.Sprintf("no trace shows %v in either direction", link))
			continue
		}
		picked := func(addr netip.Addr) bool { return c.parallelAfter(v, link, addr) }
		fromRouter := c.crossing(v, link, func(near netip.Addr) bool { return c.alias(near) == c.alias(link.Near) })
		if why := contradict(fromRouter, rate, picked); why != "" {
			onAnyAddress = append(onAnyAddress, fmt.Sprintf("%v: %s", link, why))
		}
		counts := c.crossing(v, link, func(near netip.Addr) bool { return near == link.Near })
		if len(counts) == 0 && !slices.ContainsFunc(v.Links, func(before verdict.Link) bool { return before.Far == link.Near }) {
			counts = fromRouter
		}
		if why := contradict(counts, rate, picked); why != "" && !c.mayBeMixedUp(v, link, rate) {
			found = append(found, fmt.Sprintf("%v: %s", link, why))
		}
	}
	// The evidence does not say which addresses share a router, so a segment may
	// list a link that only the true aliases clear. They must not clear all of it.
	if len(found) == 0 && len(onAnyAddress) == len(v.Links) {
		return onAnyAddress
	}
	return found
}

// mayBeMixedUp reports whether a link's address may have other flows than the link has, because its router answers from the link out.
// Then a listed link beside it suffers, and a second one does too, or it spares some of its flows, or traces come to the address from several routers.
func (c *Checker) mayBeMixedUp(v *verdict.Verdict, link verdict.Link, rate float64) bool {
	fromRouter := func(near netip.Addr) bool { return c.alias(near) == c.alias(link.Near) }
	fromOthers := func(near netip.Addr) bool { return near.IsValid() && !fromRouter(near) }
	suffering, shared := 0, false
	for _, p := range v.Links {
		if !fromRouter(p.Near) || c.alias(p.Far) != c.alias(link.Far) {
			continue
		}
		if counts := c.crossing(v, p, fromRouter); len(counts) > 0 && contradict(counts, rate, func(netip.Addr) bool { return true }) == "" {
			suffering, shared = suffering+1, shared || p.Far != link.Far && uneven(counts)
		}
		shared = shared || len(c.crossing(v, verdict.Link{Far: p.Far}, fromOthers)) > 0
	}
	return suffering > 1 || suffering == 1 && shared
}

// parallelAfter reports whether the verdict lists one of several parallel links, the one to addr, right after a link.
// The hash that picks among those may also pick among hidden members of that link, so sharing addr is no coincidence.
func (c *Checker) parallelAfter(v *verdict.Verdict, link verdict.Link, addr netip.Addr) bool {
	twin := func(far netip.Addr) bool {
		return far != addr && c.traced(verdict.Link{Near: link.Far, Far: far}, v.Watermark)
	}
	return slices.Contains(v.Links, verdict.Link{Near: link.Far, Far: addr}) && slices.ContainsFunc(c.seenAs[c.alias(addr)], twin)
}

// traced reports whether some flow's traces, taken together, had shown a link
// by a time. A router that limits its replies is missing from many single traces.
func (c *Checker) traced(link verdict.Link, by clock.Time) bool {
	for _, f := range c.through[link.Far] {
		traces := f.traces[:f.tracesBy(by)]
		for _, t := range traces {
			near := slices.Index(t.hops, link.Far) - link.HiddenHops - 1
			if near >= 0 && slices.ContainsFunc(traces, func(t trace) bool { return near < len(t.hops) && c.alias(t.hops[near]) == c.alias(link.Near) }) {
				return true
			}
		}
	}
	return false
}

// crossing counts the recent probes of each flow that surely crossed a link, from an address that isNear.
func (c *Checker) crossing(v *verdict.Verdict, link verdict.Link, isNear func(netip.Addr) bool) []count {
	crosses := func(t trace) bool {
		near := slices.Index(t.hops, link.Far) - link.HiddenHops - 1
		return near >= 0 && isNear(t.hops[near])
	}
	from := max(v.Since, v.Watermark.Add(-lookBack))
	var counts []count
	for _, f := range c.through[link.Far] {
		if !v.Only.Has(&f.Flow) {
			continue
		}
		n, usual, noted := count{hops: map[netip.Addr]bool{}}, f.fastestBefore(v.Since), 0
		for _, p := range f.probes {
			if p.at < from || p.at > v.Watermark {
				continue
			}
			// The trace after the probes, if there is one yet, must agree with the one before.
			next := f.tracesBy(p.at)
			if next == 0 || !crosses(f.traces[next-1]) ||
				next < len(f.traces) && f.traces[next].at <= v.Watermark && !crosses(f.traces[next]) {
				continue
			}
			n.add(v, p, usual)
			if next != noted {
				noted = next
				for _, addr := range f.traces[next-1].hops {
					n.hops[addr] = true
				}
			}
		}
		if n.sent > 0 {
			counts = append(counts, n)
		}
	}
	return counts
}

func (n *count) add(v *verdict.Verdict, p probes, usual time.Duration) {
	switch {
	case v.Symptom == verdict.Loss:
		n.sent, n.bad = n.sent+float64(p.sent), n.bad+float64(p.sent-p.replies)
	case usual > 0 && p.replies > 0:
		n.sent++
		if (p.fastest-usual).Seconds()*1000 > v.AddedDelayMs/2 {
			n.bad++
		}
	}
}

// fastestBefore returns the least round trip well before a time, or 0 if there was none.
func (f *flow) fastestBefore(at clock.Time) time.Duration {
	var fastest time.Duration
	for _, p := range f.probes {
		if p.at < at.Add(-10*time.Second) && p.replies > 0 && (fastest == 0 || p.fastest < fastest) {
			fastest = p.fastest
		}
	}
	return fastest
}

// contradict says why a link cannot be harming its probes at the rate, or returns "".
func contradict(counts []count, rate float64, picked func(netip.Addr) bool) string {
	var all count
	byHop := map[netip.Addr][]count{}
	for _, n := range counts {
		all.sent, all.bad = all.sent+n.sent, all.bad+n.bad
		for addr := range n.hops {
			byHop[addr] = append(byHop[addr], n)
		}
	}
	if tooClean(all, rate) {
		return fmt.Sprintf("only %.0f of %.0f probes across it suffered", all.bad, all.sent)
	}
	maps.DeleteFunc(byHop, func(addr netip.Addr, _ []count) bool { return !addr.IsValid() || picked(addr) })
	for _, addr := range slices.SortedFunc(maps.Keys(byHop), netip.Addr.Compare) {
		rest, suffering := all, 0.0
		for _, n := range byHop[addr] {
			rest.sent, rest.bad = rest.sent-n.sent, rest.bad-n.bad
			if n.bad > rate*n.sent {
				suffering++
			}
		}
		// A link may hurt only some of its flows, but those would not all share another hop.
		coincidence := math.Pow(float64(len(byHop[addr]))/float64(len(counts)), suffering)
		if tooClean(rest, rate) && coincidence < impossible {
			return fmt.Sprintf("of the probes across it that avoid %v, only %.0f of %.0f suffered", addr, rest.bad, rest.sent)
		}
	}
	return ""
}

// uneven reports whether the counts are a hundred times likelier if half of the flows are spared than if all suffer alike.
func uneven(counts []count) bool {
	var all count
	for _, n := range counts {
		all.sent, all.bad = all.sent+n.sent, all.bad+n.bad
	}
	mean := all.bad / all.sent
	return mean > 0 && mean < 1 && slices.ContainsFunc([]float64{1.1, 1.4, 2, 4}, func(times float64) bool {
		odds, hurt := 0.0, min(0.999, times*mean)
		for _, n := range counts {
			at := func(rate float64) float64 { return distuv.Binomial{N: n.sent, P: rate}.LogProb(n.bad) }
			odds += floats.LogSumExp([]float64{at(hurt), at(mean / 10)}) - math.Ln2 - at(mean)
		}
		return odds > math.Log(100)
	})
}

func tooClean(n count, rate float64) bool {
	return n.sent > 0 && distuv.Binomial{N: n.sent, P: rate}.CDF(n.bad) < impossible
}
