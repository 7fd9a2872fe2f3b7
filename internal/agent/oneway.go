package agent

import (
	"time"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// oneWay is the sender's side of a STAMP session. The reflector numbers the
// probes that reach it, so each reply tells how many of the unanswered ones
// before it arrived.
type oneWay struct {
	sent    uint32
	sentAt  clock.Time
	session uint16
	// nextSender and nextReflector follow the counters of the last reply reported, if synced.
	nextSender, nextReflector uint16
	synced                    bool
	// held counts the lost probes that wait for the next reply. The last was sent at heldAt.
	held   uint16
	heldAt clock.Time
	// rise and fall are fading maxima of the steps from one round trip to the next.
	lastRTT, rise, fall time.Duration
}

// spacing parts a session's probes by more than their jitter. If one overtook another, the reflector's
// numbers would put a loss in the wrong direction. A delay that only rises or only falls is no jitter.
func (w *oneWay) spacing() time.Duration {
	const least, most = 10 * time.Millisecond, 500 * time.Millisecond
	return max(least, min(3*min(w.rise, w.fall)-least, most))
}

func (w *oneWay) noteRTT(rtt time.Duration) {
	const fade = 64
	if w.lastRTT != 0 {
		w.rise, w.fall = max(rtt-w.lastRTT, w.rise-w.rise/fade), max(w.lastRTT-rtt, w.fall-w.fall/fade)
	}
	w.lastRTT = rtt
}

// maxHeld losses in a row are reported without waiting to learn their direction.
const maxHeld = 8

func (c *Core) receiveStampReply(at clock.Time, p *packet.Packet, s *packet.Stamp) {
	asked := c.inflight.find(s.ProbeID(), func(f *flow) bool {
		return f.oneWay != nil && (answers(&p.Flow, &f.key) || s.Session == f.oneWay.session && p.Flow.Src == f.key.Dst && p.Flow.SrcPort == f.key.DstPort)
	})
	if asked == nil || asked.purpose != endToEnd || asked.senderSeq != uint16(s.SenderSeq) {
		return
	}
	if asked.fate == awaited {
		asked.reflectorSeq = uint16(s.Seq)
	}
	rtt := max(0, at.Sub(asked.sent))
	if held := s.Sent.Sub(s.Received); held > 0 && held < rtt {
		rtt -= held
	}
	asked.flow.oneWay.noteRTT(rtt)
	c.settle(asked, &reply{from: p.Flow.Src, rtt: rtt, ttl: p.TTL, arrived: true})
}

func (c *Core) judgeOneWay(b *evidence.Batch, p *probe) {
	const longestHold = 5 * time.Second
	f, w := p.flow, p.flow.oneWay
	if p.fate == lost {
		overdue := w.held > 0 && p.sent.Sub(w.heldAt) > longestHold
		w.held, w.heldAt = w.held+1, p.sent
		if w.held >= maxHeld || overdue || !w.synced {
			w.releaseUnexplained(b, f)
		}
		return
	}
	// The counters mean nothing across probes that were not measured, a
	// reflector's restart or packets that overtook each other.
	arrived := p.reflectorSeq - w.nextReflector
	if !w.synced || p.senderSeq-w.nextSender != w.held || arrived > w.held {
		w.releaseUnexplained(b, f)
		arrived = 0
	}
	record := c.outcomes.recordOf(b, f)
	c.outcomes.add(b, record, p)
	b.Probes[record].Sent += uint32(w.held)
	b.Probes[record].Arrived += uint32(arrived) + 1
	w.nextSender, w.nextReflector, w.synced, w.held = p.senderSeq+1, p.reflectorSeq+1, true, 0
}

// releaseUnexplained reports the held losses as round-trip losses.
func (w *oneWay) releaseUnexplained(b *evidence.Batch, f *flow) {
	if w.held > 0 {
		b.Probes = append(b.Probes, evidence.Probes{Flow: f.ref, Time: w.heldAt, Sent: uint32(w.held)})
	}
	w.held, w.synced = 0, false
}
