//go:build long

package scripts

import (
	"path/filepath"
	"testing"

	"hopscope/internal/lab/scenario"
)

// Each file once had an innocent place named in its fault's first seconds.
func TestNoHastyBlame(t *testing.T) {
	files, err := filepath.Glob("testdata/*.yaml")
	if err != nil || len(files) == 0 {
		t.Fatal("no scenarios", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			t.Parallel()
			sc, err := scenario.Load(file)
			if err != nil {
				t.Fatal(err)
			}
			live(t, sc)
		})
	}
}
