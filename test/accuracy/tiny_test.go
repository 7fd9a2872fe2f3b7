//go:build long

package accuracy

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/bench"
	"hopscope/internal/lab/fleet"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/peers"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/score"
)

func tiny(classes ...string) bench.Config {
	return bench.Config{
		Classes:  slices.DeleteFunc(slices.Clone(gen.Classes), func(c gen.Class) bool { return !slices.Contains(classes, c.Name) }),
		Families: gen.FamilyNames(), Runs: 1, Size: "tiny", Seed: 1, LinkRate: 60, Jobs: 2,
	}
}

func runAll(t *testing.T, cfg bench.Config) []*bench.Result {
	t.Helper()
	results, err := bench.Run(t.Context(), cfg, func(*bench.Result) {})
	if err != nil || len(results) != len(cfg.Classes) {
		t.Fatalf("%d results, error %v", len(results), err)
	}
	return results
}

func TestTinyRecordings(t *testing.T) {
	var all score.Report
	for _, r := range runAll(t, tiny("plain-one", "branch-of-16", "parallel", "silent-hop", "black-hole", "delay", "calm-icmp")) {
		all.Add(r.Report)
		if problems := r.Problems(); len(problems) > 0 {
			t.Logf("%s\n%s", r.Replay, strings.Join(problems, "\n"))
		}
		if len(r.Contradictions) > 0 {
			t.Error(pooled.Broken, "the evidence contradicts a verdict")
		}
	}
	const reached = 2
	s := all.Summary()
	if s.FalseBlame > 0 || s.InTime < reached {
		t.Errorf("%d of %d faults named, with %d false blame", s.InTime, s.Faults, s.FalseBlame)
	}
	t.Run("all but one are named", func(t *testing.T) {
		knownbug.Shows(t, `[2-4] of 6 faults named`, underFloor(s, (float64(s.Faults)-1.5)/float64(s.Faults)))
	})
}

func TestSharesMergeIntoTheWholeTable(t *testing.T) {
	cfg := tiny("plain-one", "black-hole", "calm-icmp")
	cfg.Peers, cfg.LinkRate = peers.Tuned[:1], 10
	want := bench.Tables(runAll(t, cfg))
	var paths []string
	for part := range 2 {
		var file bytes.Buffer
		cfg.Share = fleet.Share{Part: part + 1, Parts: 2}
		if _, err := bench.Run(t.Context(), cfg, func(r *bench.Result) { _ = r.Write(&file) }); err != nil {
			t.Fatal(err)
		}
		paths = append(paths, filepath.Join(t.TempDir(), "results.jsonl"))
		if err := os.WriteFile(paths[part], file.Bytes(), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if merged, err := bench.Load(paths[1], paths[0], paths[1]); err != nil || bench.Tables(merged) != want {
		t.Errorf(pooled.Broken+": error %v, or %d results do not give\n%s", err, len(merged), want)
	}
	if part, err := bench.Load(paths[0]); err != nil || !strings.HasPrefix(bench.Tables(part), "1 of the 3 runs") {
		t.Errorf(pooled.Broken+": error %v, or the table does not say that runs are missing", err)
	}
}
