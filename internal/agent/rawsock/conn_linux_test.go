package rawsock

import (
	"net/netip"
	"testing"

	"golang.org/x/net/bpf"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/evidence"
)

func TestFilterLeavesOtherTrafficAlone(t *testing.T) {
	for _, addr := range []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")} {
		// The first two instructions read the packet's type, which only the kernel knows.
		vm, err := bpf.NewVM(filter(addr.Is6(), Options{FirstPort: 61000, ReflectPort: 8620})[2:])
		if err != nil {
			t.Fatal(err)
		}
		for _, proto := range []evidence.Proto{evidence.TCP, evidence.UDP, evidence.ICMP} {
			for port, ours := range map[uint16]bool{22: false, 8620: true, 60999: false, 61000: true, 65535: true} {
				f := evidence.Flow{Src: addr, Dst: addr.Next(), Proto: proto, SrcPort: 62000, DstPort: port}
				if n, err := vm.Run(packet.AppendProbe(nil, &f, 9, 1)); err != nil || (n > 0) != (ours && proto != evidence.ICMP) {
					t.Errorf("%+v: kept %d bytes, %v", f, n, err)
				}
			}
		}
		for _, c := range []struct {
			sentWith, backWith uint16
			ours               bool
		}{{62000, 62000, true}, {62000, 7, true}, {7, 7, false}} {
			var ping packet.Packet
			probe := packet.AppendProbe(nil, &evidence.Flow{Src: addr, Dst: addr.Next(), Proto: evidence.ICMP, SrcPort: c.sentWith, DstPort: 1}, 9, 1)
			if err := ping.Parse(probe); err != nil {
				t.Fatal(err)
			}
			ping.SetSource(addr, c.backWith)
			if n, err := vm.Run(packet.AppendAnswer(nil, &ping, 9)); err != nil || (n > 0) != c.ours {
				t.Errorf("the reply to a ping %+v: kept %d bytes, %v", c, n, err)
			}
			if n, err := vm.Run(packet.AppendError(nil, packet.TimeExceeded, addr.Next(), 9, probe, nil)); err != nil || n == 0 {
				t.Errorf("an ICMP error: kept %d bytes, %v", n, err)
			}
		}
		// The host's NAT has yet to put the port back.
		back := evidence.Flow{Src: addr, Dst: addr.Next(), Proto: evidence.UDP, SrcPort: 8620, DstPort: 2000}
		if n, err := vm.Run(packet.AppendStamp(nil, &back, 9, new(packet.Stamp), nil)); err != nil || n == 0 {
			t.Errorf("a STAMP reply to %v: kept %d bytes, %v", back.Dst, n, err)
		}
	}
}

func TestSourceFollowsTheRoute(t *testing.T) {
	if loopback := netip.MustParseAddr("127.0.0.1"); Source(loopback) != loopback {
		t.Errorf("got %v", Source(loopback))
	}
}
