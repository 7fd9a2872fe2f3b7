package shard

import (
	"slices"

	"hopscope/internal/shard/topo"
)

// A network that is only ever seen past silent hops must be the first on one in so many of a site's flows to count as its provider.
const hiddenProviderOneIn = 50

// providers returns, for each of some flows of a site, the first network that is not the site's own, or 0 if that is not known.
// Silence may be a border that never answers, or lost replies that hide a whole network. The other flows tell which.
func (s *Shard) providers(flows []topo.FlowID, networkOf []uint32) []uint32 {
	firsts, adjacent, count := make([]uint32, len(flows)), map[uint32]bool{0: true}, map[uint32]int{}
	for i, id := range flows {
		s.eachNetwork(id, networkOf, func(asn uint32, pastSilence bool) bool {
			firsts[i], adjacent[asn], count[asn] = asn, adjacent[asn] || !pastSilence, count[asn]+1
			return false
		})
	}
	if !slices.ContainsFunc(firsts, func(asn uint32) bool { return !adjacent[asn] }) {
		return firsts
	}
	behind := map[uint32]bool{}
	for i, id := range flows {
		s.eachNetwork(id, networkOf, func(asn uint32, _ bool) bool {
			behind[asn] = behind[asn] || asn != firsts[i]
			return true
		})
	}
	for i, asn := range firsts {
		if !adjacent[asn] && (behind[asn] || count[asn]*hiddenProviderOneIn < len(flows)) {
			firsts[i] = 0
		}
	}
	return firsts
}

// eachNetwork gives the network of each hop outside the site's own, and whether any hop since that was silent, until more is false.
func (s *Shard) eachNetwork(id topo.FlowID, networkOf []uint32, give func(asn uint32, pastSilence bool) (more bool)) {
	f, pastSilence := &s.topo.Flows[id], false
	own, _ := s.lists.Network(f.Tuple.Src.Addr())
	for _, l := range f.Path.Links() {
		link := &s.topo.Links[l]
		asn := networkOf[link.Far]
		switch pastSilence = pastSilence || link.Hidden > 0; asn {
		case 0:
		case own.ASN:
			pastSilence = false
		default:
			if !give(asn, pastSilence) {
				return
			}
		}
	}
}
