// Package faults_test runs `hopscope lab chaos` on the real program, and on copies with planted bugs.
package faults_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"hopscope/internal/lab/chaos"
	"hopscope/internal/lab/chaos/record"
)

// build must come before t.Parallel, so that no promised time is checked beside a compiler.
func build(t *testing.T, flags ...string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "hopscope")
	args := append(append([]string{"build", "-o", program}, flags...), "hopscope/cmd/hopscope")
	if out, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return program
}

// keptIfFailed is t.TempDir, but a test that fails leaves the folder, since its run cannot be made again.
func keptIfFailed(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "hopscope-faults-") //nolint:usetesting // It must outlive the test.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the run's files are kept in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// run fails the test only if no round was played and nothing was found.
// The rounds go to a file, or with -v to the log too, so that they do not bury a violation.
func run(t *testing.T, program string, flags ...string) (result chaos.Result) {
	t.Helper()
	dir := keptIfFailed(t)
	cmd := exec.CommandContext(t.Context(), program, append([]string{"lab", "chaos", "--json", "--dir", dir}, flags...)...)
	var progress bytes.Buffer
	cmd.Stderr = &progress
	out, err := cmd.Output()
	if json.Unmarshal(out, &result) != nil || len(result.Violations) == 0 && (err != nil || len(result.Rounds) == 0) {
		t.Fatalf("%s\nthe run failed: %v\n%s", &progress, err, out)
	}
	story := progress.String() + result.String()
	if err := os.WriteFile(filepath.Join(dir, "rounds.log"), []byte(story), 0o600); err != nil {
		t.Error(err)
	}
	if testing.Verbose() {
		t.Log(story)
	}
	t.Log(regexp.MustCompile(`cluster \d+: seed \d+`).FindAllString(story, -1))
	return result
}

// This form needs no root. It may share two cores with every other test, so it
// leaves the promised times to the long form.
func TestPromisesOnLoopback(t *testing.T) {
	result := run(t, build(t), "--loopback", "--clusters=2", "--voters=3", "--rate=2000", "--duration=20s",
		"--faults=kill,pause,kill-all,wipe,old-disk,kill-all-lose-disk,lost-acks,agent-crash")
	for i, finding := range result.Findings {
		if finding.Promise != record.Deadline {
			t.Error(result.Violations[i])
		}
	}
	if result.Batches == 0 || result.Files == 0 || result.LinksChecked == 0 {
		t.Error("the run checked too little")
	}
}
