package incident

import (
	"math"
	"slices"
	"time"

	"hopscope/internal/model/clock"
)

// Evidence is in nats, the natural log of a likelihood ratio: 7 nats is about 1,000 to 1.
const (
	slotLength = 500 * time.Millisecond
	// changeCost is the evidence that a change of rate needs, so that a spell or a pause needs twice that.
	changeCost = 7
)

// A count is some probes, and the bad ones among them: those that were lost, or late.
type count struct{ Sent, Bad float64 }

func (c *count) add(o count) { c.Sent, c.Bad = c.Sent+o.Sent, c.Bad+o.Bad }

func (c count) rate() float64 { return c.Bad / max(c.Sent, 1) }

// versus is the evidence that probes go bad at rate p, against q.
func (c count) versus(p, q float64) float64 {
	p, q = min(p, 0.995), min(q, 0.995)
	return c.Bad*math.Log(p/q) + (c.Sent-c.Bad)*math.Log((1-p)/(1-q))
}

// exceeds is the evidence that the rate is what it seems, and not the lower one given.
func (c count) exceeds(base float64) float64 { return c.versus(max(c.rate(), base), base) }

// A slot is the probes that were sent in one slotLength.
type slot struct {
	At    clock.Time
	Count count
}

// A series holds slots in the order of time. Those with no probes are left out.
type series []slot

func (s series) search(at clock.Time) (int, bool) {
	return slices.BinarySearchFunc(s, at, func(o slot, at clock.Time) int { return int(max(-1, min(1, o.At-at))) })
}

func (s *series) add(at clock.Time, c count) {
	at -= at % clock.Time(slotLength)
	i, found := s.search(at)
	if !found {
		*s = slices.Insert(*s, i, slot{At: at})
	}
	(*s)[i].Count.add(c)
}

func (s series) from(at clock.Time) series {
	i, _ := s.search(at)
	return s[i:]
}

func (s series) sum() (c count) {
	for _, o := range s {
		c.add(o.Count)
	}
	return c
}

// struck returns the share of slots that have a bad probe.
func (s series) struck() (share float64) {
	for _, o := range s {
		share += min(o.Count.Bad, 1) / float64(len(s))
	}
	return share
}

// newest returns the time of the last slot, or 0.
func (s series) newest() clock.Time {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].At
}

// watched is the time that the slots span, where no gap counts for more than the given one.
func (s series) watched(gap time.Duration) (sum time.Duration) {
	for i := 1; i < len(s); i++ {
		sum += min(s[i].At.Sub(s[i-1].At), gap)
	}
	return sum
}

// unbroken returns the slots after the last gap that is longer than the given one.
func (s series) unbroken(gap time.Duration) series {
	for i := len(s) - 1; i > 0; i-- {
		if s[i].At.Sub(s[i-1].At) > gap {
			return s[i:]
		}
	}
	return s
}

// pool sums several series.
func pool(all []series) (sum series) {
	var spare series
	for _, s := range all {
		merged, i := spare[:0], 0
		for _, o := range s {
			for ; i < len(sum) && sum[i].At < o.At; i++ {
				merged = append(merged, sum[i])
			}
			if i < len(sum) && sum[i].At == o.At {
				o.Count.add(sum[i].Count)
				i++
			}
			merged = append(merged, o)
		}
		sum, spare = append(merged, sum[i:]...), sum
	}
	return sum
}

// A course is the likeliest history of a series.
type course struct {
	// spells are the times of harm, each from its first slot with a bad probe to its last.
	spells [][2]int
	// changed is the slot from which the rate has been what it is now, and calm is set if that is the baseline.
	changed         int
	calm, beganCalm bool
}

// slight reports whether some slots hold only a few stray losses, at far less than a fault's rate. They start no new hold-down.
func slight(s series, baseline, rise float64) bool {
	c := s.sum()
	return (c.rate() < baseline+rise/2 || c.Bad < 5) && c.exceeds(baseline) < 3*changeCost
}

// segment finds the change points of a series whose rate is the baseline, or is raised by at least the given floor.
// It starts from a rise of about the one given, or with none from a calm, unless the counts say otherwise.
func segment(s series, baseline, floor, rise float64) (c course) {
	const levels = 8
	var bad, good, score [levels]float64
	for i := range levels {
		// The levels above the baseline rise evenly, by their logarithms, from the floor to nearly all.
		added := math.Pow(floor, 1-float64(i-1)/(levels-2)) * float64(min(i, 1))
		p := min(0.98, baseline+added*(1-baseline))
		if bad[i], good[i] = math.Log(p), math.Log(1-p); added < rise/3 {
			score[i] = -changeCost / 2.0
		} else if rise == 0 && i > 0 {
			score[i] = -changeCost
		}
	}
	before := make([][levels]uint8, len(s))
	best := func() int { return slices.Index(score[:], slices.Max(score[:])) }
	for t, o := range s {
		lead := best()
		change := score[lead] - changeCost
		for i := range levels {
			if before[t][i] = uint8(i); score[i] < change {
				before[t][i], score[i] = uint8(lead), change
			}
			score[i] += o.Count.Bad*bad[i] + (o.Count.Sent-o.Count.Bad)*good[i]
		}
	}
	level, inSpell := best(), false
	c.calm = level == 0
	for end := len(s); end > 0; {
		start := end - 1
		for start > 0 && int(before[start][level]) == level {
			start--
		}
		calm := level == 0 || end < len(s) && !inSpell && slight(s[start:end], baseline, rise)
		if end == len(s) || c.changed == end && calm && c.calm {
			c.changed = start
		}
		for t := end - 1; t >= start && !calm; t-- {
			switch {
			case s[t].Count.Bad == 0:
			case inSpell:
				c.spells[len(c.spells)-1][0] = t
			default:
				c.spells, inSpell = append(c.spells, [2]int{t, t}), true
			}
		}
		c.beganCalm, inSpell, level, end = calm, inSpell && !calm, int(before[start][level]), start
	}
	// A series is taken to start in a spell, which one or two bad probes do not bear out.
	if n := len(c.spells) - 1; c.calm && n >= 0 && s[:c.spells[n][1]+1].sum().Bad < 3 {
		c.spells = c.spells[:n]
	}
	slices.Reverse(c.spells)
	return c
}
