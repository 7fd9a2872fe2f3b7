package evidence

import "testing"

func TestKindsAreReadBackFromTheirCodes(t *testing.T) {
	kinds := []Kind{AnyKind, Large, Datagrams}
	for dscp := range uint8(MaxDSCP + 1) {
		kinds = append(kinds, OfDSCP(dscp))
	}
	for _, want := range kinds {
		got := Kind(255)
		if err := got.UnmarshalText([]byte(want.String())); err != nil || got != want {
			t.Errorf("%q became %q: %v", want, got, err)
		}
	}
}

func TestClassesAreReadByName(t *testing.T) {
	for name, dscp := range map[string]uint8{"af21": 18, "AF43": 38, "ef": 46, "cs0": 0, "cs6": 48} {
		var got Kind
		if err := got.UnmarshalText([]byte(name)); err != nil || !got.Has(&Flow{Class: dscp<<2 | 1}) || got.Has(&Flow{Class: (dscp + 1) << 2}) {
			t.Errorf("%s became %q: %v", name, got, err)
		}
	}
	for _, bad := range []string{"af51", "dscp-64", "18", "tcp"} {
		if new(Kind).UnmarshalText([]byte(bad)) == nil {
			t.Errorf("%s passes for a kind", bad)
		}
	}
}
