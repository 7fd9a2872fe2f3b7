package evidence

import (
	"fmt"
	"strconv"
	"strings"
)

// Kind is a set of packets that a fault may hurt while it spares the rest.
type Kind uint8

// The kinds. OfDSCP gives one more for each class.
const (
	AnyKind Kind = iota
	// Large packets are those of padded flows. Their replies are small.
	Large
	Datagrams
	firstClass Kind = 64
)

// MaxDSCP is the highest DSCP.
const MaxDSCP = 63

// OfDSCP returns the kind of the packets that bear a DSCP.
func OfDSCP(dscp uint8) Kind { return firstClass + Kind(dscp&MaxDSCP) }

// DSCP returns the class that the flow's packets are marked with.
func (f *Flow) DSCP() uint8 { return f.Class >> 2 }

// Class returns the traffic class byte of a kind that OfDSCP gave, and 0 for any other.
func (k Kind) Class() uint8 { return uint8(max(k, firstClass)-firstClass) << 2 }

// Has reports whether the flow's packets are of the kind.
func (k Kind) Has(f *Flow) bool {
	switch k {
	case AnyKind:
		return true
	case Large:
		return f.Size != 0
	case Datagrams:
		return f.Proto == UDP
	}
	return k == OfDSCP(f.DSCP())
}

// String returns the kind's code in the API: "large", "udp", "dscp-18", or "" for any.
func (k Kind) String() string {
	switch k {
	case AnyKind:
		return ""
	case Large:
		return "large"
	case Datagrams:
		return "udp"
	}
	return "dscp-" + strconv.Itoa(int(k-firstClass))
}

// Packets names the kind in words, as in "Only full-sized packets suffer".
func (k Kind) Packets() string {
	switch k {
	case AnyKind:
		return "all packets"
	case Large:
		return "full-sized packets"
	case Datagrams:
		return "UDP packets"
	}
	dscp := uint8(k - firstClass)
	if name := dscpName(dscp); name != "" {
		return fmt.Sprintf("packets with DSCP %d (%s)", dscp, name)
	}
	return fmt.Sprintf("packets with DSCP %d", dscp)
}

// MarshalText implements encoding.TextMarshaler.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. It takes a class by its name too, as in "af21".
func (k *Kind) UnmarshalText(text []byte) error {
	code := strings.ToLower(string(text))
	for _, known := range [...]Kind{AnyKind, Large, Datagrams} {
		if code == known.String() {
			*k = known
			return nil
		}
	}
	for dscp := range uint8(MaxDSCP + 1) {
		if class := OfDSCP(dscp); code == class.String() || code == strings.ToLower(dscpName(dscp)) {
			*k = class
			return nil
		}
	}
	return fmt.Errorf("%.40q is no kind of packet; write udp, a class such as af21 or ef, or dscp-0 to dscp-63", text)
}

// dscpName returns a class's name in RFC 2474, 2597 or 3246, or "".
func dscpName(dscp uint8) string {
	switch class, drop := dscp/8, dscp%8; {
	case dscp == 46:
		return "EF"
	case drop == 0:
		return fmt.Sprint("CS", class)
	case class >= 1 && class <= 4 && drop%2 == 0:
		return fmt.Sprintf("AF%d%d", class, drop/2)
	}
	return ""
}
