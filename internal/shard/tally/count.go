package tally

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/model/seam"
)

const (
	// recentWithin is the age in seconds beyond which a result raises no suspicion.
	recentWithin = 70
	// warmAhead is how many flows are best fetched together.
	warmAhead = 32
)

func (t *Tally) countResults() {
	q := &t.Queue
	rtts := q.RTTs
	for _, piece := range append(t.pieces, q.Results) {
		for results := range slices.Chunk(piece, warmAhead) {
			if t.warm(results); t.Recorder != nil {
				t.Recorder.Warm(results)
			}
			for i := range results {
				t.begun.results++
				n := results[i].timed()
				t.countResult(&results[i], rtts[:n])
				rtts = rtts[n:]
			}
		}
	}
	t.pieces, q.Results, q.RTTs = nil, emptied(q.Results), emptied(q.RTTs)
	q.Wholes, t.begun.results = nil, 0
}

// warm fetches flows into the cache. Go has no prefetch, but in a loop that does nothing except read, the waits for memory overlap.
func (t *Tally) warm(results []Result) {
	var sum uint32
	for i := range results {
		f := &t.Flows[results[i].Flow]
		// A flow may lie across four lines of the cache, and a result touches all.
		sum += uint32(f.cells[0].sent) + uint32(f.Newest) + f.Delay.SlowSince + uint32(f.Tried)
	}
	runtime.KeepAlive(sum)
	if t.Journals != nil {
		t.warmJournals(results)
	}
}

func (t *Tally) warmJournals(results []Result) {
	var sum uint32
	journals := make([]*Journal, 0, warmAhead)
	for i := range results {
		if r := &results[i]; r.Order != InOrder && r.Order != Ahead && int(r.Flow) < len(t.Journals) {
			j := &t.Journals[r.Flow]
			journals, sum = append(journals, j), sum+j.Sent+uint32(len(j.Shares))
		}
	}
	for _, j := range journals {
		if n := len(j.Shares); n > 0 {
			sum += j.Shares[0].Sent + j.Shares[n-1].Sent
		}
	}
	runtime.KeepAlive(sum)
}

func (t *Tally) countResult(r *Result, rtts []float32) {
	when, ok := t.dated(r.At)
	if r.TTL == 0 && r.Agent != 0 {
		if sent := t.Queue.sent(r); ok {
			t.Probes += uint64(sent)
		} else {
			t.Unplace(sent)
		}
	}
	if !ok {
		return
	}
	f, at, c := &t.Flows[r.Flow], SecondOf(when), Cell{Sent: r.Sent, Lost: r.Sent - r.Replies}
	if r.Agent != 0 && r.Order != Presumed {
		t.m.Heard(r.Agent, when)
	} else if r.Agent == 0 && f.Delay.Samples > 0 {
		return // The flow has probes of its own, and replies without round trips would dilute them.
	}
	if r.TTL != 0 {
		if at >= f.From && f.Followed {
			t.News.add(r, rtts, 0, when, c, false)
		}
		return
	}
	owed := f.owedUnplaced()
	if r.OneWay {
		c.Back, f.Peer, f.Echo = r.Arrived-r.Replies, true, f.Echo || r.Agent == 0
	}
	t.owe(r, c, rtts)
	t.recountVague(r.Flow, owed)
	if at < f.From || r.Sum || r.Order == Presumed {
		return
	}
	detour := milliseconds(cmp.Or(t.Detour, seam.SlightDetour))
	// A trial that rests on the old round trip must not see it drift. But trials follow
	// whichever flows are slow, so one that was itself rerouted would never learn the new one.
	if f.Followed && (t.Detour != seam.AnyDetour || !f.Delay.Unsure) {
		detour = 0
	}
	for _, rtt := range rtts {
		if f.Delay.observe(rtt, at, detour) {
			c.Slow++
		}
	}
	before := f.newest()
	if t.count(f, at, c); at == f.Newest {
		f.NewestNanos = max(f.NewestNanos, uint32(when-at.Time()))
	}
	recent := SecondOf(t.Now)-at <= recentWithin
	if recent {
		f.Unrated += uint32(c.Sent)
	}
	if f.Delay.Run < shiftRun {
		c.Slow = 0
	}
	if f.Followed || recent && c.Lost|c.Slow != 0 {
		t.News.add(r, rtts, before, when, c, recent)
	}
}

// owe keeps a result for the totals of the flow's links.
func (t *Tally) owe(r *Result, c Cell, rtts []float32) {
	f := &t.Flows[r.Flow]
	futile := false
	if !f.Answered {
		flow := &t.m.Flows[r.Flow]
		// A huge record's few replies may have been scaled away.
		if f.Answered = c.Lost-c.Back < c.Sent || r.Whole != 0 && t.Queue.Wholes[r.Whole-1].Replies > 0; f.Answered {
			t.m.Answered(flow.Dest)
			t.release(r.Flow)
		}
		// Its first trace decides for the results that overtake it, as the later chunks of an import can.
		futile = !t.Usable(r.Flow) && flow.Traced != 0
		f.Tried = uint8(min(int(f.Tried)+int(c.Sent), deadAfter))
	}
	sent, lost := uint32(c.Sent), uint32(t.lostOut(r.Flow, c))
	if r.Whole != 0 {
		w := t.Queue.Wholes[r.Whole-1]
		if sent, lost = w.Sent, w.Sent-w.Replies; r.OneWay && t.m.Flows[r.Flow].Mirror != 0 {
			lost = w.Sent - w.Arrived
		}
	}
	// Results and traces keep their own times here. The cut's would lose the order of those that are dated past it.
	share := Share{r.At.Add(-time.Duration(r.Span) * time.Millisecond), r.At, sent, lost}
	if r.Order == Presumed {
		if share.From, share.To = r.At, max(r.At, t.Now); r.Span < math.MaxUint16 {
			share.To = min(share.To, r.At.Add(time.Duration(r.Span)*time.Second))
		}
	}
	owed := f.Lost
	if t.place(r.Flow, share, r.Order); futile {
		f.Futile += less(f.Lost, owed)
	}
	switch share.To = r.At; {
	case t.Recorder == nil:
	case f.Answered:
		t.record(r, share, rtts)
	default:
		t.withholdRecord(r.Flow, share)
	}
}
