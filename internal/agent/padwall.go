package agent

import "hopscope/internal/model/clock"

// Some firewalls reset only the SYNs that bear data. Traces are small and pass them, so no challenge meets one.
// But no router hashes a length, so a flow's small and padded probes must be answered from equally far.

// oddAnswer is a padded probe's that did not. compared says that a small probe has been answered since.
type oddAnswer struct {
	since    clock.Time
	replyTTL uint8
	compared bool
}

// vetPadded turns the answer to a padded probe into a refusal, if it comes from where no small probe's does.
func (c *Core) vetPadded(p *probe, r *reply) {
	f, t, away := p.flow, p.flow.target, uint64(1)<<(distance(r.ttl)%64)
	switch odd := &f.padding.odd; {
	case p.padded == 0:
		if t.smallFrom |= away; f.key.Size != 0 && p.sent >= odd.since {
			odd.compared = true
		}
	case t.smallFrom&away != 0:
		*odd = oddAnswer{}
	case f.padding.proving, odd.replyTTL == r.ttl && odd.compared, t.padWall == r.ttl:
		t.padWall = r.ttl
		r.refuse()
	case odd.replyTTL != r.ttl:
		// The way back may have changed. The retrace that a new TTL causes will tell.
		*odd = oddAnswer{replyTTL: r.ttl, since: p.sent}
	}
}
