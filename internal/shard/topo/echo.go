package topo

import (
	"time"

	"hopscope/internal/model/evidence"
)

// Echo is how one hop of a path has answered, in the units of Path.
type Echo struct {
	TTL, Back uint8
	RTT       uint16
}

// Echoes lists the hops that have answered, with the destination last.
func (p *Path) Echoes() (echoes []Echo) {
	for i := range p.Links() {
		if p.Back[i] != 0 || p.RTT[i] != 0 {
			echoes = append(echoes, Echo{p.TTL[i], p.Back[i], p.RTT[i]})
		}
	}
	if p.Reached {
		echoes = append(echoes, Echo{TTL: uint8(p.Hops() + 1), Back: p.DestBack})
	}
	return echoes
}

// Answer makes h a reply that is read as e.
func (e Echo) Answer(h *evidence.Hop) {
	h.Flags &^= evidence.Inferred
	if h.RTT = max(0, time.Duration(e.RTT)*rttUnit-1); e.Back != 0 {
		h.ReplyTTL = 65 - e.Back
	}
}
