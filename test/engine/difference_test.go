//go:build long

package engine_test

import (
	"fmt"
	"math"
	"reflect"

	"hopscope/internal/base/flat"
)

// difference says where two values first differ, or returns "". It leaves out functions and where tables lie, and NaN equals itself.
func difference(a, b any) string {
	return walk{}.difference(reflect.ValueOf(a), reflect.ValueOf(b))
}

// walk has the pairs of pointers that were followed.
type walk map[[2]uintptr]bool

func (w walk) difference(a, b reflect.Value) string {
	if !a.IsValid() || !b.IsValid() {
		return unless(a.IsValid() == b.IsValid(), ": only one has it")
	}
	switch a.Kind() {
	case reflect.Func, reflect.Chan, reflect.UnsafePointer:
	case reflect.Pointer:
		pair := [2]uintptr{a.Pointer(), b.Pointer()}
		if pair[0] == pair[1] || w[pair] || a.Type() == reflect.TypeFor[*flat.Space]() {
			return ""
		}
		w[pair] = true
		return w.difference(a.Elem(), b.Elem())
	case reflect.Interface:
		return w.difference(a.Elem(), b.Elem())
	case reflect.Struct:
		for i := range a.NumField() {
			if d := w.difference(a.Field(i), b.Field(i)); d != "" {
				return "." + a.Type().Field(i).Name + d
			}
		}
	case reflect.Slice, reflect.Array, reflect.Map:
		return w.amongItems(a, b)
	case reflect.Float32, reflect.Float64:
		if x, y := a.Float(), b.Float(); x != y && (!math.IsNaN(x) || !math.IsNaN(y)) {
			return fmt.Sprintf(": %v and %v", x, y)
		}
	default:
		if !a.Equal(b) {
			return fmt.Sprintf(": %v and %v", a, b)
		}
	}
	return ""
}

func (w walk) amongItems(a, b reflect.Value) string {
	if a.Len() != b.Len() {
		return fmt.Sprintf(": %d items and %d", a.Len(), b.Len())
	}
	if a.Kind() != reflect.Map {
		for i := range a.Len() {
			if d := w.difference(a.Index(i), b.Index(i)); d != "" {
				return fmt.Sprintf("[%d]%s", i, d)
			}
		}
	} else if a.Type().Key().Kind() != reflect.Pointer {
		for key, value := range a.Seq2() {
			if d := w.difference(value, b.MapIndex(key)); d != "" {
				return fmt.Sprintf("[%v]%s", key, d)
			}
		}
	}
	return ""
}

func unless(same bool, how string) string {
	if same {
		return ""
	}
	return how
}
