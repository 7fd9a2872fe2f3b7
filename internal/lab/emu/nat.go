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
	bindings, older map[binding]endpoint
}

// endpoint is an IPv4 address and a port in one word, which keeps the tables small and free of pointers.
type endpoint uint64

func endpointOf(addr netip.Addr, port uint16) endpoint {
	return endpoint(foldAddr(addr)<<16 | uint64(port))
}

func (e endpoint) addrPort() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{byte(e >> 40), byte(e >> 32), byte(e >> 24), byte(e >> 16)}), uint16(e))
}

// binding is a public port, as used toward one remote address.
type binding = endpoint

// bind returns the public port of a flow. It is a hash of the private one
// unless that is taken, so it rarely depends on the order of packets.
func (n *nat) bind(f *evidence.Flow) uint16 {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.bindings == nil || len(n.bindings) == maxBindings {
		n.bindings, n.older = map[binding]endpoint{}, n.bindings
	}
	private := endpointOf(f.Src, f.SrcPort)
	d := dice(mix(foldAddr(f.Src), uint64(f.SrcPort)))
	const attempts = 16
	var b binding
	for range attempts {
		b = endpointOf(f.Dst, firstNATPort+uint16(below(d.roll(), natPorts)))
		if holder, taken := n.bindings[b]; holder == private {
			return uint16(b)
		} else if !taken {
			break
		}
	}
	n.bindings[b] = private
	return uint16(b)
}

func (n *nat) lookup(b binding) (netip.AddrPort, bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	private, ok := n.bindings[b]
	if !ok {
		private, ok = n.older[b]
	}
	return private.addrPort(), ok
}

// refuses reports whether a packet bears an address that the NAT could not take a reply back to. n may be nil.
func (n *nat) refuses(t *trip) bool { return n != nil && t.borrowed && t.Flow.Src.Is4() }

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
	private, ok := n.lookup(endpointOf(t.Flow.Dst, t.Flow.SrcPort))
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
	private, ok := n.lookup(endpointOf(quote.Flow.Dst, quote.Flow.SrcPort))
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
