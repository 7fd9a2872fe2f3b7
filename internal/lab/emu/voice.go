package emu

import (
	"cmp"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"hopscope/internal/lab/scenario"
)

// voice decides whether, when and from where a router answers.
type voice struct {
	addr                addrPair
	silent, shortQuotes bool
	silences            []span
	delays              []delayEvent
	quirks              quirks
	burst               float64
	// limited is set if the router ever has a bucket.
	limited bool
	askers  *askers

	mu sync.Mutex
	// limits starts with the router's own rate, which always holds.
	limits    []limit
	strangers []strangers
}

func newVoice(r *scenario.Router) *voice {
	return &voice{
		addr: pairOf(r.ReplyAddr, r.ReplyAddr6), silent: r.Silent, shortQuotes: r.ShortQuotes, quirks: quirksOf(r.Quirks), burst: r.ICMPBurst,
		limited: r.ICMPRate > 0 || r.AskerRate > 0,
		askers:  newAskers(r.AskerRate, r.AskerBurst),
		limits:  []limit{{span: span{math.MinInt64, math.MaxInt64}, bucket: newBucket(r.ICMPRate, r.ICMPBurst)}},
	}
}

func (v *voice) addEvent(e *scenario.Event, salt uint64) {
	during := spanOf(e)
	switch {
	case e.Kind == scenario.ICMPDelay:
		v.delays = append(v.delays, delayEvent{during, scenario.Millis(e.AddedMs)})
	case e.Kind == scenario.ICMPLimit && e.Silent:
		v.silences = append(v.silences, during)
	case e.Kind == scenario.ICMPLimit:
		v.limited = true
		v.limits = append(v.limits, limit{span: during, bucket: newBucket(e.ICMPRate, v.burst)})
	case e.Kind == scenario.ICMPLoad && e.Rate > 0:
		s := strangers{span: during, rate: e.Rate, dice: dice(salt), next: during.from}
		s.advance()
		v.strangers = append(v.strangers, s)
	}
}

func (v *voice) silentAt(t time.Duration) bool {
	return v.silent || slices.ContainsFunc(v.silences, func(s span) bool { return s.holds(t) })
}

// grants spends a token of the asker's own bucket, then one of the shared bucket.
func (v *voice) grants(t time.Duration, asker netip.Addr) bool {
	return !v.limited || v.askers.grants(t, asker) && v.grantsShared(t)
}

// shares reports whether the router ever has a bucket for all askers together.
func (v *voice) shares() bool { return v.limited && (len(v.limits) > 1 || v.limits[0].bucket != nil) }

func (v *voice) grantsShared(t time.Duration) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.playStrangers(t)
	l := v.limitAt(t)
	return l.bucket == nil || l.take(t)
}

func (v *voice) limitAt(t time.Duration) *limit {
	i := len(v.limits) - 1
	for !v.limits[i].holds(t) {
		i--
	}
	return &v.limits[i]
}

func (v *voice) playStrangers(t time.Duration) {
	for i := range v.strangers {
		s := &v.strangers[i]
		end := min(t, s.until)
		for s.skipTo(end); s.next < end; s.advance() {
			if l := v.limitAt(s.next); l.bucket != nil {
				l.takeForStranger(s.next)
			}
		}
	}
}

// host holds the details of a target that does more than answer.
type host struct {
	losses []lossEvent
	quirks quirks
	meter  *meter
	askers *askers
	listener
	// end is never written, so fetchEnds can read it without the lock.
	end uint64
}

// meter is a bucket that any goroutine may use. A nil one is no limit.
type meter struct {
	mu     sync.Mutex
	bucket *bucket
}

func newMeter(rate float64) *meter {
	if rate == 0 {
		return nil
	}
	return &meter{bucket: newBucket(rate, scenario.DefaultBurst)}
}

func (m *meter) grants(t time.Duration) bool {
	if m == nil {
		return true
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.bucket.take(t) != none
}

// askers is a bucket for each asking address. A nil one is no limit.
type askers struct {
	rate, burst float64
	mu          sync.Mutex
	buckets     map[uint64]*bucket
}

func newAskers(rate, burst float64) *askers {
	if rate == 0 {
		return nil
	}
	return &askers{rate: rate, burst: cmp.Or(burst, scenario.DefaultAskerBurst), buckets: map[uint64]*bucket{}}
}

func (a *askers) grants(t time.Duration, asker netip.Addr) bool {
	if a == nil {
		return true
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	b := a.buckets[foldAddr(asker)]
	if b == nil {
		b = newBucket(a.rate, a.burst)
		a.buckets[foldAddr(asker)] = b
	}
	return b.take(t) != none
}

type quirks struct {
	duplicate, late chance
	lateBy          time.Duration
}

func quirksOf(q scenario.Quirks) quirks {
	return quirks{chanceOf(q.DuplicateReplies), chanceOf(q.LateReplies), scenario.Millis(q.LateMs)}
}
