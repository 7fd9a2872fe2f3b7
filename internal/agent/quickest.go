package agent

import "time"

// quickestWay takes out of a scattered flow's round trips what its choice among ways adds, which would pass
// for a delay that comes and goes. A reply counts as if it had come by the quickest way, unless it is slower than any way has been.
type quickestWay struct {
	// Each is kept for the present window of replies and the last. span is the most that a way adds to floor.
	floor, span [2]time.Duration
	replies     int
	// The last run replies were all over the floor, by at most peak.
	run  int
	peak time.Duration
}

const (
	// A window misses the quickest of 16 ways once in 4,000.
	wayWindow = 128
	// A run of slower replies that lasts longer than longestDetourRun was a delay.
	longestDetourRun = 32
	// wayJitter is how much round trips by one way may differ.
	wayJitter = 2 * time.Millisecond
)

func (q *quickestWay) adjust(rtt time.Duration) time.Duration {
	if q.replies == 0 {
		q.floor[0] = rtt
	}
	if q.replies%wayWindow == 0 {
		q.floor, q.span = [2]time.Duration{rtt, q.floor[0]}, [2]time.Duration{0, q.span[0]}
	}
	q.replies, q.floor[0] = q.replies+1, min(q.floor[0], rtt)
	floor := min(q.floor[0], q.floor[1])
	over := rtt - floor
	if over <= wayJitter {
		if q.run <= longestDetourRun {
			q.span[0] = max(q.span[0], q.peak)
		}
		q.run, q.peak = 0, 0
		return rtt
	}
	if q.run, q.peak = q.run+1, max(q.peak, over); over <= max(q.span[0], q.span[1])+wayJitter {
		return floor
	}
	return rtt
}

// reportedRTT is the round trip to report for an end-to-end probe of f.
func (c *Core) reportedRTT(f *flow, rtt time.Duration) time.Duration {
	if f.quickest == nil {
		if !f.labels.changed && c.scatteredFrom(f) == 0 {
			return rtt
		}
		f.quickest = new(quickestWay)
	}
	return f.quickest.adjust(rtt)
}
