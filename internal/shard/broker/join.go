package broker

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

const (
	// A reply may come margin sooner than the quickest so far, or later than the slowest.
	margin = 100 * time.Millisecond
	// By the cluster's estimate of the two clocks, a reply comes within plausible of its probe.
	plausible = 3 * time.Second
	// resentAfter is a little less than the second that a TCP listener waits before it repeats a lost reply.
	resentAfter = 900 * time.Millisecond
	// maxPending bounds each list of packets. Ids take far longer to repeat.
	maxPending = 2048
	maxSpans   = 64
)

// Join matches a loan's probes with its replies. It keeps each agent's times on that agent's clock.
type Join struct {
	// Probes are yet to be judged, oldest first. Those sent up to Judged are done with.
	Probes []Probe
	Judged clock.Time
	// Replies have no probe yet.
	Replies []evidence.LoanPacket
	// Listened holds the times that the listener's records cover, joined and sorted. Voids are taken out of them.
	Listened, Voids []Span
	// Until is how far the listener has reported.
	Until clock.Time
	// These are the times from a probe to its reply, across the two clocks. They hold once Timed. Slowest fades.
	First, Quickest, Slowest time.Duration
	Timed                    bool
	// Proven is set once an answered probe has been counted.
	Proven bool
	// Held is as in seam.Borrowed.
	Held uint32
}

// Probe is one that the sender has reported. Its Reply has no time until it is answered.
type Probe struct {
	Sent  clock.Time
	ID    uint16
	TTL   uint8
	Reply evidence.LoanPacket
}

func (p *Probe) answered() bool { return p.Reply.At != 0 }

// Span is a time on the listener's clock.
type Span struct{ From, Until clock.Time }

func (j *Join) clone() Join {
	c := *j
	c.Probes, c.Replies, c.Listened, c.Voids = slices.Clone(j.Probes), slices.Clone(j.Replies), slices.Clone(j.Listened), slices.Clone(j.Voids)
	return c
}

func newest[T any](list []T, n int) []T { return slices.Delete(list, 0, max(len(list)-n, 0)) }

func (j *Join) addSent(r *evidence.LoanRecord) {
	if r.Void != 0 {
		j.Probes = slices.DeleteFunc(j.Probes, func(p Probe) bool { return r.Void <= p.Sent && p.Sent < r.From })
	}
	for _, p := range r.Packets {
		if p.At >= r.From && p.At > j.Judged {
			j.Probes = append(j.Probes, Probe{Sent: p.At, ID: p.ID, TTL: p.TTL})
		}
	}
	slices.SortStableFunc(j.Probes, func(a, b Probe) int { return cmp.Compare(a.Sent, b.Sent) })
	j.Probes = newest(j.Probes, maxPending)
}

func (j *Join) addHeard(r *evidence.LoanRecord) {
	if j.Until = max(j.Until, r.Until); r.Void != 0 {
		j.void(Span{r.Void, r.From})
	}
	j.Replies = append(j.Replies, r.Packets...)
	if over := len(j.Replies) - maxPending; over > 0 {
		// A reply that is given up must not pass for a loss.
		slices.SortStableFunc(j.Replies, func(a, b evidence.LoanPacket) int { return cmp.Compare(a.At, b.At) })
		j.void(Span{0, j.Replies[over-1].At})
		j.Replies = newest(j.Replies, maxPending)
	}
	if r.From >= r.Until {
		return
	}
	spans := slices.Concat(j.Listened, []Span{{r.From, r.Until}})
	slices.SortStableFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	j.Listened = spans[:1]
	for _, s := range spans[1:] {
		if last := &j.Listened[len(j.Listened)-1]; s.From <= last.Until {
			last.Until = max(last.Until, s.Until)
		} else {
			j.Listened = append(j.Listened, s)
		}
	}
	j.Listened = newest(j.Listened, maxSpans)
}

// void never forgets a span: the oldest two become one.
func (j *Join) void(s Span) {
	if j.Voids = append(j.Voids, s); len(j.Voids) > maxSpans {
		a, b := j.Voids[0], &j.Voids[1]
		*b = Span{min(a.From, b.From), max(a.Until, b.Until)}
		j.Voids = newest(j.Voids, maxSpans)
	}
}

// match gives replies to their probes, and reports whether the destination sent any of them.
// ahead is about how far the listener's clock is ahead of the sender's.
func (j *Join) match(ahead time.Duration, resends bool) (arrived bool) {
	if len(j.Replies) == 0 {
		return false
	}
	byID := make(map[uint16]*Probe, len(j.Probes))
	for i := range j.Probes {
		byID[j.Probes[i].ID] = &j.Probes[i]
	}
	j.Replies = slices.DeleteFunc(j.Replies, func(r evidence.LoanPacket) bool {
		p := byID[r.ID]
		if p == nil || (r.At.Sub(p.Sent)-ahead).Abs() > plausible {
			return false
		}
		took := r.At.Sub(p.Sent)
		if p.answered() || resends && j.Timed && took >= j.Quickest+resentAfter {
			return true
		}
		if p.Reply = r; r.Router.IsValid() {
			return true
		}
		if !j.Timed {
			j.First, j.Quickest, j.Slowest, j.Timed = took, took, took, true
		}
		j.Quickest, j.Slowest, arrived = min(j.Quickest, took), max(took, j.Slowest-(j.Slowest-took)/16), true
		return true
	})
	return arrived
}

// due is when the reply to a probe should come, on the listener's clock.
func (j *Join) due(p *Probe) Span {
	return Span{p.Sent.Add(j.Quickest - margin), p.Sent.Add(j.Slowest + margin)}
}

func (j *Join) listened(s Span) bool {
	return slices.ContainsFunc(j.Listened, func(l Span) bool { return l.From <= s.From && s.Until <= l.Until }) &&
		!slices.ContainsFunc(j.Voids, func(v Span) bool { return v.From <= s.Until && s.From <= v.Until })
}

// count judges the end-to-end probes whose time is up, as far as the last that was answered. Which probes
// it leaves out depends on when they were sent, and not on their fates. offset gives the sender's times as the cluster's.
func (j *Join) count(offset time.Duration) (counts []seam.Count) {
	ripe, last := 0, -1
	for ; j.Timed && ripe < len(j.Probes) && j.due(&j.Probes[ripe]).Until <= j.Until; ripe++ {
		if p := &j.Probes[ripe]; p.TTL == 0 && p.answered() {
			last = ripe
		}
	}
	j.Held = 0
	kept := j.Probes[:0]
	for i, p := range j.Probes {
		measured := p.TTL == 0 && i < ripe && j.listened(j.due(&p))
		if p.TTL != 0 || i > last {
			if kept = append(kept, p); measured {
				j.Held++
			}
			continue
		}
		if j.Judged, j.Proven = p.Sent, j.Proven || p.answered(); measured && j.Proven {
			counts = j.add(counts, &p, p.Sent.Add(offset))
		}
	}
	j.Probes = kept
	return counts
}

// add sums probes by quarter seconds, which is as finely as agents report their own.
func (j *Join) add(counts []seam.Count, p *Probe, at clock.Time) []seam.Count {
	const slice = clock.Time(time.Second / 4)
	if n := len(counts); n == 0 || counts[n-1].At/slice != at/slice {
		counts = append(counts, seam.Count{})
	}
	c := &counts[len(counts)-1]
	if c.At, c.Sent = at, c.Sent+1; !p.answered() {
		c.Lost++
	} else if rtt := p.Reply.At.Sub(p.Sent) - j.First + seam.FirstRTT; c.RTT == 0 || rtt < c.RTT {
		c.RTT = rtt
	}
	return counts
}
