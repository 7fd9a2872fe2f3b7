package pace

import (
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

const (
	// Every answer is kept for longer than a probe may wait to be judged.
	keptFor = 6 * time.Second
	// The first few misses of a run may be explained by chance: one miss leaves a drained bucket nearly drained.
	byChance = 3
	// A limit that is first met after this many answers would be the rate of asking, almost exactly.
	longRun = 64
)

// ledger tells whether a limit of any rate, with Linux's burst, explains a host's misses.
type ledger struct {
	// marks are the latest answers in the order sent. The first is the older one since which the most have come.
	marks []mark
	// The answers rule out an interval above most, and the run of explained misses needs one of least.
	most, least time.Duration
	// run counts those misses. It starts below 0 where loss is the likelier cause.
	run int
}

// mark is the n'th answer.
type mark struct {
	sent clock.Time
	n    int
}

func (l *ledger) answered(sent clock.Time) {
	if len(l.marks) == 0 {
		l.marks, l.most = []mark{{sent: sent}}, 2*linuxInterval
		return
	}
	last := len(l.marks)
	l.marks = append(l.marks, mark{sent, l.marks[last-1].n + 1})
	for i := last; i > 1 && l.marks[i-1].sent > sent; i-- {
		l.marks[i].sent, l.marks[i-1].sent = l.marks[i-1].sent, sent
	}
	need, _ := l.fit(l.marks[last].sent, burst+1)
	l.most = min(l.most, need)
	for len(l.marks) > 2 && sent.Sub(l.marks[1].sent) > keptFor {
		if old, next := l.marks[0], l.marks[1]; next.sent.Sub(old.sent) < time.Duration(next.n-old.n)*l.most {
			l.marks[1] = old
		}
		l.marks = l.marks[1:]
	}
}

// fit returns the least interval at which the answers up to a time would have taken so many from a full bucket, and how many answers that took.
func (l *ledger) fit(at clock.Time, taken int) (interval time.Duration, answers int) {
	interval = never
	end := slices.IndexFunc(l.marks, func(m mark) bool { return m.sent > at })
	if end < 0 {
		end = len(l.marks)
	}
	for _, m := range l.marks[:end] {
		if n := l.marks[end-1].n - m.n + 1; n > taken && at.Sub(m.sent)/time.Duration(n-taken) < interval {
			interval, answers = at.Sub(m.sent)/time.Duration(n-taken), n
		}
	}
	return interval, answers
}

// missed records a miss, and reports whether one limit explains both it and those before it.
func (l *ledger) missed(sent clock.Time) bool {
	need, answers := l.fit(sent, burst-2)
	if need > l.most {
		l.least, l.run = 0, -byChance
		return false
	}
	if l.least > l.most || l.least == 0 && answers > longRun {
		l.least, l.run = 0, -byChance
	}
	l.least, l.run = max(l.least, need), l.run+1
	return l.run > 0
}
