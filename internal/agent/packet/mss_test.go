package packet

import (
	"bytes"
	"net/netip"
	"testing"

	"hopscope/internal/model/evidence"
)

// A common rule against floods drops SYNs that have none.
func TestASYNHasAnMSSAsARealOneDoes(t *testing.T) {
	for addr, want := range map[string][]byte{"192.0.2.1": {2, 4, 0x05, 0xb4}, "2001:db8::1": {2, 4, 0x05, 0xa0}} {
		src := netip.MustParseAddr(addr)
		syn := AppendProbe(nil, &evidence.Flow{Src: src, Dst: src.Next(), Proto: evidence.TCP, SrcPort: 61000, DstPort: 443}, 64, 7)
		if len(syn) != SYNLen(src.Is6()) || !bytes.HasSuffix(syn, want) {
			t.Errorf("%s: %x", addr, syn)
		}
		var p Packet
		if err := p.Parse(PadSegment(syn, 1500)); err != nil || !p.Verify() || len(p.Payload) != 1500-SYNLen(src.Is6()) {
			t.Errorf("%s: padded, it has %d bytes of payload: %v", addr, len(p.Payload), err)
		}
	}
}
