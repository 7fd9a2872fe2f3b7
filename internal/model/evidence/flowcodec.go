package evidence

import (
	"encoding/binary"

	"hopscope/internal/base/fields"
)

// AppendFlow encodes a flow that stands alone, as in a plan. A batch packs its flows more tightly.
func AppendFlow(dst []byte, f Flow) []byte {
	dst = append(fields.AppendAddr(fields.AppendAddr(dst, f.Src), f.Dst), byte(f.Proto), f.Class)
	for _, field := range [...]uint16{f.SrcPort, f.DstPort, f.Size} {
		dst = binary.LittleEndian.AppendUint16(dst, field)
	}
	return binary.AppendUvarint(dst, uint64(f.Label))
}

// ReadFlow undoes AppendFlow. It does not validate the flow.
func ReadFlow(r *fields.Reader) Flow {
	return Flow{
		Src: r.Addr(), Dst: r.Addr(), Proto: Proto(r.Byte()), Class: r.Byte(),
		SrcPort: r.Uint16(), DstPort: r.Uint16(), Size: r.Uint16(), Label: uint32(r.UpTo(maxLabel, "a flow label")),
	}
}
