package solve

import (
	"cmp"
	"hash/fnv"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// A reply is late against a round trip from before the trouble. This file keeps those apart from the ones that hold the fault.

// A mark is the usual round trip to the end of a way from a site, or what one step usually adds to it.
type mark struct {
	Way uint64
	RTT time.Duration
}

const mostMarks = 12288

// waysOf names the way to each of a flow's hops.
func waysOf(f *seam.Flow) []uint64 {
	ways, h := make([]uint64, len(f.Hops)), fnv.New64a()
	h.Write([]byte(f.Site))
	for i, hop := range f.Hops {
		addr := hop.Addr.As16()
		h.Write(addr[:])
		ways[i] = h.Sum64()
	}
	return ways
}

// stepTo names the step to a hop, by whatever way it is reached, and returns what it adds to the round trip. That is 0 unless one trace timed both ends.
// The second name leaves out the near address, which changes when that router is entered by another link.
func stepTo(f *seam.Flow, i int) (names [2]uint64, adds time.Duration) {
	from := i - 1
	for from >= 0 && !f.Hops[from].Addr.IsValid() {
		from--
	}
	if from < 0 {
		return names, 0
	}
	near, far := &f.Hops[from], &f.Hops[i]
	if near.RTT == 0 || far.RTT == 0 || !near.Fresh || !far.Fresh {
		return names, 0
	}
	h := fnv.New64a()
	h.Write(slices.Concat([]byte{byte(i - from)}, far.Addr.AsSlice(), []byte(f.Site)))
	loose := h.Sum64()
	h.Write(near.Addr.AsSlice())
	return [2]uint64{h.Sum64(), loose}, max(far.RTT-near.RTT, 1)
}

func (t *trial) mark(way uint64, rtt time.Duration) {
	if marks := t.marked(); rtt > 0 && marks[way] == 0 && len(t.Marks) < mostMarks {
		marks[way], t.Marks = rtt, append(t.Marks, mark{way, rtt})
	}
}

func (t *trial) marked() map[uint64]time.Duration {
	if t.marks == nil {
		t.marks = map[uint64]time.Duration{}
		for _, m := range t.Marks {
			t.marks[m.Way] = m.RTT
		}
	}
	return t.marks
}

// usual returns the round trips that were measured before the onset, and marks them. Later ones may hold the fault.
func (t *trial) usual(f *seam.Flow) []time.Duration {
	if t.Symptom != delay || f.Since >= t.Onset || f.MayHaveMoved {
		return nil
	}
	usual := []time.Duration{f.Usual}
	for i, way := range waysOf(f) {
		rtt := f.Hops[i].RTT
		if rtt > f.Usual+t.Excess/2 {
			rtt = 0
		}
		if usual = append(usual, rtt); rtt > 0 {
			names, adds := stepTo(f, i)
			t.mark(way, rtt)
			t.mark(names[0], adds)
			t.mark(names[1], adds)
		}
	}
	return usual
}

// inherited returns the usual round trips of a flow that is younger than the finding's fault, given one that it has now, or nil.
// Its trace holds as much delay as it exceeds the first mark past the finding by. Later hops may have come to answer by other ways.
func (t *trial) inherited(f *seam.Flow, rtt time.Duration) []time.Duration {
	if t.Finding.Kind != inNetwork {
		return nil
	}
	usual, marks := make([]time.Duration, len(f.Hops)+1), t.marked()
	past, marked, last := len(f.Hops), 0, 0
	for i, way := range waysOf(f) {
		hop := &f.Hops[i]
		if slices.ContainsFunc(t.Finding.Links, func(l verdict.Link) bool { return l.Far == hop.Addr }) {
			past = i + 1
		}
		if usual[i+1] = marks[way]; hop.RTT > 0 && usual[i+1] > 0 {
			if last = i + 1; marked < past {
				marked = last
			}
		} else if hop.RTT > 0 && hop.RTT <= rtt {
			last = i + 1
		}
	}
	if marked == 0 || marked < past {
		return t.stepped(f, rtt)
	}
	usual[0] = t.without(f.Hops[marked-1].RTT-usual[marked], f, rtt, f.Hops[last-1].RTT)
	return usual
}

// without takes the delay that a flow's trace held off a round trip that it has now. The trace's own was at least traced.
// It returns 0 if the hops may have been timed just before the onset, and the reply has room for a delay that they lack.
func (t *trial) without(held time.Duration, f *seam.Flow, rtt, traced time.Duration) time.Duration {
	const traceTakes = 10 * time.Second // A path is dated by the end of its trace, which waits for silent routers.
	if held <= t.Excess/3 && rtt-traced > t.Excess/2 && f.Since < t.Began.To.Add(traceTakes) {
		return 0
	}
	return max(rtt, traced) - held
}

// stepped does the same for a flow that comes to the finding by a new way. Its trace holds as much delay as the finding's steps exceed their marks by.
func (t *trial) stepped(f *seam.Flow, rtt time.Duration) []time.Duration {
	usual := make([]time.Duration, len(f.Hops)+1)
	var held, traced time.Duration
	for i := range f.Hops {
		hop := &f.Hops[i]
		if slices.ContainsFunc(t.Finding.Links, func(l verdict.Link) bool { return l.Far == hop.Addr }) {
			names, adds := stepTo(f, i)
			was := cmp.Or(t.marked()[names[0]], t.marked()[names[1]])
			if adds == 0 || was == 0 {
				return nil
			}
			held, traced = held+adds-was, hop.RTT
		}
		if hop.Fresh && hop.RTT > 0 {
			usual[i+1] = max(hop.RTT-held, 0)
		}
	}
	if traced == 0 {
		return nil
	}
	usual[0] = t.without(held, f, rtt, traced)
	return usual
}

// lateness turns replies into one sample, bad if even the first is late. A reply far later than the others has another cause.
func (t *trial) lateness(m *member, c *seam.Count) count {
	if m.Usual == nil && c.RTT > 0 && c.TTL == 0 && c.At >= m.Flow.Since {
		m.Usual = t.inherited(m.Flow, c.RTT)
	}
	if c.TTL == 1 && c.Lost < c.Sent && c.RTT <= t.Excess/3 {
		return count{1, 0} // A gateway is seldom timed beforehand, but this is too quick to hold the delay.
	}
	if c.RTT == 0 || int(c.TTL) >= len(m.Usual) || m.Usual[c.TTL] == 0 {
		return count{}
	}
	a := m.arm(c.TTL)
	a.Late, a.Timed = c.RTT-m.Usual[c.TTL], c.At
	switch {
	case a.Late > 3*t.Excess || a.Late < -t.Excess/2:
		return count{}
	case a.Late > t.Excess/3:
		a.Slow = true
		return count{1, 1}
	}
	return count{1, 0}
}

// refigure has Excess follow the flows that have been slow, for as long as most of them are.
func (t *trial) refigure(now clock.Time) {
	const fewest, notable = 3, 0.15
	if t.Symptom != delay || now.Sub(t.Figured) < slotLength {
		return
	}
	t.Figured = now
	var lates []time.Duration
	for _, m := range t.Members {
		if len(m.Arms) == 0 || m.Usual == nil {
			continue
		}
		if a := m.Arms[0]; a.TTL == 0 && (a.Slow || m.Seed) && now.Sub(a.Timed) < t.stretched(4*slotLength) {
			lates = append(lates, a.Late)
		}
	}
	if slices.Sort(lates); len(lates) < fewest {
		return
	}
	late := lates[len(lates)/2]
	if late <= min(t.Excess/3, leastWayBack) || (late-t.Excess).Abs() <= time.Duration(notable*float64(t.Excess)) {
		return
	}
	if late <= t.Excess/3 {
		// The last replies passed for timely, and would make a calm of the change.
		from := slotOf(now.Add(-t.stretched(6 * slotLength)))
		for _, m := range t.Members {
			for _, a := range m.Arms {
				a.Slots = slices.DeleteFunc(a.Slots, func(s slot) bool { return s.At >= from })
			}
		}
	}
	t.Excess = late
}

// detour returns the most lasting delay that flows may take for normal: any after routes were seen to change, but never an open verdict's.
func (s *Solver) detour() time.Duration {
	most, faults := seam.SlightDetour, seam.AnyDetour
	if s.Now < s.Accepted.Until {
		most += s.Accepted.Excess
	}
	if s.stirredBefore(s.Now.Add(-history)) {
		most = seam.AnyDetour
	}
	for _, p := range s.Problems {
		if p.Detour && s.learning(p) || !p.open() && (p.Detour || p.life.Detoured(0, 0)) {
			most = seam.AnyDetour
		} else if p.Symptom == delay && p.open() && !p.Detour {
			faults = min(faults, max(p.Excess/2, 1))
		}
	}
	return min(most, faults)
}
