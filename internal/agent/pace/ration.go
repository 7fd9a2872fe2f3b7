package pace

import (
	"cmp"
	"time"

	"hopscope/internal/model/clock"
)

// Linux by default sends each asker one ICMP error a second, after a burst of six.
const (
	linuxInterval = time.Second
	burst         = 6
)

const (
	// A limit is kept to for leastFirm, and twice as long each time that it is met again. Between
	// those spells it is tested, since other askers or a lossy path may only have looked like it.
	leastFirm, mostFirm = 15 * time.Second, 4 * time.Minute
	// A test asks this many times more than the limit.
	tests = 4
	// Misses further apart than spellLasts are not weighed together.
	spellLasts = 20 * time.Second
)

// Ration is what one address gives this one asker. It is presumed to owe what Linux gives by default,
// until it has given more. Silence beyond what it owes says nothing of the path.
type Ration struct {
	own  bucket
	pool *pool
	// errors is kept only for a host that has answered with errors.
	errors *ledger
	// common is nil unless the asker has other ways out.
	common *commonBucket
}

// commonBucket has the questions and answers of all an asker's ways out, which a host may or may not tell apart.
// So it only ever lowers what is owed. Each way learns from its own answers that a host gives more.
type commonBucket struct{ asked, given clock.Time }

// Share has two rations for one host come out of one bucket.
func (r *Ration) Share(other *Ration) {
	b := other.strictest()
	other.common = cmp.Or(r.common, other.common, &commonBucket{b.asked, b.given})
	r.common = other.common
}

// wait is the bucket's, or the common one's if that is longer.
func (r *Ration) wait(now clock.Time, reserve int) time.Duration {
	b := r.strictest()
	if r.common == nil || b.interval() == 0 {
		return b.wait(now, reserve)
	}
	return max(b.wait(now, reserve), r.common.spentFor(now)-time.Duration(burst-2-reserve)*b.interval())
}

func (c *commonBucket) spentFor(now clock.Time) time.Duration { return max(c.asked, c.given).Sub(now) }

// pool is shared by the addresses that may be one router's.
type pool struct {
	bucket
	// into is the pool that has taken its place.
	into *pool
}

// bucket models a token bucket that is kept for one asker.
type bucket struct {
	// It is full again at asked, going by the questions that it may have answered, and at given, going by those that it did.
	asked, given clock.Time
	// feared is given for a bucket that fills a little more slowly. It catches up with one that was
	// drained before it was watched, as through another address.
	feared clock.Time
	// generous says that it has answered more than Linux would.
	generous bool
	trouble  *trouble
}

// trouble is kept only for the few addresses that have left questions unanswered.
type trouble struct {
	// interval is the learnt time between answers, or 0.
	interval time.Duration
	// exact says that the interval has lost its margin since the limit was last met.
	exact bool
	// The limit was last met at met, and is kept to for firm.
	met   clock.Time
	firm  time.Duration
	tests Allowance
	// A spell begins with a miss, and lasts while misses are common.
	since           clock.Time
	answers, misses int
}

// Join has two addresses share one limit, until they are seen to answer more than one router would.
func (r *Ration) Join(now clock.Time, other *Ration) {
	if r.own.generous || other.own.generous {
		return
	}
	kept, joining := r.pooled(), other.pooled()
	if kept != joining {
		kept.given = max(kept.given, now).Add(max(0, joining.given.Sub(now)))
		kept.feared = min(max(kept.feared, now).Add(max(0, joining.feared.Sub(now))), now.Add(burst*linuxInterval))
		kept.trouble, joining.into = cmp.Or(kept.trouble, joining.trouble), kept
		kept.checkOverflow(now)
	}
}

// pooled returns r's pool, which it starts if need be.
func (r *Ration) pooled() *pool {
	if r.pool == nil {
		r.pool = &pool{bucket: r.own}
		r.own.trouble = nil
	}
	for r.pool.into != nil {
		r.pool = r.pool.into
	}
	return r.pool
}

// Shares reports whether two addresses have been found to run out of answers together.
func (r *Ration) Shares(other *Ration) bool {
	b := r.strictest()
	return b == other.strictest() && b.trouble != nil && b.trouble.firm != 0
}

// strictest is the pool, for as long as that may be one router.
func (r *Ration) strictest() *bucket {
	if r.pool != nil && r.pooled().interval() != 0 {
		return &r.pool.bucket
	}
	return &r.own
}

// Limit returns the time between questions that must be kept to now, or 0.
func (r *Ration) Limit(now clock.Time) time.Duration {
	if b := r.strictest(); b.isFirm(now) {
		return b.interval()
	}
	return 0
}

// Interval returns the time between the answers that are owed, or 0 if all are.
func (r *Ration) Interval() time.Duration { return r.strictest().interval() }

// Wait returns how long it is until a question is within a limit that has been met, or its test, with so many answers left for others.
func (r *Ration) Wait(now clock.Time, reserve int) time.Duration {
	switch b := r.strictest(); {
	case b.trouble == nil || b.trouble.firm == 0:
		return 0
	case b.isFirm(now):
		return r.wait(now, reserve)
	default:
		return min(r.wait(now, reserve), b.trouble.tests.Wait(now, b.interval()/tests, b.interval()))
	}
}

// Ask records a question, and reports whether it is owed an answer.
func (r *Ration) Ask(now clock.Time) (owed bool) {
	b := r.strictest()
	if owed = b.interval() == 0 || r.wait(now, 0) == 0; owed {
		b.asked = max(b.asked, b.given, now).Add(b.interval())
		if c := r.common; c != nil {
			c.asked = max(c.asked, c.given, now).Add(b.interval())
		}
	} else if b.trouble != nil {
		b.trouble.tests.Charge(now, b.interval()/tests)
	}
	return owed
}

// Answered records the answer to a question that was sent at the given time.
func (r *Ration) Answered(sent clock.Time) {
	if c := r.common; c != nil && r.Interval() != 0 {
		c.given = min(max(c.given, sent).Add(r.Interval()), sent.Add(burst*r.Interval()))
	}
	r.own.answered(sent)
	if r.pool != nil {
		r.pooled().answered(sent)
	}
}

// Refused is Answered for a host's own error, where a miss would pass for loss on the whole path.
func (r *Ration) Refused(sent clock.Time) {
	if r.errors == nil {
		r.errors = &ledger{}
	}
	r.errors.answered(sent)
	r.Answered(sent)
}

// Excuse records a miss at a host, and reports whether a limit that is looser than Linux's default explains it.
// A run of such misses sets that limit, since loss cannot be seen while the host is asked for more.
func (r *Ration) Excuse(now, sent clock.Time) bool {
	l, b := r.errors, r.strictest()
	if l == nil || !r.own.generous || !l.missed(sent) {
		return false
	}
	if l.run >= byChance && !b.isFirm(now) {
		b.keepTo(now, l.most*9/8)
	}
	return true
}

func (b *bucket) answered(sent clock.Time) {
	if b.interval() != 0 {
		b.given = max(b.given, sent).Add(b.interval())
		b.feared = min(max(b.feared, sent).Add(b.interval()*4/3), sent.Add(burst*b.interval()))
		b.checkOverflow(sent)
	}
}

// Drained reports whether the answers given so far explain a miss at the given time.
func (r *Ration) Drained(sent clock.Time) bool {
	b := r.strictest()
	return b.drained(sent) || r.common != nil && b.interval() != 0 && r.common.given.Sub(sent) > (burst-2)*b.interval()
}

// Weigh takes the outcomes of questions, in about the order sent. A limit shows as a spell of misses
// that ends when the address is asked less. Loss goes on at any rate, and so undoes what it seemed to teach.
func (r *Ration) Weigh(now, sent clock.Time, answered bool) {
	b := r.strictest()
	if b.trouble == nil && !answered {
		b.trouble = &trouble{}
	}
	t := b.trouble
	if t == nil || sent < t.met {
		return
	}
	if t.misses*5 <= t.answers || sent.Sub(t.since) > spellLasts {
		t.since, t.answers, t.misses = sent, 0, 0
	}
	if answered {
		t.answers++
		return
	}
	t.misses++
	switch span := sent.Sub(t.since); {
	case b.isFirm(now):
		if t.misses >= 6 {
			*t = trouble{met: now}
		}
	case t.misses >= 3 && r.Drained(sent):
		*t = trouble{interval: t.interval, met: now, firm: b.nextFirm()}
		b.asked = now.Add((burst - 1) * b.interval())
	case t.misses >= 8 && t.answers >= 4 && span >= time.Second:
		b.keepTo(now, span*9/8/time.Duration(t.answers))
	}
}

// keepTo sets a limit that has just been met.
func (b *bucket) keepTo(now clock.Time, interval time.Duration) {
	b.trouble = &trouble{interval: min(interval, 2*linuxInterval), met: now, firm: b.nextFirm()}
	b.asked, b.given = now.Add(burst*b.interval()), now
}

func (b *bucket) nextFirm() time.Duration {
	if b.trouble == nil {
		return leastFirm
	}
	return min(max(2*b.trouble.firm, leastFirm), mostFirm)
}

// interval is the time between the answers that are owed, or 0 if all are.
func (b *bucket) interval() time.Duration {
	switch {
	case b.trouble != nil && b.trouble.interval != 0:
		return b.trouble.interval
	case b.generous:
		return 0
	}
	return linuxInterval
}

func (b *bucket) isFirm(now clock.Time) bool {
	return b.trouble != nil && b.trouble.firm != 0 && now.Sub(b.trouble.met) < b.trouble.firm
}

// wait leaves one answer of the burst unused, since questions do not arrive as evenly as they leave.
func (b *bucket) wait(now clock.Time, reserve int) time.Duration {
	return max(0, max(b.asked, b.given).Sub(now)-time.Duration(burst-2-reserve)*b.interval())
}

func (b *bucket) drained(at clock.Time) bool {
	return b.interval() != 0 && b.feared.Sub(at) > (burst-2)*b.interval()
}

// checkOverflow drops a limit that the answers have passed. One that was learnt has a margin,
// which is given up first: to learn it again would cost many misses.
func (b *bucket) checkOverflow(at clock.Time) {
	switch t := b.trouble; {
	case b.given.Sub(at) <= (burst+1)*b.interval():
	case t != nil && t.interval != 0 && !t.exact:
		t.interval, t.exact = t.interval*8/9, true
		b.given = at.Add(burst * t.interval)
	default:
		*b = bucket{generous: b.generous || b.interval() <= linuxInterval}
	}
}
