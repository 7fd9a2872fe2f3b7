package emu

import (
	"bytes"
	"encoding/binary"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/model/evidence"
)

// padded returns a probe of the given length.
func padded(t *testing.T, f evidence.Flow, ttl uint8, size int) []byte {
	t.Helper()
	b := packet.AppendProbe(nil, &f, ttl, 9)
	for len(b) < size {
		b = append(b, byte(len(b)))
	}
	header := 20
	if binary.BigEndian.PutUint16(b[2:], uint16(len(b))); f.Src.Is6() {
		header = 40
		binary.BigEndian.PutUint32(b[2:], uint32(len(b)-header))
	}
	if f.Proto == evidence.UDP {
		binary.BigEndian.PutUint16(b[header+4:], uint16(len(b)-header))
	}
	var p packet.Packet
	if err := p.Parse(b); err != nil {
		t.Fatal(err)
	}
	p.SetSource(f.Src, f.SrcPort)
	return b
}

func TestLossMatchesOnlySomePackets(t *testing.T) {
	const udp, tcp, icmp = evidence.UDP, evidence.TCP, evidence.ICMP
	for _, c := range []struct {
		fields string
		proto  evidence.Proto
		dscp   uint8
		size   int
		lost   bool
	}{
		{"link: sm, min_bytes: 1400", udp, 0, 1399, false},
		{"link: sm, min_bytes: 1400", udp, 0, 1400, true},
		{"link: dk, min_bytes: 1400", udp, 0, 1500, false},
		{"link: dk, min_bytes: 1400", icmp, 0, 1500, true},
		{"link: sm, dscp: 46", tcp, 46, 0, true},
		{"link: sm, dscp: 46", tcp, 0, 0, false},
		{"link: sm, dscp: 0", tcp, 0, 0, true},
		{"link: sm, dscp: 0", tcp, 46, 0, false},
		{"link: dk, dscp: 46", tcp, 46, 0, true},
		{"link: dk, dscp: 46", udp, 46, 0, false},
		{"link: sm, proto: tcp", tcp, 0, 0, true},
		{"link: sm, proto: tcp", udp, 0, 0, false},
		{"link: dk, proto: icmp", udp, 0, 0, true},
		{"link: sm, proto: udp, min_bytes: 1000", icmp, 0, 1500, false},
	} {
		for _, dst := range []string{"10.9.0.1", "fd09::1"} {
			f := flowTo(dst, c.proto)
			f.Class = c.dscp << 2
			got, accepted := replies(t, build(t, "events", "{kind: link_loss, loss: 1, "+c.fields+"}"), padded(t, f, 64, c.size))
			if !accepted || (len(got) == 0) != c.lost {
				t.Errorf("%+v to %s: %d replies", c, dst, len(got))
			}
		}
	}
}

func TestLargePacketsAreQuotedAsRoutersDo(t *testing.T) {
	for name, c := range map[string]struct {
		dst, router string
		quoted      int
	}{
		"ipv4":       {"10.9.0.1", "", 548},
		"ipv6":       {"fd09::1", "short_quotes: true", 1232},
		"short":      {"10.9.0.1", "short_quotes: true", 28},
		"with label": {"10.9.0.1", "label_switched: true", 128},
	} {
		for _, proto := range []evidence.Proto{evidence.UDP, evidence.TCP, evidence.ICMP} {
			for _, site := range []string{"", "nat: 10.6.0.1"} {
				probe := padded(t, flowTo(c.dst, proto), 2, 1500)
				got, _ := replies(t, build(t, "m", c.router, "near", site), probe)
				if len(got) != 1 {
					t.Fatalf("%s, %v, %q: %d replies", name, proto, site, len(got))
				}
				quote := got[0].Payload
				if got[0].Extensions(new(packet.Extensions)) {
					quote = quote[:128]
				}
				packet.SetTTL(probe, 1)
				if site != "" && proto == evidence.UDP && c.dst == "10.9.0.1" {
					copy(probe[26:28], quote[26:]) // The NAT leaves this checksum as it was outside.
				}
				if !bytes.Equal(quote, probe[:c.quoted]) {
					t.Errorf("%s, %v, %q: quoted %d bytes\n%x\nof\n%x", name, proto, site, len(quote), quote[:28], probe[:28])
				}
			}
		}
	}
}
