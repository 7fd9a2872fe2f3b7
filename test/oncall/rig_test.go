//go:build long

// Package oncall_test checks what on-call staff touch against real programs:
// Chromium, Alertmanager, Prometheus and dpkg. Everything stays on loopback.
package oncall_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"hopscope/internal/client"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/proc"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/verdict"
	"hopscope/internal/serve/report"
)

// faultAtS gives the agents time to map the network.
const faultAtS = 20

var (
	repository = must(filepath.Abs("../.."))
	program    string
)

func TestMain(m *testing.M) {
	dir := must(os.MkdirTemp("", "hopscope-oncall-"))
	defer os.RemoveAll(dir)
	program = filepath.Join(dir, "hopscope")
	must(exec.Command("go", "build", "-o", program, "hopscope/cmd/hopscope").Output())
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// rig is a scratch directory, and the programs that run in it.
type rig struct {
	testing.TB
	dir string

	addrs []string
	nodes map[string]*proc.Process
	// running has the last process that was started under each label.
	running map[string]started
	// reader has only a reader's credential, and token is that credential's.
	reader *client.Client
	token  string
	// events reaches the network that is being probed.
	events chan func(nowS float64) []scenario.Event
}

type started struct {
	*proc.Process
	command []string
}

func newRig(t *testing.T) *rig {
	return &rig{TB: t, dir: t.TempDir(), nodes: map[string]*proc.Process{}, running: map[string]started{}, events: make(chan func(float64) []scenario.Event, 1)}
}

func (r *rig) path(name string) string { return filepath.Join(r.dir, name) }

func (r *rig) write(name, text string) {
	if err := os.WriteFile(r.path(name), []byte(text), 0o600); err != nil {
		r.Fatal(err)
	}
}

// run returns the output of a command, which must succeed.
func (r *rig) run(name string, args ...string) string {
	r.Helper()
	command := exec.CommandContext(r.Context(), name, args...)
	command.Dir = r.dir
	out, err := command.CombinedOutput()
	if err != nil {
		r.Fatalf("%s %q: %v\n%s", name, args, err, out)
	}
	return string(out)
}

func (r *rig) start(label, name string, args ...string) *proc.Process {
	p := must(proc.Start(label, r.path(label+".log"), name, args...))
	r.running[label] = started{p, append([]string{name}, args...)}
	r.Cleanup(func() {
		if err := p.Err(); err != nil {
			r.Error(err)
		}
		p.Kill()
	})
	return p
}

func (r *rig) startCluster(voters int, flags ...string) {
	r.run(program, "credential", "secret", "secret")
	r.run(program, "credential", "issue", "--secret-file", "secret", "--role", "reader", "--name", "on-call", "reader.credential")
	r.addrs = must(proc.FreeAddrs(voters))
	for i, addr := range r.addrs {
		name := fmt.Sprint("node", i)
		r.nodes[addr] = r.start(name, program, append([]string{
			"server", "--data", r.path(name), "--listen", addr, "--peers", strings.Join(r.addrs, ","), "--secret-file", r.path("secret"),
		}, flags...)...)
	}
	for _, addr := range r.addrs {
		r.eventually(addr+" to listen", func() bool {
			conn, err := net.Dial("tcp", addr)
			return err == nil && conn.Close() == nil
		})
	}
	credential := must(auth.Load(r.path("reader.credential")))
	r.reader, r.token = must(client.New(r.addrs, credential)), credential.Token()
	r.Cleanup(r.reader.Close)
}

// ask runs a command as the reader.
func (r *rig) ask(args ...string) string {
	r.Helper()
	return r.run(program, append(args, "--server", strings.Join(r.addrs, ","), "--secret-file", "reader.credential")...)
}

func (r *rig) demoNetwork() *scenario.Scenario {
	seed := rand.Uint64N(1_000_000)
	r.Log("seed", seed)
	sc := gen.Demo(seed, faultAtS)
	sc.DurationS = 600
	return sc
}

// probe runs the scenario's routers and agents until the returned function is called.
func (r *rig) probe(sc *scenario.Scenario) (stop func()) {
	ctx, cancel := context.WithCancel(r.Context())
	var running sync.WaitGroup
	running.Go(func() {
		live := lab.Live{Scenario: sc, Program: program, Servers: r.addrs, SecretFile: r.path("secret"), Events: r.events, Log: slog.New(slog.DiscardHandler)}
		live.Changed = func(line verdict.Line) bool {
			for _, v := range line.News {
				r.Logf("%.1f s: %s", line.AtS, report.Verdict(&v))
			}
			return true
		}
		if _, err := live.Run(ctx); ctx.Err() == nil {
			r.Errorf("the agents stopped early: %v", err)
		}
	})
	stop = func() {
		cancel()
		running.Wait()
	}
	r.Cleanup(stop)
	return stop
}

// goOn replaces the network's events with those for a second that is due, or for now if that has passed.
// So a repair or a drain never overtakes what a test must see before it.
func (r *rig) goOn(dueS float64, events func(atS float64) []scenario.Event) {
	r.events <- func(nowS float64) []scenario.Event { return events(max(dueS, nowS)) }
}

// await returns the first verdict that is seen in the state.
func (r *rig) await(state verdict.State) (found verdict.Verdict) {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), 2*time.Minute)
	defer cancel()
	done := errors.New("found")
	err := r.reader.Watch(ctx, nil, func(a verdict.Answer, _ *api.Error) error {
		for _, found = range a.Verdicts {
			if found.State == state {
				return done
			}
		}
		return nil
	})
	if !errors.Is(err, done) {
		r.Fatalf("no verdict became %s: %v; the last was %+v", state, err, found)
	}
	return found
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	began := time.Now()
	for ; !done(); time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > 90*time.Second {
			r.Fatalf("gave up waiting for %s", what)
		}
	}
	if took := time.Since(began); took > 5*time.Second {
		r.Logf("waited %.0f s for %s", took.Seconds(), what)
	}
}

func (r *rig) expect(what, text string, parts ...string) {
	r.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			r.Errorf("%s lacks %q:\n%s", what, part, text)
		}
	}
}
