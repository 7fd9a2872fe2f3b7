//go:build long

// Package headline_test runs scripts/headline as a user would, at a small size.
package headline_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

func TestASmallHeadlineIsReportedThoughItsLeaderIsKilled(t *testing.T) {
	kept := t.TempDir()
	script := exec.CommandContext(t.Context(), "../../scripts/headline", "--size", "small", "--seed", "1", "--faults", "3", "--warm", "20", "--hold", "20",
		"--nodes", "3", "--node-cores", "0", "--round-trips", "100ms", "--kill", "1", "--skew", "--keep", kept)
	out, err := script.CombinedOutput()
	t.Log(string(out))
	figure := func(pattern string) float64 {
		t.Helper()
		found := regexp.MustCompile(pattern).FindSubmatch(out)
		if found == nil {
			t.Fatalf("no line matches %s", pattern)
		}
		number, _ := strconv.ParseFloat(string(found[1]), 64)
		return number
	}
	if faults := figure(`\nopen links +(\d+)`) + figure(`\nother links +(\d+)`); faults != 3 {
		t.Errorf("%v faults were scored", faults)
	}
	// Only a busy machine may spoil this run, and then the script must fail.
	if idled := figure(`agents lost ([\d.]+)%`); (err != nil) != (idled > 2) || figure(`(\d+) results acknowledged`) != figure(`(\d+) counted`) {
		t.Errorf("agents lost %v%% of their time, and the script ended with %v", idled, err)
	}
	// 48 agents may send 32,000 probes a second.
	if rate := figure(`first event: (\d+) results/s`); rate < 16_000 || rate > 33_000 {
		t.Errorf("%v results a second", rate)
	}
	if figure(`acknowledged within (\d+)ms at p50`) < 100 {
		t.Error("batches were acknowledged sooner than a round trip")
	}
	if !strings.Contains(string(out), "killed a node") || !strings.Contains(string(out), "watermark's age then") {
		t.Error("no node was killed, or the watermark's age is missing")
	}
	if history, err := os.ReadFile(filepath.Join(kept, "history.jsonl")); !strings.Contains(string(history), `"symptom":"loss"`) {
		t.Errorf("the history was not kept, or shows no fault: %v", err)
	}
}
