//go:build long

package linuxrouters

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/lab"
	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/proc"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

var program string

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "linuxrouters"))
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "hopscope")
	if out, err := exec.Command("go", "build", "-o", program, "hopscope/cmd/hopscope").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("%v: %s", err, out))
	}
	m.Run()
}

// rig is a server and the real agents on a scenario's Linux routers.
type rig struct {
	*netns.Lab
	t       *testing.T
	sc      *scenario.Scenario
	watcher lab.Watcher
	agents  []*exec.Cmd
	// agentFlags are added to each agent's command.
	agentFlags []string
	// wrong is what a habit's own play found, to be judged with the verdicts.
	wrong error
}

func startRig(t *testing.T, o netns.Options, sc *scenario.Scenario, serverEnv ...string) *rig {
	r := &rig{Lab: linux(t, o, sc), t: t, sc: sc}
	r.startCluster(1, serverEnv...)
	return r
}

// startCluster starts the nodes and the agents. The scenario's time runs from then.
func (r *rig) startCluster(nodes int, serverEnv ...string) {
	t, dir, addrs := r.t, r.t.TempDir(), must(proc.FreeAddrs(nodes))
	serve := func(cmd *exec.Cmd) error {
		cmd.Env = append(os.Environ(), serverEnv...)
		return cmd.Start()
	}
	all := strings.Join(addrs, ",")
	for i, addr := range addrs {
		args := []string{"server", "--data", filepath.Join(dir, fmt.Sprint("server", i)), "--listen", addr}
		if nodes > 1 {
			args = append(args, "--peers", all)
		}
		r.start(serve, args...)
	}
	cluster := must(client.New(addrs, nil))
	t.Cleanup(cluster.Close)
	must(0, lab.Publish(t.Context(), cluster, r.sc))
	for i, a := range r.sc.Agents() {
		for _, addr := range addrs {
			relay := must(r.Agent(i).Relay(addr))
			t.Cleanup(func() { _ = relay.Close() })
		}
		r.agents = append(r.agents, r.start(r.Agent(i).Start,
			append([]string{"agent", "--server", all, "--site", a.Site, "--name", a.Name, "--data", filepath.Join(dir, a.Name)}, r.agentFlags...)...))
	}
	r.watcher = lab.Watcher{Scenario: r.sc, Client: cluster, Start: clock.Now(), Log: slog.New(slog.DiscardHandler)}
}

// logOf returns what a process of the rig has logged.
func logOf(cmd *exec.Cmd) string { return string(must(os.ReadFile(cmd.Stderr.(*os.File).Name()))) }

func (r *rig) start(start func(*exec.Cmd) error, args ...string) *exec.Cmd {
	cmd, log := exec.Command(program, args...), must(os.CreateTemp(r.t.TempDir(), ""))
	defer log.Close()
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	must(0, start(cmd))
	r.t.Cleanup(func() {
		if stop(cmd); r.t.Failed() {
			text := must(os.ReadFile(log.Name()))
			// This comes out before what the test has logged, so that its failure is last.
			fmt.Printf("In %s, %s ends its log with:\n%s\n", r.t.Name(), args[0], text[max(0, len(text)-600):])
		}
	})
	return cmd
}

// stop does nothing to a process that it has stopped before.
func stop(cmd *exec.Cmd) {
	_ = cmd.Process.Signal(os.Interrupt)
	_ = cmd.Wait()
}

// watchUntil reads verdicts up to a second of the scenario.
func (r *rig) watchUntil(s float64) {
	ctx, cancel := context.WithTimeout(r.t.Context(), r.watcher.Start.Add(scenario.Seconds(s)).Sub(clock.Now()))
	defer cancel()
	_ = r.watcher.Watch(ctx) // The timeout is its only error.
}

// play starts the scenario's faults at their times, and returns the verdict history.
func (r *rig) play() []verdict.Line {
	for _, e := range r.sc.Events {
		r.watchUntil(e.AtS)
		must(0, r.SetLinkLoss(r.t.Context(), e.Link, e.From, e.Loss))
	}
	// Once the fault is named, a few more seconds show whether the name holds.
	const holdS = 20
	judge := score.NewJudge(r.sc)
	r.watcher.Changed = func(line verdict.Line) bool {
		if faults := judge.Score(r.watcher.Result.History.Lines).Faults; len(faults) > 0 && faults[0].Found {
			r.sc.DurationS = min(r.sc.DurationS, line.AtS+holdS)
		}
		return true
	}
	r.watchUntil(r.sc.DurationS)
	r.watcher.End(r.t.Context())
	return r.watcher.Result.History.Lines
}
