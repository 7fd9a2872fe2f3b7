package emu

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"sync"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/evidence"
)

const (
	firstNATPort, natPorts = 1024, 65536 - 1024
	// maxBindings is when a NAT starts to forget its older half.
	maxBindings = 1 << 19
)

// nat hides a site's agents behind one IPv4 address.
type nat struct {
	addr netip.Addr

	mu              sync.Mutex
	bindings, older map[binding]netip.AddrPort
}

// binding is a public port, as used toward one remote address.
type binding struct {
	remote netip.Addr
	port   uint16
}

// bind returns the public port of a flow. It is a hash of the private one
// unless that is taken, so it rarely depends on the order of packets.
func (n *nat) bind(f *evidence.Flow) uint16 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.bindings == nil || len(n.bindings) == maxBindings {
		n.bindings, n.older = map[binding]netip.AddrPort{}, n.bindings
	}
	private := netip.AddrPortFrom(f.Src, f.SrcPort)
	d := dice(mix(foldAddr(f.Src), uint64(f.SrcPort)))
	const attempts = 16
	var b binding
	for range attempts {
		b = binding{f.Dst, firstNATPort + uint16(below(d.roll(), natPorts))}
		if holder, taken := n.bindings[b]; !taken || holder == private {
			break
		}
	}
	n.bindings[b] = private
	return b.port
}

func (n *nat) lookup(b binding) (private netip.AddrPort, ok bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if private, ok = n.bindings[b]; !ok {
		private, ok = n.older[b]
	}
	return private, ok
}

// translate rewrites a packet that leaves the site. n may be nil.
func (n *nat) translate(t *trip) {
	if n != nil && t.Flow.Src.Is4() {
		t.SetSource(n.addr, n.bind(&t.Flow))
		t.hash = hashFlow(&t.Flow)
	}
}

// restore readdresses a packet that comes back, and reports whether it was expected.
func (n *nat) restore(t *trip) bool {
	if t.bytes(); t.Kind.IsError() {
		return n.restoreError(t)
	}
	// Reversing leaves checksums right, and lets SetSource set the destination.
	reverse(&t.Packet)
	private, ok := n.lookup(binding{t.Flow.Dst, t.Flow.SrcPort})
	if ok {
		t.SetSource(private.Addr(), private.Port())
		reverse(&t.Packet)
	}
	return ok
}

// restoreError mends the quote too. Like many real NATs it leaves a quoted
// UDP checksum as it was outside, which is how probers notice one.
func (n *nat) restoreError(t *trip) bool {
	var quote packet.Packet
	if quote.ParseQuote(slices.Clone(t.Payload)) != nil {
		return false
	}
	private, ok := n.lookup(binding{quote.Flow.Dst, quote.Flow.SrcPort})
	if !ok {
		return false
	}
	outside := quote.Checksum
	quote.SetQuotedSource(private.Addr(), private.Port())
	if quote.Kind == packet.Datagram {
		binary.BigEndian.PutUint16(transport(&quote)[6:], outside)
	}
	if t.Kind == packet.Unreachable {
		return t.load(quoteInFull(packet.AppendProhibited(nil, t.Flow.Src, t.ttl, quote.Raw), &quote))
	}
	ext := new(packet.Extensions)
	if !t.Extensions(ext) {
		return t.load(quoteInFull(packet.AppendError(nil, t.Kind, t.Flow.Src, t.ttl, quote.Raw, nil), &quote))
	}
	return t.load(packet.AppendError(nil, t.Kind, t.Flow.Src, t.ttl, quote.Raw, ext))
}

func transport(p *packet.Packet) []byte { return p.Raw[p.Raw[0]&0x0f*4:] }

// reverse swaps an IPv4 packet's addresses, and its ports if it has any.
func reverse(p *packet.Packet) {
	swapHalves := func(b []byte) {
		for i := range len(b) / 2 {
			b[i], b[len(b)/2+i] = b[len(b)/2+i], b[i]
		}
	}
	swapHalves(p.Raw[12:20])
	if p.Flow.Proto != evidence.ICMP {
		swapHalves(transport(p)[:4])
	}
	// The packet parsed before, and its lengths are unchanged.
	_ = p.Parse(p.Raw)
}
