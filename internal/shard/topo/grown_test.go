package topo

import "testing"

func TestATableAtTheImportLimitHasLittleSpareRoom(t *testing.T) {
	var table []byte
	for n := 1; n <= 1_250_000; n++ {
		table = Grown(table, n)
	}
	if cap(table) > len(table)*5/4 {
		t.Errorf("%d entries have room for %d", len(table), cap(table))
	}
}
