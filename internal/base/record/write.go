package record

import (
	"encoding/binary"
	"net/netip"
	"reflect"
	"unsafe"
)

// slice is how the runtime lays one out.
type slice struct {
	data     unsafe.Pointer
	len, cap int
}

func bytesAt(p unsafe.Pointer, n uintptr) []byte { return unsafe.Slice((*byte)(p), n) }

// pieceBytes is about how much of a value Stream holds at a time.
const pieceBytes = 256 << 10

// A drain takes what has been written so far. A nil one takes nothing.
type drain func([]byte)

func (d drain) ifFull(b []byte) []byte {
	if len(b) < pieceBytes || d == nil {
		return b
	}
	d(b)
	return b[:0]
}

func (s steps) write(b []byte, value unsafe.Pointer, out drain) []byte {
	for i := range s {
		step := &s[i]
		switch p := unsafe.Add(value, step.offset); step.kind {
		case reflect.Uint8:
			b = appendRun(b, p, step.size)
		case reflect.Uint16:
			b = binary.AppendUvarint(b, uint64(*(*uint16)(p)))
		case reflect.Uint32:
			b = binary.AppendUvarint(b, uint64(*(*uint32)(p)))
		case reflect.Uint64:
			b = binary.AppendUvarint(b, *(*uint64)(p))
		case reflect.Uint:
			b = binary.AppendUvarint(b, uint64(*(*uint)(p)))
		case reflect.Int16:
			b = binary.AppendVarint(b, int64(*(*int16)(p)))
		case reflect.Int32:
			b = binary.AppendVarint(b, int64(*(*int32)(p)))
		case reflect.Int64:
			b = binary.AppendVarint(b, *(*int64)(p))
		case reflect.Int:
			b = binary.AppendVarint(b, int64(*(*int)(p)))
		case reflect.String:
			b = append(binary.AppendUvarint(b, uint64(len(*(*string)(p)))), *(*string)(p)...)
		case kindAddr:
			b = appendAddr(b, *(*netip.Addr)(p))
		case kindPrefix:
			b = append(appendAddr(b, (*netip.Prefix)(p).Addr()), byte((*netip.Prefix)(p).Bits()))
		case kindAddrPort:
			b = binary.LittleEndian.AppendUint16(appendAddr(b, (*netip.AddrPort)(p).Addr()), (*netip.AddrPort)(p).Port())
		case reflect.Pointer:
			if to := *(*unsafe.Pointer)(p); to == nil {
				b = append(b, 0)
			} else {
				b = step.elem.write(append(b, 1), to, out)
			}
		case reflect.Slice:
			b = step.writeSlice(b, (*slice)(p), out)
		case reflect.Map:
			b = step.writeMap(b, reflect.NewAt(step.of, p).Elem(), out)
		}
	}
	return b
}

// appendRun spares the commonest sizes a call.
func appendRun(b []byte, p unsafe.Pointer, size uintptr) []byte {
	switch run := bytesAt(p, size); size {
	case 1:
		return append(b, run[0])
	case 4:
		return append(b, run[0], run[1], run[2], run[3])
	default:
		return append(b, run...)
	}
}

func appendAddr(b []byte, a netip.Addr) []byte {
	switch {
	case !a.IsValid():
		return append(b, 0)
	case a.Is4():
		v4 := a.As4()
		return append(b, 4, v4[0], v4[1], v4[2], v4[3])
	}
	b, _ = a.AppendBinary(binary.AppendUvarint(b, uint64(16+len(a.Zone())))) // It never fails.
	return b
}

func (s *step) writeSlice(b []byte, list *slice, out drain) []byte {
	b = binary.AppendUvarint(b, uint64(list.len))
	if s.elem.isRun(s.size) {
		return append(b, bytesAt(list.data, uintptr(list.len)*s.size)...)
	}
	for i := range uintptr(list.len) {
		b = s.elem.write(out.ifFull(b), unsafe.Add(list.data, i*s.size), out)
	}
	return b
}

// writeMap starts with one more than the length, or 0 for nil.
func (s *step) writeMap(b []byte, m reflect.Value, out drain) []byte {
	if m.IsNil() {
		return append(b, 0)
	}
	b = binary.AppendUvarint(b, uint64(m.Len())+1)
	key, value := reflect.New(s.of.Key()), reflect.New(s.of.Elem())
	for entry := m.MapRange(); entry.Next(); {
		key.Elem().SetIterKey(entry)
		value.Elem().SetIterValue(entry)
		b = s.key.write(out.ifFull(b), key.UnsafePointer(), out)
		b = s.elem.write(b, value.UnsafePointer(), out)
	}
	return b
}
