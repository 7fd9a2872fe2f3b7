package shard

import (
	"net/netip"
	"slices"

	"hopscope/internal/model/clock"
	"hopscope/internal/model/plan"
)

// CutSeries is Cut for a shard with Config.Series. It also returns the cut's block of series.
func (s *Shard) CutSeries(now clock.Time) (*Report, []byte) {
	report := s.Cut(now)
	s.rollup.Cut(s.Chores.Elapsed)
	s.doIfSmall(paying)
	return report, s.rollup.Block(s.Chores.Elapsed)
}

// Logged says that the log holds the shard's blocks up to a cut. Resume gives out the later ones again.
func (s *Shard) Logged(cut clock.Time) { s.rollup.Logged(cut) }

// ASN returns the number of the network that owns an address, or 0.
func (l *Lists) ASN(addr netip.Addr) uint32 {
	owner, _ := l.Network(addr)
	return owner.ASN
}

// SeriesFor returns the prefix whose series has the probes to another. They differ for a part of a watched prefix,
// and for one that is probed at the address of a heavier one.
func (l *Lists) SeriesFor(p netip.Prefix) netip.Prefix {
	if around := l.Around(p.Addr()); around.Bits() < p.Bits() {
		p = around
	}
	for _, some := range l.shared {
		if slices.ContainsFunc(some, func(t plan.Target) bool { return t.Prefix == p }) && (!p.Overlaps(some[0].Prefix) || p.Bits() > some[0].Prefix.Bits()) {
			return some[0].Prefix
		}
	}
	return p
}
