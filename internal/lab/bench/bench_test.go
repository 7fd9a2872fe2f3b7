package bench

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/peers"
)

func config(classes ...string) Config {
	return Config{
		Classes:  slices.DeleteFunc(slices.Clone(gen.Classes), func(c gen.Class) bool { return !slices.Contains(classes, c.Name) }),
		Families: gen.FamilyNames(), Runs: 1, Size: "tiny", Seed: 1, LinkRate: 60, Jobs: 2,
	}
}

func run(t *testing.T, cfg Config) []*Result {
	t.Helper()
	results, err := Run(t.Context(), cfg, func(*Result) {})
	if err != nil || len(results) != cfg.Runs*len(cfg.Classes) {
		t.Fatalf("%d results, error %v", len(results), err)
	}
	return results
}

func TestReplayRepeatsARun(t *testing.T) {
	// The first family has no branch of 16, so the run moves on to another and to a new seed.
	cfg := config("branch-of-16")
	cfg.Families, cfg.Peers = []string{"mesh", "chain"}, peers.Tuned[3:]
	first := run(t, cfg)[0]
	if want := "--class branch-of-16 --family chain --size tiny --runs 1 --seed 1000004 --quirks classic --link-rate 60"; !strings.HasSuffix(first.Replay, want) {
		t.Fatalf("replay is %q, want %q", first.Replay, want)
	}
	cfg.Families, cfg.Seed = []string{first.Family}, first.Seed
	if again := run(t, cfg)[0]; !reflect.DeepEqual(first.Report, again.Report) || !reflect.DeepEqual(first.Peers, again.Peers) {
		t.Errorf("first %+v, then %+v", first.Report, again.Report)
	}
}

func TestMissIsReportedAndSaved(t *testing.T) {
	// Nothing can find 3% loss in a probe every ten seconds.
	cfg := config("plain-one")
	cfg.LinkRate, cfg.SaveDir = 0.1, t.TempDir()
	results := run(t, cfg)
	if problems := results[0].Problems(); len(problems) != 1 || !strings.HasPrefix(problems[0], "MISS") {
		t.Errorf("problems: %q", problems)
	}
	if saved, err := os.ReadDir(cfg.SaveDir); len(saved) != 2 {
		t.Errorf("saved %v, error %v", saved, err)
	}
	table := Tables(results)
	if row := strings.Join(strings.Fields(table), " "); !strings.Contains(row, "| plain-one | 0.1 | 1 | 0.0% | 99% |") {
		t.Errorf("table:\n%s", table)
	}
}

func TestOtherFilesAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"": "no results", `{"at_s": 1}`: ":1: not a line", `{"version": 7}`: "newer", `{"version": 1, "job": {}}` + "\n{": ":2: unexpected EOF",
	} {
		if _, err := Load(saveAs(t, text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func saveAs(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "results.jsonl")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
