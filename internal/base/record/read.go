package record

import (
	"hash/maphash"
	"net/netip"
	"reflect"
	"sync/atomic"
	"unsafe"

	"hopscope/internal/base/fields"
)

type reader struct{ fields.Reader }

func (r *reader) read(s steps, value unsafe.Pointer) {
	for i := range s {
		step := &s[i]
		switch p := unsafe.Add(value, step.offset); step.kind {
		case reflect.Uint8:
			copy(bytesAt(p, step.size), r.Take(int(step.size)))
		case reflect.Uint16:
			*(*uint16)(p) = uint16(r.Uvarint())
		case reflect.Uint32:
			*(*uint32)(p) = uint32(r.Uvarint())
		case reflect.Uint64:
			*(*uint64)(p) = r.Uvarint()
		case reflect.Uint:
			*(*uint)(p) = uint(r.Uvarint())
		case reflect.Int16:
			*(*int16)(p) = int16(r.Varint())
		case reflect.Int32:
			*(*int32)(p) = int32(r.Varint())
		case reflect.Int64:
			*(*int64)(p) = r.Varint()
		case reflect.Int:
			*(*int)(p) = int(r.Varint())
		case reflect.String:
			*(*string)(p) = shared(r.Take(r.length()))
		case kindAddr:
			*(*netip.Addr)(p) = r.addr()
		case kindPrefix:
			*(*netip.Prefix)(p) = netip.PrefixFrom(r.addr(), int(r.Byte()))
		case kindAddrPort:
			*(*netip.AddrPort)(p) = netip.AddrPortFrom(r.addr(), r.Uint16())
		case reflect.Pointer:
			if r.Byte() != 0 {
				*(*unsafe.Pointer)(p) = r.fresh(step.of.Elem(), step.elem).UnsafePointer()
			}
		case reflect.Slice:
			r.readSlice(step, p)
		case reflect.Map:
			r.readMap(step, p)
		case kindDropped:
			r.fresh(step.of, step.elem)
		}
	}
}

// Names of agents and sites come again in every flow. recent holds the last short string with each hash, so that most share one copy.
var (
	recent     [1 << 15]atomic.Pointer[string]
	recentSeed = maphash.MakeSeed()
)

func shared(data []byte) string {
	const longestName = 64
	if len(data) == 0 || len(data) > longestName {
		return string(data)
	}
	slot := &recent[maphash.Bytes(recentSeed, data)%uint64(len(recent))]
	if known := slot.Load(); known != nil && *known == string(data) {
		return *known
	}
	fresh := string(data)
	slot.Store(&fresh)
	return fresh
}

// length keeps damaged data from taking all memory: nothing is written in less than a byte.
func (r *reader) length() int { return r.UpTo(len(r.Rest()), "a length") }

// fresh returns a pointer to the next value.
func (r *reader) fresh(t reflect.Type, s *steps) reflect.Value {
	value := reflect.New(t)
	r.read(*s, value.UnsafePointer())
	return value
}

func (r *reader) addr() (a netip.Addr) {
	if data := r.Take(r.length()); len(data) == 4 {
		return netip.AddrFrom4([4]byte(data))
	} else if err := a.UnmarshalBinary(data); err != nil {
		r.Fail(err)
	}
	return a
}

func (r *reader) readSlice(s *step, p unsafe.Pointer) {
	n := r.length()
	if n == 0 {
		return
	}
	reflect.NewAt(s.of, p).Elem().Grow(n)
	// With room to spare, those who share a slice would append over each other.
	list := (*slice)(p)
	if list.len, list.cap = n, n; s.elem.isRun(s.size) {
		copy(bytesAt(list.data, uintptr(n)*s.size), r.Take(n*int(s.size)))
		return
	}
	for i := range uintptr(n) {
		r.read(*s.elem, unsafe.Add(list.data, i*s.size))
	}
}

func (r *reader) readMap(s *step, p unsafe.Pointer) {
	n := r.length() - 1
	if n < 0 {
		return
	}
	m, key, value := reflect.MakeMapWithSize(s.of, n), reflect.New(s.of.Key()).Elem(), reflect.New(s.of.Elem()).Elem()
	for range n {
		r.read(*s.key, key.Addr().UnsafePointer())
		r.read(*s.elem, value.Addr().UnsafePointer())
		m.SetMapIndex(key, value)
		key.SetZero()
		value.SetZero()
	}
	reflect.NewAt(s.of, p).Elem().Set(m)
}
