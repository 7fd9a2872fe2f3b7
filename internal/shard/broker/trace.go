package broker

import (
	"cmp"
	"slices"
	"time"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/seam"
)

// A sender hears no router, so it cannot steer a trace. The broker does, in rounds: each asks the hops that are still unknown.
const (
	firstTTLs, maxTTL = 18, 32
	traceRounds       = 3
	// hopMargin allows for routers, which answer less evenly than they forward.
	hopMargin = 200 * time.Millisecond
	// A round ends after roundLasts even if some of its probes were never reported.
	roundLasts = 8 * time.Second
)

// Trace is the tracing of a loan's forward path.
type Trace struct {
	// Stamp is the order's last Retrace, and Began when the round under way could first be sent, or 0.
	Stamp, Began clock.Time
	// Round counts all rounds, and Left those that this trace may still have.
	Round, Left uint8
	// Asked has a bit for each TTL of this round, and Open for those that have no outcome yet.
	Asked, Open uint64
	// Hops is indexed by TTL. End is the least TTL that reached the destination, or 0.
	Hops [maxTTL + 1]seam.Hop
	End  uint8
}

func upTo(ttl int) uint64 { return 1<<(ttl+1) - 2 }

func (t *Trace) order(stamp clock.Time) {
	if stamp != 0 && stamp != t.Stamp {
		first := upTo(int(cmp.Or(t.End, firstTTLs)))
		*t = Trace{Stamp: stamp, Round: t.Round, Left: traceRounds}
		t.ask(first)
	}
}

func (t *Trace) ask(ttls uint64) {
	t.Asked, t.Open, t.Began, t.Round, t.Left = ttls, ttls, 0, t.Round+1, t.Left-1
}

// settleTrace takes the hop probes that have an outcome. It returns the path if a round has ended.
func (l *Loan) settleTrace(now clock.Time) *seam.Flow {
	t := &l.Trace
	l.Probes = slices.DeleteFunc(l.Probes, func(p Probe) bool {
		settled := p.TTL != 0 && (p.answered() || l.Timed && l.due(&p).Until.Add(hopMargin) <= l.Until)
		if settled {
			t.note(&p)
		}
		return settled
	})
	if t.Asked == 0 || l.Sender.Heard == 0 {
		return nil
	}
	if t.Began = cmp.Or(t.Began, now); t.Open != 0 && now.Sub(t.Began) < roundLasts {
		return nil
	}
	path := &seam.Flow{Agent: l.Sender.Agent, Site: l.Sender.Site, Tuple: l.Flow, Live: true, Hops: t.path(), Reached: t.End != 0, Since: t.Stamp, Traced: now}
	missing := upTo(int(cmp.Or(t.End, maxTTL+1)) - 1)
	for ttl, hop := range t.Hops {
		if hop.Addr.IsValid() {
			missing &^= 1 << ttl
		}
	}
	if t.Asked, t.Open = 0, 0; missing != 0 && t.Left > 0 {
		t.ask(missing)
	}
	return path
}

func (t *Trace) note(p *Probe) {
	if t.Open>>p.TTL&1 == 0 {
		return
	}
	t.Open &^= 1 << p.TTL
	switch r := &p.Reply; {
	case r.Router.IsValid():
		t.Hops[p.TTL] = seam.Hop{Addr: r.Router, Fresh: true, Tunnel: r.Flags&evidence.Tunnel != 0}
	case !p.answered():
		t.Hops[p.TTL].Unheard = true
	case t.End == 0 || p.TTL < t.End:
		t.End = p.TTL
	}
}

// path ends before the destination, or else at the last router that answered.
func (t *Trace) path() []seam.Hop {
	end := int(t.End)
	for ttl := maxTTL; end == 0; ttl-- {
		if ttl == 0 || t.Hops[ttl].Addr.IsValid() {
			end = ttl + 1
		}
	}
	return slices.Clone(t.Hops[1:end])
}
