package evidence

import (
	"bytes"
	"encoding/hex"
	"os"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// The files were written by a0bae613, and the third by b632c0dd. Logs and spools hold such bytes, and duplicates are known by them.
func TestReleasedBatchesDecodeAndKeepTheirBytes(t *testing.T) {
	for file, version := range map[string]int{"testdata/version1.hex": 1, "testdata/version2.hex": 2, "testdata/version3.hex": 3} {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		data, err := hex.DecodeString(string(bytes.TrimSpace(text)))
		if err != nil {
			t.Fatal(err)
		}
		want, got := everyField(), everyField()
		if version < sizesVersion {
			want.Flows[1].Flow.Size, want.Impaired, want.Hello.Pins = 0, 0, false
		}
		if version < shunsVersion {
			want.Hello.Shuns = nil
		}
		if err := Decode(data, got); err != nil {
			t.Fatal(err)
		}
		if diff := cmp.Diff(want, got, sameBatch); diff != "" {
			t.Errorf("%s: %s", file, diff)
		}
		if !bytes.Equal(Append(nil, got), data) {
			t.Errorf("%s is written otherwise now", file)
		}
	}
}
