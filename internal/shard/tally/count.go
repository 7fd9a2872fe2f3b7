package tally

import (
	"cmp"
	"runtime"
	"slices"
	"time"

	"hopscope/internal/model/clock"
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
			t.warm(results)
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
		sum += uint32(f.cells[0].sent) + f.Active
	}
	for i := 0; i < len(results) && t.Journals != nil; i++ {
		if r := &results[i]; r.Order == Backlog && int(r.Flow) < len(t.Journals) {
			sum += t.Journals[r.Flow].Sent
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
	if r.Agent != 0 {
		t.m.Heard(r.Agent, when)
	} else if f.Delay.Samples > 0 {
		return // The flow has probes of its own, and replies without round trips would dilute them.
	}
	if r.TTL != 0 {
		if at >= f.From && f.Followed {
			t.News.add(r, rtts, when, c, false)
		}
		return
	}
	if r.OneWay {
		c.Back, f.Peer, f.Echo = r.Arrived-r.Replies, true, f.Echo || r.Agent == 0
	}
	if t.owe(r, when, c); at < f.From || r.Sum {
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
		t.News.add(r, rtts, when, c, recent)
	}
}

// owe keeps a result for the totals of the flow's links.
func (t *Tally) owe(r *Result, when clock.Time, c Cell) {
	f := &t.Flows[r.Flow]
	if !f.Answered {
		flow := &t.m.Flows[r.Flow]
		if f.Answered = c.Lost-c.Back < c.Sent; f.Answered {
			t.m.Answered(flow.Dest)
		}
		// Its first trace decides for the results that overtake it, as the later chunks of an import can.
		usable := t.Usable(r.Flow) || flow.Traced == 0
		if f.Tried = uint8(min(int(f.Tried)+int(c.Sent), deadAfter)); !usable {
			return
		}
	}
	sent, lost := uint32(c.Sent), uint32(t.lostOut(r.Flow, c))
	if r.Whole != 0 {
		w := t.Queue.Wholes[r.Whole-1]
		if sent, lost = w.Sent, w.Sent-w.Replies; r.OneWay && t.m.Flows[r.Flow].Mirror != 0 {
			lost = w.Sent - w.Arrived
		}
	}
	t.place(r.Flow, Share{when.Add(-time.Duration(r.SpanMs) * time.Millisecond), when, sent, lost}, r.Order)
}
