package shard

import (
	"net/netip"

	"hopscope/internal/shard/topo"
)

// prefixOf is Lists.Prefix for a destination on the map. A search of a long list waits for memory several times, so it keeps the answer's length.
func (s *Shard) prefixOf(id topo.DestID) netip.Prefix {
	dest := s.topo.Dests[id].IP.Addr()
	s.prefixBits = topo.Grown(s.prefixBits, len(s.topo.Dests))
	if bits := s.prefixBits[id]; bits != 0 {
		return netip.PrefixFrom(dest, int(bits)).Masked()
	}
	prefix := s.lists.Prefix(dest)
	// A few are probed at an address that lies outside them.
	if prefix.IsValid() && prefix == netip.PrefixFrom(dest, prefix.Bits()).Masked() {
		s.prefixBits[id] = uint8(prefix.Bits())
	}
	return prefix
}
