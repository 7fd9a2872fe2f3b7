package agent

import (
	"time"

	"hopscope/internal/model/clock"
)

// A SYN proxy on the last router accepts connections for a host, alive or not. If that answers only port 443, the one sign
// is that its answers have come as near as the router's own. A shorter way back looks the same, and neither is a fault.
// So such answers are no results, except while some are lost: the way to the router is still measured then.

// synProxy is the suspicion of one.
type synProxy struct {
	// beyond is the distance that the host's answers last had while that was more than the router's, or 0.
	beyond    int
	suspected bool
	// levelSince is since when they have all been level with the router's, or 0.
	levelSince         clock.Time
	lostAt, lossyUntil clock.Time
}

func (c *Core) reviewProxy(t *target) {
	// After a change of route, a trace must have time to hear the router again.
	const levelFor = 10 * time.Second
	p, level := &t.audit.proxy, false
	if !t.listens || t.pings || t.audit.closes {
		*p = synProxy{}
		return
	}
	for _, f := range t.flows {
		if !f.usesMethod(listenMethod) || f.key.Dst != t.audit.host || f.dead() || !f.path.Reached() || f.usualReplyTTL == 0 {
			continue
		}
		last, away := f.path.At(len(f.path)-2), distance(f.usualReplyTTL)
		switch {
		case last == nil || last.Host.Nearest == 0:
		case away > distance(last.Host.Nearest):
			*p = synProxy{beyond: away}
			return
		case away == distance(last.Host.Nearest) && away < p.beyond:
			level = true
		}
	}
	if level && p.levelSince == 0 {
		p.levelSince = c.now
	}
	p.suspected = p.suspected || level && c.now.Sub(p.levelSince) >= levelFor
}

// noteLoss takes two losses close together for more than chance.
func (p *synProxy) noteLoss(now clock.Time) {
	const together, lasts = 5 * time.Second, 30 * time.Second
	if now.Sub(p.lostAt) < together {
		p.lossyUntil = now.Add(lasts)
	}
	p.lostAt = now
}

func (p *synProxy) hides(now clock.Time) bool { return p.suspected && now >= p.lossyUntil }
