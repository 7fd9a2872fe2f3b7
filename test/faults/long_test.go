//go:build long

package faults_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/chaos/record"
	"hopscope/internal/model/api"
)

func needRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("namespaces and mounts need root")
	}
}

func keepsPromises(t *testing.T, flags ...string) record.Report {
	t.Helper()
	needRoot(t)
	program := build(t)
	t.Parallel()
	return keptBy(t, program, flags...)
}

func keptBy(t *testing.T, program string, flags ...string) record.Report {
	t.Helper()
	result := run(t, program, flags...)
	for _, violation := range result.Violations {
		t.Error(violation)
	}
	return result.Report
}

func TestEveryQuickFault(t *testing.T) {
	if report := keepsPromises(t, "--clusters=2"); report.LinkFaultsNamed == 0 {
		t.Error("no link fault was named, so blame was never judged")
	}
}

func TestShardsOnWorkersMoveThroughEveryFaultOfTheirs(t *testing.T) {
	report := keepsPromises(t, "--clusters=2", "--workers=3", "--rate=5000", "--move-every=1s",
		"--faults=kill-mid-move,lose-both-copies,lagging-copy,differing-copy,cut-off-workers,power-loss,partition,power-loss-all")
	if report.Moves == 0 {
		t.Error("no shard moved")
	}
	// The checker allows 30 s for these rounds. The first release promised 5 s for the loss of any minority.
	t.Run("the watermark moves within 5 s of losing every copy", func(t *testing.T) {
		var wrong error
		for _, w := range report.Waits {
			if w.EveryCopy && w.Watermark > 5*time.Second {
				wrong = errors.Join(wrong, fmt.Errorf("%s: it stood still for %v", w.Fault, w.Watermark))
			}
		}
		knownbug.MayShow(t, `\S+: it stood still for`, wrong)
	})
}

func TestStaleReadsAreRefused(t *testing.T) {
	if report := keepsPromises(t, "--faults=silence,dead-site"); report.Reads[api.Stale] == 0 {
		t.Error("no read was refused as stale")
	}
}

// A flood takes every core, so it runs alone.
func TestOutageAndOverload(t *testing.T) {
	needRoot(t)
	keptBy(t, build(t), "--faults=outage,overload")
}

const (
	addLive  = "s.addLive(b, date, route, before)"
	someCuts = "s.tally.Now/250e6%3 == 0"
)

// Each bug replaces one piece of the source, at build time only.
var plantedBugs = []struct {
	name, file, sound, broken string
	faults                    string
	breaks                    record.Promise
}{
	{"no dedupe", "ledger/state/batches.go", "if !s.Counted(r.ID) {", "if true {", "lost-acks", record.ExactlyOnce},
	// These two keep the shard's total right, so that the solver's own check of it cannot see them.
	{"a cut is reported twice", "shard/add.go", addLive, "if " + someCuts + " { " + addLive + " }; " + addLive, "move-shards,kill", record.ExactlyOnce},
	{"a cut is skipped", "shard/add.go", addLive, "if !(" + someCuts + ") { " + addLive + " }", "move-shards,kill", record.ExactlyOnce},
	{"a read without a quorum", "serve/server/view.go", "n.ledger.ReadBarrier(ctx); err != nil", "0, ctx.Err(); err != nil", "partition", record.Linearizable},
	// With a mark that reached the disk by chance, the nodes would see the loss and refuse to serve.
	{"acknowledging before fsync", "ledger/store/write.go", "s.active.SyncData()", "func() error { _ = s.mark.Close(); return nil }()", "power-loss-all", record.ExactlyOnce},
	{"a voter with a lost disk votes", "ledger/replica/core.go", "c.learn(members)", "c.learn(members); c.rejoin.admitted = !c.worker", "amnesia", record.Linearizable},
	// Silence also trips the rule after this one, so the bug skips both.
	{"stale evidence is served", "ledger/state/answers.go", "case now > a.FreshUntil:", `case true: return ""; case false:`, "silence", record.NeverStale},
}

func TestPlantedBugsAreCaught(t *testing.T) {
	needRoot(t)
	var programs []string
	for _, bug := range plantedBugs {
		programs = append(programs, build(t, "-overlay", plant(t, bug.file, bug.sound, bug.broken)))
	}
	t.Parallel()
	for i, bug := range plantedBugs {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			// Nodes that see what a power cut has lost refuse to serve. The checker reports that stall, but it is
			// not the wrong answer that the bug was planted for, so the search goes on past it.
			const mostStalls = 4
			result := run(t, programs[i], "--rate=2000", "--faults="+bug.faults)
			for stalls := 0; stalls < mostStalls && bug.faults == "power-loss-all" && onlyStalled(result.Findings); stalls++ {
				result = run(t, programs[i], "--rate=2000", "--faults="+bug.faults)
			}
			if !slices.ContainsFunc(result.Findings, func(f record.Finding) bool { return f.Promise == bug.breaks }) {
				t.Errorf("nothing was found against %q, only %q", bug.breaks, result.Violations)
			}
		})
	}
}

func onlyStalled(findings []record.Finding) bool {
	return len(findings) > 0 && !slices.ContainsFunc(findings, func(f record.Finding) bool { return f.Promise != record.Recovers })
}

// plant returns an overlay in which a file under internal has one change.
func plant(t *testing.T, file, sound, broken string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("../../internal", file))
	check(t, err)
	source, err := os.ReadFile(path)
	check(t, err)
	if n := strings.Count(string(source), sound); n != 1 {
		t.Fatalf("%s has %q %d times", file, sound, n)
	}
	changed, overlay := filepath.Join(t.TempDir(), "changed.go"), filepath.Join(t.TempDir(), "overlay.json")
	check(t, os.WriteFile(changed, []byte(strings.Replace(string(source), sound, broken, 1)), 0o600))
	text, err := json.Marshal(map[string]any{"Replace": map[string]string{path: changed}})
	check(t, err)
	check(t, os.WriteFile(overlay, text, 0o600))
	return overlay
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
