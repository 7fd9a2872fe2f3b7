package fields

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestUvarintReadsWhatTheLibraryDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		data := make([]byte, random.IntN(14))
		for i := range data {
			data[i] = byte(random.IntN(0x80) | 0x80*min(1, random.IntN(6)))
		}
		want, n := binary.Uvarint(data)
		r := NewReader(data)
		got := r.Uvarint()
		if n <= 0 && r.End() == nil || n > 0 && (got != want || len(r.Rest()) != len(data)-n) {
			t.Fatalf("% x gave %d and left %d bytes; want %d in %d", data, got, len(r.Rest()), want, n)
		}
	}
}
