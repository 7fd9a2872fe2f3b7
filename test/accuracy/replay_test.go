//go:build long

package accuracy

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/gen"
)

// TestPastFalseBlame replays runs in which an innocent place was once named.
func TestPastFalseBlame(t *testing.T) {
	t.Parallel()
	list, err := os.ReadFile("testdata/false-blame.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(list)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		t.Run(strings.TrimSpace(line), func(t *testing.T) {
			t.Parallel()
			_, err := bench.Run(t.Context(), parseRun(t, line), func(r *bench.Result) {
				if r.Report.Summary().FalseBlame > 0 {
					t.Errorf("%s\n%s", r.Replay, strings.Join(r.Problems(), "\n"))
				}
			})
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func parseRun(t *testing.T, line string) bench.Config {
	t.Helper()
	cfg := bench.Config{Runs: 1, LinkRate: 60, Families: make([]string, 1)}
	var mode, name string
	if _, err := fmt.Sscan(line, &mode, &name, &cfg.Families[0], &cfg.Size, &cfg.Seed); err != nil {
		t.Fatal(err)
	}
	class, err := gen.ClassNamed(name)
	if err != nil {
		t.Fatal(err)
	}
	cfg.Classes, cfg.Loop = []gen.Class{class}, mode == "loop"
	return cfg
}
