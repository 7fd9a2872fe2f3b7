package record

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"unsafe"

	"hopscope/internal/base/fields"
)

// Codec writes values of one type, and reads them. It is safe for concurrent use.
type Codec[T any] struct {
	// Schema is what Decode needs of the build that wrote a value.
	Schema []byte
	own    *steps
	others sync.Map // a schema to its *steps
}

// described is a schema as it is kept.
type described struct {
	BigEndian bool `json:"big_endian,omitempty"`
	Shapes    schema
}

var (
	bigEndian = binary.NativeEndian.Uint16([]byte{0, 1}) == 1
	codecs    sync.Map // a type to its *Codec
)

// For returns the codec of a type. It panics if that holds an interface, a function, or a struct with no exported field.
func For[T any]() *Codec[T] {
	t := reflect.TypeFor[T]()
	if c, known := codecs.Load(t); known {
		return c.(*Codec[T])
	}
	d, c := described{BigEndian: bigEndian}, new(Codec[T])
	d.Shapes.add(t, map[reflect.Type]int{})
	c.Schema, _ = json.Marshal(d) // It holds only numbers and strings.
	c.own = (&planner{d.Shapes, map[pairing]*steps{}}).plan(0, t)
	codecs.Store(t, c)
	return c
}

// Append writes a value at the end of dst.
func (c *Codec[T]) Append(dst []byte, value *T) []byte {
	return c.own.write(dst, unsafe.Pointer(value), nil)
}

// Stream gives take what Append would write, a piece at a time. A piece is valid only during the call.
func (c *Codec[T]) Stream(value *T, take func([]byte)) {
	take(c.own.write(nil, unsafe.Pointer(value), take))
}

// Decode reads into a zero value, and keeps no reference to data. An empty slice comes back as nil, and a pointer as one of its own.
func (c *Codec[T]) Decode(schema, data []byte, value *T) error {
	s, err := c.stepsFrom(schema)
	if err != nil {
		return err
	}
	in := reader{fields.NewReader(data)}
	in.read(*s, unsafe.Pointer(value))
	return in.End()
}

func (c *Codec[T]) stepsFrom(schema []byte) (s *steps, err error) {
	if string(schema) == string(c.Schema) {
		return c.own, nil
	}
	if s, known := c.others.Load(string(schema)); known {
		return s.(*steps), nil
	}
	var d described
	if err := json.Unmarshal(schema, &d); err != nil {
		return nil, fmt.Errorf("bad schema: %w", err)
	}
	if d.BigEndian != bigEndian {
		return nil, errors.New("it was saved on a machine with another byte order")
	}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("cannot read that schema: %v", cause)
		}
	}()
	s = (&planner{d.Shapes, map[pairing]*steps{}}).plan(0, reflect.TypeFor[T]())
	c.others.Store(string(schema), s)
	return s, nil
}
