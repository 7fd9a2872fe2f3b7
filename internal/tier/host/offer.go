package host

import (
	"context"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/ledger/state"
	"hopscope/internal/model/clock"
	"hopscope/internal/tier"
)

const (
	// The copy whose output was last taken offers the next at once. Its twin does so once the log has lacked
	// that for standInAfter, or twice that if it was slow work, and then leads in its turn.
	// So the log holds each once, and a death costs this long.
	standInAfter = 200 * time.Millisecond
	// On a busy cluster either copy is often held up, so the twin waits only as long as an offer takes to reach the log.
	// That is a mean of about the last offerMemory.
	offerMemory = 16
	// An offer is made again when the leader changes, and after this long in case it was lost on the way.
	offerAgainAfter = 1250 * time.Millisecond
	// These bound what one shard has on its way to the log, which refuses all once too much is.
	offerWindow = 8
	offerBytes  = 8 << 20
)

// offering is how far one copy's outputs have been offered.
type offering struct {
	// The log has lacked what comes after reached since waiting.
	reached reach
	// Outputs up to offered were offered, and then so many bytes of the one that was begun: the first of all that at sent.
	offered, begun uint64
	bytes          int
	waiting, sent  time.Time
}

func (o *offering) forget() { o.offered, o.bytes = 0, 0 }

func (o *offering) follow(reached reach, now time.Time) {
	if o.reached.generation != reached.generation {
		*o = offering{reached: reached}
	} else if o.reached != reached {
		o.reached, o.waiting, o.sent = reached, time.Time{}, now
	}
	if now.Sub(o.sent) > offerAgainAfter {
		o.forget()
	}
}

func (h *Host) offerOutputs(ctx context.Context) {
	ticks := wait.Ticks(ctx, standInAfter/4)
	var offerings [tier.Count]offering
	var leader string
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if now := h.ledger.Status().Leader; now != leader {
				leader = now
				for i := range offerings {
					offerings[i].forget()
				}
			}
		case <-h.offers:
		}
		for id := range offerings {
			entries, answer := h.due(tier.ID(id), &offerings[id])
			for _, entry := range entries {
				h.propose(entry)
			}
			h.offerAnswer(answer)
		}
	}
}

// Admit is for ledger.Config.
func (h *Host) Admit(term uint64, entry []byte) bool {
	body := state.TierBody(entry)
	if body == nil {
		return true
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.gateTerm != term {
		h.gate, h.gateTerm = tier.Gate{}, term
	}
	return h.gate.Admit(h.book, body, clock.Now())
}

// due returns what to propose for a shard now.
func (h *Host) due(id tier.ID, o *offering) (entries [][]byte, answer *state.Solved) {
	h.mu.Lock()
	defer h.mu.Unlock()
	var outbox *[]tier.Offer
	if r := h.runners[id]; r != nil {
		outbox = r.outbox.Load()
	}
	if outbox == nil {
		*o = offering{}
		return nil, nil
	}
	line, author, now := &h.book.Shards[id], tier.AuthorOf(h.self), time.Now()
	if o.offered > 0 && o.reached != h.reach(id) && line.Author == author {
		h.offerTakes += (min(now.Sub(o.sent), standInAfter) - h.offerTakes) / offerMemory
	}
	o.follow(h.reach(id), now)
	twinLeads := h.twinLeads(id)
	room := offerBytes
	for _, offer := range *outbox {
		out := offer.Output
		if out.Generation != h.book.Generation || out.Seq <= line.Seq || out.Seq > line.Seq+offerWindow {
			continue
		}
		held := line.Holds(out)
		upTo := held + room
		if room -= len(out.Data) - held; out.Seq <= o.offered {
			continue
		}
		if o.waiting.IsZero() {
			o.waiting = now
		}
		// To start another lineage's output while one is coming in would spoil both.
		rival := out.Seq == line.Seq+1 && len(line.Partial) > held && now.Sub(o.waiting) < offerAgainAfter
		if rival || out.Seq > 1 && !line.Leads(out) || twinLeads && now.Sub(o.waiting) < h.standInWait(out) {
			break
		}
		if o.begun != out.Seq {
			o.begun, o.bytes = out.Seq, 0
		}
		if out.Seq == line.Seq+1 && o.bytes <= held {
			o.sent = now
		}
		pieces, end := h.book.Entries(out, author, max(o.bytes, held), upTo)
		if entries, o.bytes = append(entries, pieces...), end; end < len(out.Data) {
			break
		}
		if o.offered = out.Seq; offer.Answer != nil && line.Leads(out) {
			answer = offer.Answer
		}
	}
	return entries, answer
}

// standInWait is how long an output waits for the copy that spoke last. It needs mu.
func (h *Host) standInWait(out *tier.Output) time.Duration {
	if h.book.Inertia() > 0 {
		return h.offerTakes
	}
	return standInAfter + min(out.Busy/2, standInAfter)
}

func (h *Host) offerAnswer(answer *state.Solved) {
	if answer == nil {
		return
	}
	if committed := h.Latest(); answer.Time > committed.Time {
		offer := state.AnswerEntry
		if h.disputed() {
			offer = state.DisputedAnswerEntry
		}
		entry, err := offer(*answer, committed)
		if err != nil {
			h.complain(err)
			return
		}
		h.propose(entry)
	}
}
