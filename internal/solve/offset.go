package solve

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A shorter way back can more than make up for a delay, and shows in no trace. The routers at the two ends of a named place still tell.
// They never overrule a timely reply: a router's own replies may be late for other reasons.

// An addition is how much later the last few replies from past a finding were than the last from before it.
type addition struct {
	least, most time.Duration
	// outlasts is set if a flow that was slow had become timely before them all.
	outlasts bool
}

// offset judges an arm's last reply, if that is too early, by what the finding adds now. It reports whether that tells more than the reply does.
func (t *trial) offset(f *seam.Flow, a *arm) (n count, ok bool) {
	if t.Finding.Kind != inNetwork || !t.Finding.Even || t.Excess < leastWayBack || a.Late >= -t.Excess/2 {
		return n, false
	}
	first, last := t.entered(f)
	past := a.TTL == 0 || a.TTL >= last
	if last == 0 || !past && a.TTL >= first {
		return n, false
	}
	switch adds, known := t.addition(a.Timed); {
	case !known:
	case adds.least >= t.Excess*3/4 && adds.most <= t.Excess*5/4:
		// Unless it outlasts, those replies may be from before a repair.
		return count{oneIf(adds.outlasts), oneIf(adds.outlasts && past)}, true
	case adds.least >= -t.Excess/3 && adds.most <= t.Excess/3:
		return count{1, 0}, true
	}
	return n, false
}

func (t *trial) addition(now clock.Time) (adds addition, known bool) {
	// A busy router may be late by chance, but seldom so often by the same amount.
	const few, lately = 3, 3 * time.Second
	var before, past []*arm
	timely := now
	for _, m := range t.Members {
		first, last := t.entered(m.Flow)
		for _, a := range m.Arms {
			switch {
			case last == 0, now.Sub(a.Timed) > lately:
			case a.TTL == 0:
				if a.Slow && a.Late <= t.Excess/3 {
					timely = min(timely, a.Timed)
				}
			case a.TTL == last:
				past = append(past, a)
			case a.TTL+1 == first:
				before = append(before, a)
			}
		}
	}
	if len(past) < few {
		return adds, false
	}
	newest := func(a, b *arm) int { return cmp.Compare(b.Timed, a.Timed) }
	slices.SortStableFunc(past, newest)
	var base time.Duration
	if before != nil {
		base = slices.MinFunc(before, newest).Late
	}
	lates := make([]time.Duration, few)
	for i := range lates {
		lates[i] = past[i].Late - base
	}
	return addition{slices.Min(lates), slices.Max(lates), timely < past[few-1].Timed}, true
}

// entered returns the TTLs of the first and last hops that a flow reaches by one of the finding's links, or 0.
func (t *trial) entered(f *seam.Flow) (first, last uint8) {
	for i, hop := range f.Hops {
		if slices.ContainsFunc(t.Finding.Links, func(l verdict.Link) bool { return l.Far == hop.Addr }) {
			first, last = cmp.Or(first, uint8(i+1)), uint8(i+1)
		}
	}
	return first, last
}
