package plan

import (
	"encoding/binary"
	"fmt"
	"math"
	"net/netip"
	"sync"

	"github.com/cespare/xxhash/v2"

	"hopscope/internal/base/fields"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// An encoded update is a version byte, a byte with a bit for each part that is
// present, and those parts. A flow's rate takes three bytes and an IPv4 lease seven.
const formatVersion = 1

const (
	hasAssignment = 1 << iota
	hasCoverage
	hasFocus
	// Pins follow their focus, and loans follow those.
	hasPins
	hasLoans
)

// Round returns the rate that survives encoding: r less at most 0.8%.
func Round(r float32) float32 { return math.Float32frombits(math.Float32bits(r) &^ 0xffff) }

// Append encodes u at the end of dst. The rates in lists are rounded by Round.
func Append(dst []byte, u Update) []byte {
	w := writer(append(dst, formatVersion, 0))
	if u.Assignment != nil {
		w[len(dst)+1] |= hasAssignment
		w.assignment(u.Assignment)
	}
	if u.Coverage != nil {
		w[len(dst)+1] |= hasCoverage
		w.coverage(u.Coverage)
	}
	if u.Focus != nil {
		w[len(dst)+1] |= hasFocus
		w.focus(u.Focus)
	}
	if u.Focus != nil && len(u.Focus.Pins) > 0 {
		w[len(dst)+1] |= hasPins
		writeList(&w, u.Focus.Pins, w.pin)
	}
	if u.Focus != nil && len(u.Focus.Loans) > 0 {
		w[len(dst)+1] |= hasLoans
		writeList(&w, u.Focus.Loans, w.loan)
	}
	return w
}

// Digest returns the version of a part, given alone and with its Version unset.
func Digest(part Update) uint64 {
	buf, _ := scratch.Get().(*[]byte)
	defer scratch.Put(buf)
	*buf = Append((*buf)[:0], part)
	return xxhash.Sum64(*buf) | 1
}

var scratch = sync.Pool{New: func() any { return new([]byte) }}

type writer []byte

func (w *writer) uint(v uint64)   { *w = binary.AppendUvarint(*w, v) }
func (w *writer) fixed(v uint64)  { *w = binary.LittleEndian.AppendUint64(*w, v) }
func (w *writer) float(v float64) { w.fixed(math.Float64bits(v)) }

func (w *writer) rate(r float32) {
	*w = binary.LittleEndian.AppendUint16(*w, uint16(math.Float32bits(r)>>16))
}

func (w *writer) addr(a netip.Addr) { *w = fields.AppendAddr(*w, a) }

func (w *writer) pin(p Pin) {
	var listed byte
	if p.Listed {
		listed = 1
	}
	*w = append(evidence.AppendFlow(*w, p.Flow), listed)
}

func (w *writer) prefix(p netip.Prefix) {
	w.addr(p.Addr())
	*w = append(*w, byte(p.Bits()))
}

func (w *writer) lease(l Lease) {
	w.addr(l.Addr)
	w.rate(l.Rate)
}

func writeList[T any](w *writer, items []T, write func(T)) {
	w.uint(uint64(len(items)))
	for _, item := range items {
		write(item)
	}
}

func (w *writer) assignment(a *Assignment) {
	w.fixed(a.Version)
	writeList(w, a.Targets, func(t Target) {
		w.prefix(t.Prefix)
		w.addr(t.Addr)
		w.float(t.Weight)
	})
	writeList(w, a.Peers, func(p netip.AddrPort) {
		w.addr(p.Addr())
		w.uint(uint64(p.Port()))
	})
	writeList(w, a.Fleet, w.addr)
	writeList(w, a.Forbidden, w.prefix)
}

func (w *writer) coverage(c *Coverage) {
	w.fixed(c.Version)
	w.float(c.NewFlowRate)
	w.float(c.HopRate)
	w.float(c.SilentRate)
	w.float(c.TargetRate)
	var last evidence.Ref
	writeList(w, c.Rates, func(r FlowRate) {
		w.uint(uint64(r.Flow - last))
		w.rate(r.Rate)
		last = r.Flow
	})
	writeList(w, c.Leases, w.lease)
	writeList(w, c.Notes, w.note)
}

func (w *writer) note(n Note) {
	w.uint(uint64(n.Flow))
	*w = append(*w, n.TTL, byte(n.Kind), n.AnchorTTL, n.Span)
	w.addr(n.Addr)
	w.addr(n.Anchor)
	w.addr(n.Next)
	w.uint(uint64(n.Stamp))
}

func (w *writer) focus(f *Focus) {
	w.fixed(f.Version)
	w.uint(uint64(f.Restate))
	writeList(w, f.Orders, w.order)
	writeList(w, f.Extra, w.lease)
}

func (w *writer) order(o Order) {
	w.uint(uint64(o.Flow))
	w.rate(o.Rate)
	w.uint(uint64(o.Retrace))
	*w = append(*w, o.TTL, o.Siblings)
}

// Decode reads what Append wrote. It keeps no reference to data.
func Decode(data []byte) (Update, error) {
	var u Update
	r := reader{fields.NewReader(data)}
	r.Version(formatVersion)
	parts := r.Byte()
	if parts&hasAssignment != 0 {
		u.Assignment = r.assignment()
	}
	if parts&hasCoverage != 0 {
		u.Coverage = r.coverage()
	}
	if parts&hasFocus != 0 {
		if u.Focus = r.focus(); parts&hasPins != 0 {
			u.Focus.Pins = readList(&r, r.pin)
		}
		if parts&hasLoans != 0 {
			u.Focus.Loans = readList(&r, r.loan)
		}
	}
	if err := r.End(); err != nil {
		return Update{}, fmt.Errorf("bad plan: %w", err)
	}
	return u, nil
}

type reader struct{ fields.Reader }

func (r *reader) amount(v float64) float64 {
	if !(v >= 0 && v <= math.MaxFloat64) {
		r.Fail(fmt.Errorf("a rate or weight is %v", v))
	}
	return v
}

func (r *reader) float() float64 { return r.amount(r.Float()) }

func (r *reader) rate() float32 {
	bits := uint32(r.Uint16()) << 16
	return float32(r.amount(float64(math.Float32frombits(bits))))
}

func (r *reader) prefix() netip.Prefix { return netip.PrefixFrom(r.Addr(), int(r.Byte())) }
func (r *reader) lease() Lease         { return Lease{Addr: r.Addr(), Rate: r.rate()} }

func (r *reader) pin() Pin { return Pin{Flow: evidence.ReadFlow(&r.Reader), Listed: r.Byte() != 0} }

func readList[T any](r *reader, read func() T) []T {
	n := r.UpTo(len(r.Rest()), "a list's length")
	if n == 0 {
		return nil
	}
	items := make([]T, n)
	for i := range items {
		items[i] = read()
	}
	return items
}

func (r *reader) assignment() *Assignment {
	return &Assignment{
		Version:   r.Uint64(),
		Targets:   readList(r, func() Target { return Target{Prefix: r.prefix(), Addr: r.Addr(), Weight: r.float()} }),
		Peers:     readList(r, func() netip.AddrPort { return netip.AddrPortFrom(r.Addr(), uint16(r.Uvarint())) }),
		Fleet:     readList(r, r.Addr),
		Forbidden: readList(r, r.prefix),
	}
}

func (r *reader) coverage() *Coverage {
	c := &Coverage{Version: r.Uint64(), NewFlowRate: r.float(), HopRate: r.float(), SilentRate: r.float(), TargetRate: r.float()}
	var last evidence.Ref
	c.Rates = readList(r, func() FlowRate {
		last += evidence.Ref(r.Uvarint())
		return FlowRate{Flow: last, Rate: r.rate()}
	})
	c.Leases, c.Notes = readList(r, r.lease), readList(r, r.note)
	return c
}

func (r *reader) note() Note {
	return Note{
		Flow: evidence.Ref(r.Uvarint()), TTL: r.Byte(), Kind: NoteKind(r.Byte()), AnchorTTL: r.Byte(), Span: r.Byte(),
		Addr: r.Addr(), Anchor: r.Addr(), Next: r.Addr(), Stamp: clock.Time(r.Uvarint()),
	}
}

func (r *reader) focus() *Focus {
	f := &Focus{Version: r.Uint64(), Restate: clock.Time(r.Uvarint())}
	f.Orders, f.Extra = readList(r, r.order), readList(r, r.lease)
	return f
}

func (r *reader) order() Order {
	return Order{Flow: evidence.Ref(r.Uvarint()), Rate: r.rate(), Retrace: clock.Time(r.Uvarint()), TTL: r.Byte(), Siblings: r.Byte()}
}
