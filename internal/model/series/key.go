package series

import (
	"encoding/binary"
	"net/netip"
	"time"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
)

// Key says what a row is about. It is a Kind and then bytes, laid out so that the rows of one question sort together.
type Key string

// Kind is a key's first byte.
type Kind byte

// The kinds. They are stored, and so never change.
const (
	// Link is for the probes that crossed one.
	Link Kind = 'l'
	// Prefix is for those sent to one, and Site for those sent from one.
	Prefix Kind = 'p'
	Site   Kind = 's'
	// Network is for those that crossed an AS, wherever they were lost.
	Network Kind = 'n'
	// Watched says when any of those was answered.
	Watched Kind = 'w'
	// Route holds a whole RouteChange.
	Route Kind = 'r'
	// Blame says that a verdict has named a network.
	Blame Kind = 'b'
)

// Kind returns the key's.
func (k Key) Kind() Kind { return Kind(k[0]) }

func (k Key) body() *fields.Reader { return new(fields.NewReader([]byte(k[1:]))) }

func (k Kind) start() []byte { return append(make([]byte, 0, 40), byte(k)) }

// LinkKey puts far first, since near may be any address of its router. Near is unset on the step from an agent.
func LinkKey(near, far netip.Addr) Key {
	return Key(fields.AppendAddr(fields.AppendAddr(Link.start(), far), near))
}

// Ends undoes LinkKey.
func (k Key) Ends() (near, far netip.Addr) {
	in := k.body()
	far = in.Addr()
	return in.Addr(), far
}

// PrefixKey is a prefix's.
func PrefixKey(p netip.Prefix) Key {
	return Key(append(fields.AppendAddr(Prefix.start(), p.Masked().Addr()), byte(p.Bits())))
}

// Prefix undoes PrefixKey.
func (k Key) Prefix() netip.Prefix {
	in := k.body()
	return netip.PrefixFrom(in.Addr(), int(in.Byte()))
}

// SiteKey is a site's.
func SiteKey(name string) Key { return Key(Site) + Key(name) }

// Site undoes SiteKey.
func (k Key) Site() string { return string(k[1:]) }

// Of returns a network's key of the kind Network or Watched, or the start of its keys of the kind Blame.
func (k Kind) Of(asn uint32) Key { return Key(binary.BigEndian.AppendUint32(k.start(), asn)) }

// ASN undoes Of, and returns what follows the number.
func (k Key) ASN() (asn uint32, rest string) {
	return binary.BigEndian.Uint32([]byte(k[1:5])), string(k[5:])
}

// Span holds the keys from First up to Last, and those that start with Last.
type Span struct{ First, Last Key }

// Under returns the span of the keys that start with k.
func (k Key) Under() Span { return Span{k, k} }

// Past reports whether a key sorts after the span.
func (s Span) Past(key []byte) bool { return string(key[:min(len(key), len(s.Last))]) > string(s.Last) }

// Within returns the span of the kind's keys whose first address lies from first to last.
func (k Kind) Within(first, last netip.Addr) Span {
	return Span{Key(fields.AppendAddr(k.start(), first)), Key(fields.AppendAddr(k.start(), last))}
}

// RouteChange is a site's traffic to a prefix taking another AS path.
type RouteChange struct {
	// Time is that of the trace that showed it.
	Time   clock.Time   `json:"time"`
	Site   string       `json:"site"`
	Egress string       `json:"egress,omitempty"`
	Prefix netip.Prefix `json:"prefix"`
	Before []uint32     `json:"before"`
	After  []uint32     `json:"after"`
}

// Key starts as the prefix's does.
func (c *RouteChange) Key() Key {
	key := binary.AppendUvarint(append(Route.start(), PrefixKey(c.Prefix)[1:]...), uint64(c.Time/clock.Time(time.Millisecond)))
	for _, text := range []string{c.Site, c.Egress} {
		key = append(binary.AppendUvarint(key, uint64(len(text))), text...)
	}
	for _, path := range [][]uint32{c.Before, c.After} {
		key = binary.AppendUvarint(key, uint64(len(path)))
		for _, asn := range path {
			key = binary.AppendUvarint(key, uint64(asn))
		}
	}
	return Key(key)
}

// RouteChange undoes RouteChange.Key.
func (k Key) RouteChange() RouteChange {
	in := k.body()
	c := RouteChange{Prefix: netip.PrefixFrom(in.Addr(), int(in.Byte())), Time: clock.Time(in.Uvarint()) * clock.Time(time.Millisecond)}
	c.Site, c.Egress = string(takeSized(in)), string(takeSized(in))
	for _, path := range []*[]uint32{&c.Before, &c.After} {
		*path = make([]uint32, in.UpTo(len(in.Rest()), "networks"))
		for i := range *path {
			(*path)[i] = uint32(in.Uvarint())
		}
	}
	return c
}

func takeSized(in *fields.Reader) []byte { return in.Take(in.UpTo(len(in.Rest()), "bytes")) }
