package planner

import (
	"math"
	"time"
)

// A limiter learns how many replies a second an address will give. Missing
// replies only raise the question. It is settled by asking less: a limit then
// answers everything, while loss takes the same fraction as before. An outage
// that ends meanwhile looks the same, so the address is then asked freely again,
// and has a limit only if the loss comes back and is cured a second time.
// One test does for a router that was never calm, since a whole fleet may be flooding it.
type limiter struct {
	Phase phase
	// Limit is the learnt rate, or 0. Trial takes its place during a test.
	Limit, Trial float32
	// Loss is the fraction of replies that go missing at any rate.
	Loss float32
	// Recent is the rate of replies in the last few seconds.
	Recent float32
	// Proven is a rate that a router has kept up, beyond its burst, and Last that of the last second.
	Proven, Last float32
	// Strained is the rate asked, and Lost the fraction missing give or take Margin, before the test.
	Strained, Lost, Margin float32
	// Odds is the log-likelihood of a limit against loss, during the test.
	Odds float32
	// Asked and Answered have been counted over Seconds, and not yet judged.
	Asked, Answered, Seconds float32
	Confirmed                uint8
	// Since is when the phase began, and Learnt when Limit was last confirmed.
	Swept, Since, Learnt time.Duration
	// Until Growing, a limit rises with the replies, because addresses have joined.
	Growing time.Duration
	// Calm is what was answered before the loss, and Clean what it has answered since the last was missed.
	Calm  Calm
	Clean float32
	// Doubted is set if a router's loss began after a calm, or at a load that it used to answer. It then needs two tests, as a target does.
	Doubted bool
	// Suspect is set while an address that has passed one test awaits the second.
	Suspect bool
	// Outlasted is set if the loss went on at the lower rate. Its end is then no cure.
	Outlasted bool
}

// Calm counts the replies of an address's last minutes without loss or a limit.
type Calm struct{ Replies, Seconds float32 }

func (c *Calm) add(replies, seconds float32) {
	const remembered = 300
	keep := max(1-seconds/remembered, 0)
	c.Replies, c.Seconds = keep*c.Replies+replies, keep*c.Seconds+seconds
}

// usual reports whether a rate is not much above the calm's.
func (c Calm) usual(rate float32) bool { return rate*c.Seconds < 1.3*c.Replies }

// belies reports whether a limit that loses so much of such a rate would have shown before.
// A rate that has doubled brings traces too, which take replies and are not counted.
func (c Calm) belies(rate, lost float32) bool {
	passed := rate * (1 - lost) * c.Seconds
	if c.usual(rate) {
		passed = c.Replies * (1 - lost) // It is the same load, which the calm has measured better.
	}
	return rate*c.Seconds < 2*c.Replies && c.Replies-passed > 1.5*usualBurst
}

type phase uint8

const (
	watching phase = iota
	// measuring finds the reply rate, now that any burst allowance is spent.
	measuring
	trying
)

const (
	// Less extra loss than this is not looked into.
	leastExcess = 0.02
	// leastMissing replies are needed to say what fraction goes missing.
	leastMissing = 12
	// settling is how long a lower rate takes to show in the results.
	settling = 3 * time.Second
	// The second test measures so much longer than the first that outages of one length cannot end in step with both.
	// Loss at a rate that used to be answered is far likelier a fault than a new limit, and must first last for lasting.
	firstMeasure, secondMeasure, lasting = 2, 6, 60
	// settledAfter so many calm seconds, a router is past the fleet's start.
	settledAfter = 20
	// usualBurst is how many replies a limit gives at once.
	usualBurst = 50
	growing    = 5 * time.Second
	// decisive is the Odds that end a test.
	decisive    = 7
	testTimeout = 90 * time.Second
	slowTest    = 15 * time.Second
	// Loss that was found not to be a limit is tested again after this long.
	retestLoss = 5 * time.Minute
	// A limit is trusted for firstTrust, and four times longer each time it is
	// found again. Then it is eased, in case it was wrong or has gone.
	firstTrust   = 5 * time.Minute
	maxConfirmed = 4
	easing       = 0.02
	forgetAfter  = 3 * time.Minute
)

// allowed is the rate that leases must respect, or 0 for any.
func (l *limiter) allowed() float32 {
	if l.Phase == trying {
		return l.Trial
	}
	if l.Suspect {
		return 0
	}
	return l.Limit
}

// obeyed reports whether the fleet has had time to get within a limit or a trial.
func (l *limiter) obeyed(now time.Duration) bool {
	return l.Phase == watching && l.Limit > 0 || l.Phase == trying && now-l.Since > settling
}

// absorb notes that an address has come over from another limiter. It is one
// router, so a limit on either holds for both, and past tests saw only a part.
func (l *limiter) absorb(now time.Duration, other *limiter) {
	if l.allowed() == 0 && other.Phase == trying {
		// A router may come to go by another of its addresses, which must not end its test.
		swept := l.Swept
		*l = *other
		l.Swept = swept
	}
	if other.Limit > l.Limit {
		l.Limit, l.Learnt, l.Confirmed = other.Limit, other.Learnt, other.Confirmed
	}
	l.Loss, l.Odds, l.Growing = 0, max(l.Odds, 0), now+growing
}

// observe takes the counts of a target or a router since the last call.
func (l *limiter) observe(now time.Duration, c counts, target bool) {
	seconds := float32((now - l.Swept).Seconds())
	l.Swept = now
	l.Asked += float32(c.Asked)
	l.Answered += float32(min(c.Answered, c.Asked))
	l.Seconds += seconds
	l.Recent += (float32(c.Answered)/seconds - l.Recent) * min(seconds/3, 1)
	if now < l.Growing {
		l.Trial, l.Strained = max(l.Trial, l.Recent), max(l.Strained, l.Recent/(1-l.Lost))
		if l.Limit > 0 {
			l.Limit = max(l.Limit, l.Recent)
		}
	}
	twice := target || l.Doubted
	if twice {
		l.notePause(now, c, seconds)
	}
	switch l.Phase {
	case watching:
		l.ease(now, seconds)
		if !target {
			l.noteCalm(c, seconds)
		}
		l.watch(now)
	case measuring:
		l.measure(now, float32(c.Answered)/seconds, twice)
	case trying:
		l.test(now, twice)
	}
}

// noteCalm keeps a router's calm, and holds new loss against it. A target's is kept by the shards.
func (l *limiter) noteCalm(c counts, seconds float32) {
	switch {
	case l.Suspect:
	case l.Limit > 0:
		l.Calm, l.Doubted = Calm{}, false
	case l.strained(2):
		rate := l.Asked / l.Seconds
		l.Doubted = l.Calm.Seconds > settledAfter || l.Calm.usual(rate) && l.Calm.belies(rate, 1-l.Answered/l.Asked)
	default:
		l.Calm.add(float32(c.Answered), seconds)
	}
}

// notePause ends the tests once the loss has stopped under the load that had it. A limit's does not.
func (l *limiter) notePause(now time.Duration, c counts, seconds float32) {
	asked, missed := float32(c.Asked), float32(c.Asked-min(c.Answered, c.Asked))
	lost, needed := l.Lost, float32(leastMissing)
	switch {
	case l.Phase == measuring:
		lost = (l.Asked - l.Answered) / max(l.Asked-l.Clean, 1)
	case l.Phase == trying && asked < 0.9*l.Strained*seconds, l.Phase == watching && !l.Suspect:
		l.Clean = 0
		return
	case l.Phase == watching:
		if l.Recent < 0.7*l.Strained {
			asked = 0 // That load has not come back.
		}
		needed += 1.5*usualBurst + l.Trial // The test has let it save up.
	}
	if l.Clean += asked; missed > asked*lost/8 {
		l.Clean = 0
	}
	switch {
	case l.Clean*lost > needed:
		if l.Suspect {
			l.Limit, l.Confirmed, l.Suspect = 0, 0, false
		}
		l.enter(watching, now)
	case l.Phase == watching && now-l.Since > firstTrust:
		l.Suspect = false
	}
}

// climb raises a router's limit to what it was seen to answer. Agents back off
// when replies go missing, so the rate that is measured next is often far too low.
func (l *limiter) climb(now time.Duration, c counts) {
	const rise = 1.25
	rate := float32(c.Answered) / max(float32((now-l.Swept).Seconds()), 1)
	if l.Limit == 0 {
		l.Proven = max(l.Proven, (rate+l.Last-usualBurst)/2)
	} else if l.Phase == watching && l.Limit < l.Proven && !l.strained(2) {
		l.Limit = min(l.Limit*rise, l.Proven)
	}
	l.Last = rate
}

func (l *limiter) enter(p phase, now time.Duration) {
	l.Phase, l.Since, l.Clean, l.Outlasted = p, now, 0, false
	l.discard()
}

func (l *limiter) discard() { l.Asked, l.Answered, l.Seconds = 0, 0, 0 }

// excess is the number of missing replies that the known loss does not explain.
func (l *limiter) excess() float32 { return l.Asked*(1-l.Loss) - l.Answered }

// strained reports an excess of the given number of standard deviations.
func (l *limiter) strained(sigmas float32) bool {
	variance := l.Asked * max(l.Loss, leastExcess/2) * (1 - l.Loss)
	return l.excess() > sigmas*sqrt(variance)+2
}

func sqrt(x float32) float32 { return float32(math.Sqrt(float64(x))) }

func (l *limiter) watch(now time.Duration) {
	if l.Loss > 0 && now-l.Since > retestLoss {
		l.Loss = 0
	}
	switch {
	case l.excess() <= leastExcess*l.Asked*(1-l.Loss):
		if l.Loss > 0 && l.Asked > 0 && l.Answered == l.Asked {
			l.Loss /= 1 + l.Asked*l.Loss/8 // The loss seems to have ended.
		}
		l.discard()
	case l.strained(4):
		if l.Limit > 0 {
			l.Proven = 0 // It has misled.
		}
		l.enter(measuring, now)
	}
}

func (l *limiter) measure(now time.Duration, latest float32, twice bool) {
	switch {
	case latest > 2*l.Answered/l.Seconds+4:
		l.discard() // The mean would put the limit too low.
	case l.Seconds < firstMeasure:
	case l.Answered == 0 || l.excess() <= leastExcess*l.Asked*(1-l.Loss) || now-l.Since > testTimeout:
		// No reply at all is silence or an outage, and asking less would only hide it.
		l.enter(watching, now)
	case l.Suspect && l.Seconds < secondMeasure:
	case twice && !l.Suspect && l.Seconds < lasting && l.Calm.belies(l.Asked/l.Seconds, 1-l.Answered/l.Asked):
	case l.strained(3) && l.excess() >= leastMissing && l.Answered >= 4:
		l.Trial, l.Strained = l.Answered/l.Seconds, l.Asked/l.Seconds
		l.Lost, l.Odds = min(1-l.Answered/l.Asked, 0.9999), 0
		l.Margin = 2 * sqrt(l.Lost*(1-l.Lost)/l.Asked)
		l.enter(trying, now)
	}
}

func (l *limiter) test(now time.Duration, twice bool) {
	if now-l.Since > settling && l.Asked > 0 && l.Asked < 0.9*l.Strained*l.Seconds {
		l.Odds += l.evidence()
		l.Outlasted = l.Outlasted || twice && l.Odds <= -decisive/2.0
	}
	l.discard()
	cured := l.Odds > 0 && !l.Outlasted
	again := l.Suspect || l.Limit > 0 && l.overdue(now) > 0
	switch {
	case l.Odds <= -decisive:
		l.Loss, l.Suspect = l.Lost, false
	case l.Odds < decisive && now-l.Since <= testTimeout:
		return
	case l.Odds < decisive || !cured:
		// It had too few probes to show a cure, but may lean to one.
		l.Suspect = twice && cured
	case !twice, again:
		l.learn(now)
	case l.Limit == 0 && now-l.Since > slowTest:
		// To ask so slow a target freely would lose nearly all. Its second test comes as the limit is eased, which is soon.
		l.Limit, l.Learnt, l.Confirmed = l.Trial, now, 0
	default:
		l.Suspect = true
	}
	l.enter(watching, now)
}

// learn takes the rate that was tried for the limit. Only one that is found again when it is due gains trust.
func (l *limiter) learn(now time.Duration) {
	if l.Limit == 0 || l.overdue(now) <= 0 {
		l.Confirmed = 0
	}
	l.Limit, l.Learnt, l.Confirmed, l.Suspect = l.Trial, now, min(l.Confirmed+1, maxConfirmed), false
}

func (l *limiter) overdue(now time.Duration) time.Duration {
	return now - l.Learnt - firstTrust/4<<(2*l.Confirmed)
}

// evidence weighs one second of a test. No single second can decide it.
func (l *limiter) evidence() float32 {
	// The address was picked out for losing much, so take the low end of what it may lose.
	ifLoss := float64(l.Lost - l.Margin)
	// A limit leaves some of the loss: the paths' own, and chance bursts.
	ifLimit := max(ifLoss/4, 1-float64(l.Trial*l.Seconds/l.Asked))
	if ifLimit >= ifLoss {
		return 0
	}
	odds := float64(l.Asked-l.Answered)*math.Log(ifLimit/ifLoss) + float64(l.Answered)*math.Log((1-ifLimit)/(1-ifLoss))
	return float32(min(max(odds, -decisive/2.0), decisive/2.0))
}

func (l *limiter) ease(now time.Duration, seconds float32) {
	if l.Limit == 0 {
		return
	}
	switch overdue := l.overdue(now); {
	case overdue > forgetAfter:
		l.Limit, l.Confirmed = 0, 0
	case overdue > 0:
		l.Limit *= 1 + easing*seconds
	}
}
