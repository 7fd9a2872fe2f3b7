package flat_test

import (
	"bytes"
	"encoding/gob"
	"math/rand/v2"
	"reflect"
	"testing"

	"hopscope/internal/base/flat"
)

// measured notes the largest write.
type measured struct {
	bytes.Buffer
	largest int
}

func (m *measured) Write(p []byte) (int, error) {
	m.largest = max(m.largest, len(p))
	return m.Buffer.Write(p)
}

func TestALargeStateIsSavedInSmallPieces(t *testing.T) {
	type state struct {
		Journals [][]uint64
		Pasts    map[int]uint64
	}
	random, want := rand.New(rand.NewPCG(1, 0)), state{Pasts: map[int]uint64{}}
	for i := range 200_000 {
		want.Journals = append(want.Journals, []uint64{random.Uint64()})
		want.Pasts[i] = random.Uint64()
	}
	var file measured
	if err := flat.Save(&file, 1, &want, nil); err != nil || file.largest > 300<<10 {
		t.Fatalf("of %d bytes, %d were written at once: %v", file.Len(), file.largest, err)
	}
	var got state
	dec := gob.NewDecoder(&file)
	if err := dec.Decode(new(int)); err != nil {
		t.Fatal(err)
	}
	if err := flat.Load(dec, &got, nil, nil); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("it was not read back whole: %v", err)
	}
}
