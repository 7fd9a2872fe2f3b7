package scenario

import (
	"encoding/json"
	"errors"

	"hopscope/internal/model/evidence"
)

// Match picks the packets that a link_loss hurts, replies as well as probes.
// A packet must meet every field that is set, so the zero value picks all.
type Match struct {
	// MinBytes is the least length of the whole IP packet.
	MinBytes uint16 `json:"min_bytes,omitempty"`
	DSCP     DSCP   `json:"dscp,omitzero"`
	Proto    Proto  `json:"proto,omitempty"`
}

// Matches reports whether a packet of the flow, of this many bytes, is picked.
func (m Match) Matches(f *evidence.Flow, bytes int) bool {
	return bytes >= int(m.MinBytes) && (!m.DSCP.Set || m.DSCP.Code == f.Class>>2) && (m.Proto == 0 || evidence.Proto(m.Proto) == f.Proto)
}

// DSCP is a code point, or none. Code 0 is best effort, and so cannot stand for none.
type DSCP struct {
	Code uint8
	Set  bool
}

const maxDSCP = 63

// MarshalJSON writes the number.
func (d DSCP) MarshalJSON() ([]byte, error) { return json.Marshal(d.Code) }

// UnmarshalJSON reads a number. Null is none.
func (d *DSCP) UnmarshalJSON(text []byte) error {
	var code *float64
	if json.Unmarshal(text, &code) != nil || code != nil && (*code < 0 || *code > maxDSCP || *code != float64(int(*code))) {
		return errors.New("want a whole number from 0 to 63")
	}
	if *d = (DSCP{}); code != nil {
		*d = DSCP{Code: uint8(*code), Set: true}
	}
	return nil
}

// Proto is an IP protocol, or 0 for any. In a file it is a name, and icmp covers both IP versions.
type Proto evidence.Proto

// MarshalText writes the name.
func (p Proto) MarshalText() ([]byte, error) { return []byte(evidence.Proto(p).String()), nil }

// UnmarshalText reads a name. The empty one is any.
func (p *Proto) UnmarshalText(name []byte) error {
	for _, proto := range [...]evidence.Proto{0, evidence.UDP, evidence.TCP, evidence.ICMP} {
		if proto.String() == string(name) {
			*p = Proto(proto)
			return nil
		}
	}
	return errors.New("want udp, tcp or icmp")
}

// match refuses a Match on any other event, which would otherwise hurt every packet without a word.
func (c *checker) match(e *Event) {
	c.within("dscp", float64(e.DSCP.Code), maxDSCP)
	if e.Match != (Match{}) && e.Kind != LinkLoss {
		c.fail("kind", "is %q; only link_loss takes min_bytes, dscp or proto", e.Kind)
	}
}
