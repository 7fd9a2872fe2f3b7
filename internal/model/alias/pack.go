package alias

import (
	"encoding/binary"
	"net/netip"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/evidence"
)

// Packed is a View as bytes. A view is sent, saved and kept far more often than it is read,
// and in this form each of those is a plain copy, with no pointers for the collector to follow.
type Packed struct {
	// Steps is how many the view has.
	Steps int
	Bytes []byte
	// Gateways are the view's, which are few.
	Gateways []Gateway
}

// Pack copies the view.
func (v *View) Pack() *Packed {
	var b []byte
	numbers := func(ns ...uint64) {
		for _, n := range ns {
			b = binary.AppendUvarint(b, n)
		}
	}
	numbers(uint64(len(v.Sites)), uint64(len(v.Addrs)), uint64(len(v.Tests)))
	for _, site := range v.Sites {
		numbers(uint64(len(site)))
		b = append(b, site...)
	}
	for i := range v.Addrs {
		a := &v.Addrs[i]
		b = fields.AppendAddr(b, a.Addr)
		numbers(uint64(len(a.Hosts)))
		for _, host := range a.Hosts {
			b = fields.AppendAddr(b, host)
		}
		for _, sites := range a.Back {
			numbers(sites[:]...)
		}
		for _, mark := range a.Beyond {
			numbers(uint64(mark))
		}
	}
	for _, s := range v.Steps {
		numbers(uint64(s.Near), uint64(s.Far), uint64(s.Flows))
		numbers(s.Sites[:]...)
	}
	for _, t := range v.Tests {
		b = append(fields.AppendAddr(fields.AppendAddr(b, t.Addr), t.Other), byte(t.Finding))
	}
	return &Packed{len(v.Steps), b, v.Gateways}
}

// Unpack undoes Pack. The zero Packed is an empty view. It panics on bytes that Pack did not write.
func (p *Packed) Unpack() *View {
	if len(p.Bytes) == 0 {
		return new(View)
	}
	in := fields.NewReader(p.Bytes)
	count := func() int { return in.UpTo(len(in.Rest()), "a count") }
	sites := func(set *SiteSet) {
		for i := range set {
			set[i] = in.Uvarint()
		}
	}
	v := &View{Sites: make([]string, count()), Addrs: make([]Address, count()), Tests: make([]evidence.AliasTest, count()), Steps: make([]Step, p.Steps)}
	v.Gateways = p.Gateways
	for i := range v.Sites {
		v.Sites[i] = string(in.Take(count()))
	}
	for i := range v.Addrs {
		a := &v.Addrs[i]
		a.Addr = in.Addr()
		a.Hosts = make([]netip.Addr, count())
		for j := range a.Hosts {
			a.Hosts[j] = in.Addr()
		}
		for j := range a.Back {
			sites(&a.Back[j])
		}
		for j := range a.Beyond {
			a.Beyond[j] = uint32(in.Uvarint())
		}
	}
	for i := range v.Steps {
		v.Steps[i] = Step{Near: uint32(in.Uvarint()), Far: uint32(in.Uvarint()), Flows: uint32(in.Uvarint())}
		sites(&v.Steps[i].Sites)
	}
	for i := range v.Tests {
		v.Tests[i] = evidence.AliasTest{Addr: in.Addr(), Other: in.Addr(), Finding: evidence.Finding(in.Byte())}
	}
	if err := in.End(); err != nil {
		panic(err)
	}
	return v
}
