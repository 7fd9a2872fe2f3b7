package steer

import (
	"math"
	"time"

	"hopscope/internal/model/api"
)

// plain is the log-likelihood ratio at which two rates of loss differ. Chance gives it about once in 2,000 looks.
const plain = 6

// sure is for what is looked for every second at every prefix, and is better missed than imagined.
const sure = 12

// count is some probes, and how many of them were lost.
type count struct{ sent, lost float64 }

func (c count) plus(o count) count  { return count{c.sent + o.sent, c.lost + o.lost} }
func (c count) minus(o count) count { return count{c.sent - o.sent, c.lost - o.lost} }

// answered allows for the fractions that scaled counts have.
func (c count) answered() bool { return c.sent-c.lost > 0.5 }

// rate is 0 if nothing was sent.
func (c count) rate() float64 {
	if c.sent <= 0 {
		return 0
	}
	return min(max(c.lost/c.sent, 0), 1)
}

// surprise is the log-likelihood ratio of the count's own rate to another.
func (c count) surprise(rate float64) float64 {
	term := func(seen, expected float64) float64 {
		if seen <= 0 || expected <= 0 {
			return 0
		}
		return seen * math.Log(seen/expected)
	}
	return term(c.lost, rate*c.sent) + term(c.sent-c.lost, (1-rate)*c.sent)
}

// above is the log-likelihood ratio by which c loses more than o, or 0.
func (c count) above(o count) float64 {
	if o.sent <= 0 || c.rate() <= o.rate() {
		return 0
	}
	both := c.plus(o).rate()
	return c.surprise(both) + o.surprise(both)
}

// below is the log-likelihood ratio by which c loses less than a rate, or 0.
func (c count) below(rate float64) float64 {
	rate = min(rate, deadLoss) // One answer would be endless proof against a rate of 1.
	if c.rate() >= rate {
		return 0
	}
	return c.surprise(rate)
}

func (c count) plainlyAbove(o count) bool { return c.above(o) >= plain }

// history has a count for each window, newest first.
type history [api.Windows]count

func historyOf(w api.Way) (h history) {
	for i := range h {
		h[i] = count{float64(w.Sent[i]), float64(w.Lost[i])}
	}
	return h
}

func (h history) plus(o history) history {
	for i := range h {
		h[i] = h[i].plus(o[i])
	}
	return h
}

func (h history) minus(o history) history {
	for i := range h {
		h[i] = h[i].minus(o[i])
	}
	return h
}

// recent covers the last 8 s, and whole the last 30 s.
func (h history) recent() count { return h[0].plus(h[1]) }
func (h history) whole() count  { return h.recent().plus(h[2]) }

// last is the newest window's part for so long a time. Those of successive readings count each probe once.
func (h history) last(d time.Duration) count {
	part := min(1, d.Seconds()/float64(api.WindowEnds[0]))
	return count{part * h[0].sent, part * h[0].lost}
}

// since empties the windows that reach further back than so long a time.
func (h history) since(d time.Duration) history {
	for i, end := range api.WindowEnds {
		if time.Duration(end)*time.Second > d {
			h[i] = count{}
		}
	}
	return h
}

// current goes back only as far as the loss has not plainly changed, so that it follows a fault or a repair at once.
func (h history) current() count {
	c := h[0]
	for _, earlier := range h[1:] {
		if c.plainlyAbove(earlier) || earlier.plainlyAbove(c) {
			break
		}
		c = c.plus(earlier)
	}
	return c
}

// atWorst is for a way that traffic may be sent to. A lucky few seconds, or a calm before a new fault, must not speak for it.
func (h history) atWorst() float64 { return max(h.current().rate(), h.whole().rate()) }

func (h history) surelyAbove(o history) bool {
	return max(h.recent().above(o.recent()), h.whole().above(o.whole())) >= sure
}
