//go:build long

package faults_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"hopscope/internal/base/wait"
	"hopscope/internal/lab/chaos/record"
	"hopscope/internal/lab/chaos/rig"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/score"
)

// The other tests draw results without packets. Here real agents map and probe
// an emulated network, and must get its fault named while each node fails in turn.
func TestRealAgentsNameAFaultWhileNodesFail(t *testing.T) {
	program, dir, recorder := build(t), keptIfFailed(t), new(record.Recorder)
	t.Parallel()
	cluster := rig.Open(rig.Config{Program: program, Dir: dir, Voters: 3, Recorder: recorder, Failed: func(err error) { t.Error(err) }})
	defer cluster.Close()
	sc := gen.Demo(uint64(time.Now().Unix()), 30)
	file, history := filepath.Join(dir, "scenario.json"), filepath.Join(dir, "history.jsonl")
	if err := sc.Save(file); err != nil {
		t.Fatal(err)
	}
	done := make(chan string)
	go func() {
		servers := strings.Join(rig.Addrs(cluster.Nodes), ",")
		out, err := exec.CommandContext(t.Context(), program, "lab", "run", file, "--server", servers, "--history", history).CombinedOutput()
		done <- fmt.Sprintf("%s%v", out, err)
	}()

	hurts := []func(*rig.Node){(*rig.Node).Kill, (*rig.Node).Pause, (*rig.Node).Wipe, (*rig.Node).Restore}
	for turn := range 9 {
		n := cluster.Nodes[turn%len(cluster.Nodes)]
		wait.Sleep(t.Context(), 8*time.Second)
		n.Backup()
		wait.Sleep(t.Context(), time.Second)
		hurts[turn%len(hurts)](n)
		wait.Sleep(t.Context(), 3*time.Second)
		n.Start()
		n.Resume()
	}

	out := <-done
	t.Log(out)
	counts := regexp.MustCompile(`(\d+) results acknowledged, (\d+) counted`).FindStringSubmatch(out)
	if counts == nil || counts[1] != counts[2] || strings.Contains(out, "never acknowledged") {
		t.Error("the results were not counted once each")
	}
	lines, err := score.LoadHistory(history)
	if err != nil {
		t.Fatal(err)
	}
	if report := score.NewJudge(sc).Score(lines); report.Summary().Errors() > 0 {
		t.Error(report.Problems())
	}
	recorder.With(func(r *record.Record) {
		if len(r.Mishaps) > 0 {
			t.Error(r.Mishaps)
		}
	})
}
