package topo

import "hopscope/internal/base/flat"

func (k addrKey) hash() uint32 { return flat.HashAddr(k.ip, uint64(k.site)) }

// Hash is for a flat.Index.
func (t Tuple) Hash() uint32 {
	rest := uint64(t.SrcPort)<<48 | uint64(t.DstPort)<<32 | uint64(t.Label)
	return flat.Hash(uint64(addrKey{ip: t.Src}.hash())<<32|uint64(addrKey{ip: t.Dst}.hash()), rest, uint64(t.Size)<<16|uint64(t.Proto)<<8|uint64(t.Class))
}

func (k linkKey) hash() uint32 { return flat.Hash(uint64(k), 0, 0) }

func (m *Map) findAddr(key addrKey) AddrID {
	return m.addrs.Find(key.hash(), func(id AddrID) bool { return m.Addrs[id].IP == key.ip && m.Addrs[id].Site == key.site })
}

func (m *Map) findDest(ip IP) DestID {
	return m.dests.Find(addrKey{ip: ip}.hash(), func(id DestID) bool { return m.Dests[id].IP == ip })
}

func (m *Map) findLink(key linkKey) LinkID {
	return m.links.Find(key.hash(), func(id LinkID) bool { return m.Links[id].key() == key })
}
