// Package record writes plain data as bytes, several times quicker than gob and with no garbage.
//
// A value is its exported fields in order, with no tags. Their names and kinds are in a schema that is kept apart,
// so a value can still be read after fields have been added, dropped or moved. Equal values without maps are equal bytes.
package record

import (
	"fmt"
	"net/netip"
	"reflect"
)

// These kinds follow reflect's.
const (
	kindAddr = reflect.UnsafePointer + 1 + iota
	kindPrefix
	kindAddrPort
	// kindDropped is a value that this build has no field for.
	kindDropped
)

var addressKinds = map[reflect.Type]reflect.Kind{
	reflect.TypeFor[netip.Addr](): kindAddr, reflect.TypeFor[netip.Prefix](): kindPrefix, reflect.TypeFor[netip.AddrPort](): kindAddrPort,
}

func kindOf(t reflect.Type) reflect.Kind {
	if kind, special := addressKinds[t]; special {
		return kind
	}
	return t.Kind()
}

// schema lists the shapes of a type and of all within it, its own first.
type schema []shape

type shape struct {
	Kind reflect.Kind `json:"k"`
	Len  int          `json:"n,omitempty"`
	// Parts are places in the schema: of a struct's fields, a map's key and value, or else the element.
	Parts []int    `json:"p,omitempty"`
	Names []string `json:"f,omitempty"`
}

// add returns the type's place. It panics on a type that would not come back whole.
func (s *schema) add(t reflect.Type, places map[reflect.Type]int) int {
	if at, known := places[t]; known {
		return at
	}
	at, own := len(*s), shape{Kind: kindOf(t)}
	places[t], *s = at, append(*s, own)
	switch own.Kind {
	case reflect.Struct:
		for f := range t.Fields() {
			if f.IsExported() {
				own.Parts, own.Names = append(own.Parts, s.add(f.Type, places)), append(own.Names, f.Name)
			}
		}
		if own.Parts == nil {
			panic(fmt.Sprintf("record: %v has no exported fields", t))
		}
	case reflect.Map:
		own.Parts = []int{s.add(t.Key(), places), s.add(t.Elem(), places)}
	case reflect.Array:
		own.Len = t.Len()
		fallthrough
	case reflect.Slice, reflect.Pointer:
		own.Parts = []int{s.add(t.Elem(), places)}
	case reflect.Chan, reflect.Func, reflect.Interface, reflect.Complex64, reflect.Complex128, reflect.Uintptr, reflect.UnsafePointer:
		panic(fmt.Sprintf("record: cannot hold a %v", t))
	}
	(*s)[at] = own
	return at
}
