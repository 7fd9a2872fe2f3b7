package plan

import "net/netip"

// First returns the address at which the target is probed: its own, or else the one where the search of its prefix starts.
// Several targets may have the same, which then stands for them all.
func (t Target) First() netip.Addr {
	switch start := t.Prefix.Masked().Addr(); {
	case t.Addr.IsValid():
		return t.Addr
	case t.Prefix.IsSingleIP():
		return start
	default:
		return start.Next()
	}
}
