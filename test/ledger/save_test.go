//go:build long

package ledger_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/wait"
	"hopscope/internal/client"
	"hopscope/internal/lab/proc"
	"hopscope/internal/model/api"
	"hopscope/internal/model/auth"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

var (
	saveProgram = flag.String("program", "", "a hopscope without an engine, in place of one built from this tree")
	saveFor     = flag.Duration("measure", 15*time.Second, "how long BenchmarkSave measures")
	saveShare   = flag.Float64("share", 1, "the share of its agents that BenchmarkSave runs, for a small machine")
	profileTo   = flag.String("profiles", "", "a folder for each server's CPU profile from BenchmarkSave")
)

const (
	resultsPerSecond = 667
	// Beyond this, agents share connections, to stay within a usual limit on files.
	mostConnections = 15_000
	serverCores     = 4
)

// withoutEngine leaves what it takes to check, replicate, fsync, count and acknowledge a batch, and to ask for its agent's plan.
var withoutEngine = []plantedBug{
	{file: "../tier/site.go", sound: "s.shard.AddPresumed(it.Batch, it.Offset, it.Presumed, it.Route)", broken: "nil"},
	{file: "../tier/solver.go", sound: "h.Results+found.ResultsCounted != cut.Results", broken: "false"},
}

// saveLoad is a cluster, and the agents that post to it.
type saveLoad struct {
	agents, voters, workers int
	every                   time.Duration
	secure                  bool

	credential *auth.Credential
	addrs      []string
	servers    []*proc.Process
	// Every batch has the same probes, which saves the load most of its CPU.
	probes []evidence.Probes
}

// BenchmarkSave posts batches to real servers that run no inference. Agents post every 500 ms, or about twice as often while they have orders.
func BenchmarkSave(b *testing.B) {
	program := *saveProgram
	if program == "" {
		program = filepath.Join(b.TempDir(), "hopscope")
		if out, err := exec.Command("go", "build", "-o", program, "-overlay", plant(b, withoutEngine...), "hopscope/cmd/hopscope").CombinedOutput(); err != nil {
			b.Fatalf("%v\n%s", err, out)
		}
	}
	const calm, ordered = 500 * time.Millisecond, 240 * time.Millisecond
	for _, load := range []saveLoad{
		{agents: 3000, voters: 5, every: ordered, secure: true},
		{agents: 3000, voters: 3, every: calm},
		{agents: 3000, voters: 5, workers: 11, every: calm},
		{agents: 30_000, voters: 3, every: calm},
		{agents: 30_000, voters: 5, workers: 1, every: calm},
	} {
		b.Run(fmt.Sprintf("agents=%d,nodes=%d,tls=%v", load.agents, load.voters+load.workers, load.secure), func(b *testing.B) {
			load.agents = int(*saveShare * float64(load.agents))
			for i := range int(resultsPerSecond * load.every.Seconds()) {
				load.probes = append(load.probes, evidence.Probes{Flow: evidence.Ref(i), Time: clock.Now(), Sent: 1, RTTs: []time.Duration{rand.N(time.Second / 5)}})
			}
			load.startServers(b, program)
			load.run(b)
		})
	}
}

// startServers holds each to four cores, as scripts/load does. They overlap if there are too few.
func (l *saveLoad) startServers(b *testing.B, program string) {
	var err error
	l.addrs, err = proc.FreeAddrs(l.voters + l.workers)
	check(b, err)
	group, secret := proc.Group{Program: program, Dir: b.TempDir()}, ""
	b.Cleanup(group.Kill)
	if l.secure {
		secret = filepath.Join(group.Dir, "secret")
		check(b, os.WriteFile(secret, []byte(strings.Repeat("not a secret ", 4)), 0o600))
	}
	l.credential, err = auth.Load(secret)
	check(b, err)
	for i, addr := range l.addrs {
		name, core := fmt.Sprint("node", i), serverCores*(i%max(1, runtime.NumCPU()/serverCores))
		server, err := group.StartOn(proc.Cores{From: core, To: core + serverCores}, name, "server", "--data", filepath.Join(group.Dir, name), "--listen", addr,
			"--peers", strings.Join(l.addrs[:l.voters], ","), fmt.Sprint("--worker=", i >= l.voters), "--secret-file="+secret)
		check(b, err)
		l.servers = append(l.servers, server)
	}
	for _, addr := range l.addrs {
		node := l.client(b, addr)
		for deadline := time.Now().Add(time.Minute); settle(b.Context(), node) != nil; time.Sleep(100 * time.Millisecond) {
			if time.Now().After(deadline) {
				b.Fatal(settle(b.Context(), node))
			}
		}
	}
}

func (l *saveLoad) client(b *testing.B, addr string) *client.Client {
	node, err := client.New([]string{addr}, l.credential)
	check(b, err)
	b.Cleanup(node.Close)
	return node
}

// settle returns once a read counts all that was acknowledged before the call.
func settle(ctx context.Context, node *client.Client) error {
	return node.Do(ctx, http.MethodPost, api.PathSettle, nil, nil)
}

func accepted(response *http.Response) error {
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(response.Body)
		return fmt.Errorf("%s: %s", response.Status, text)
	}
	_, err := io.Copy(io.Discard, response.Body)
	return err
}

// timings collects how long some calls took.
type timings struct {
	sync.Mutex
	took   []time.Duration
	failed int
}

func (t *timings) add(began time.Time, err error) {
	t.Lock()
	defer t.Unlock()
	if t.took = append(t.took, time.Since(began)); err != nil {
		t.failed++
	}
}

func (t *timings) reset() {
	t.Lock()
	defer t.Unlock()
	t.took, t.failed = nil, 0
}

// report returns how many calls succeeded.
func (t *timings) report(b *testing.B, name string) int {
	t.Lock()
	defer t.Unlock()
	slices.Sort(t.took)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(t.took[len(t.took)*percent/100].Seconds()*1e3, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
	return len(t.took) - t.failed
}

func (l *saveLoad) run(b *testing.B) {
	ctx, stop := context.WithCancel(b.Context())
	var group errgroup.Group
	var acks, reads timings
	connections := min(l.agents, mostConnections)
	for i := range connections {
		conn, err := l.dial(l.addrs[i%len(l.addrs)])
		check(b, err)
		group.Go(func() error { return l.post(ctx, conn, i, l.agents/connections, &acks) })
	}
	var nodes []*client.Client
	for _, addr := range l.addrs {
		nodes = append(nodes, l.client(b, addr))
	}
	group.Go(func() error {
		for wait.Sleep(ctx, rand.N(250*time.Millisecond)) {
			began := time.Now()
			reads.add(began, settle(b.Context(), nodes[rand.N(len(nodes))]))
		}
		return nil
	})
	time.Sleep(6 * time.Second)
	acks.reset()
	reads.reset()
	for i, node := range nodes {
		group.Go(func() error { return saveProfile(b.Context(), node, i) })
	}
	before := cpuSeconds(b, l.servers)
	time.Sleep(*saveFor)
	after := cpuSeconds(b, l.servers)
	batches := float64(acks.report(b, "ack"))
	reads.report(b, "readable")
	stop()
	check(b, group.Wait())
	var all, busiest float64
	for i := range after {
		all, busiest = all+after[i]-before[i], max(busiest, after[i]-before[i])
	}
	results := batches * float64(len(l.probes))
	b.ReportMetric(results/saveFor.Seconds(), "results/s")
	b.ReportMetric(all/results*1e6, "cpu-s/million")
	b.ReportMetric(all/batches*1e6, "cpu-µs/batch")
	b.ReportMetric(busiest/saveFor.Seconds(), "busiest-cores")
}

func (l *saveLoad) dial(addr string) (net.Conn, error) {
	conn, err := net.Dial("tcp", addr)
	if err == nil && l.secure {
		conn = tls.Client(conn, l.credential.ClientTLS())
	}
	return conn, err
}

func saveProfile(ctx context.Context, node *client.Client, number int) error {
	if *profileTo == "" {
		return nil
	}
	var profile []byte
	request := client.Request{Method: http.MethodGet, Path: fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", saveFor.Seconds()), Timeout: 2 * *saveFor}
	if err := node.Call(ctx, request, &profile); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(*profileTo, fmt.Sprint("node", number, ".prof")), profile, 0o666)
}

func cpuSeconds(b *testing.B, servers []*proc.Process) (each []float64) {
	for _, server := range servers {
		process, err := procfs.NewProc(server.PID())
		check(b, err)
		stat, err := process.Stat()
		check(b, err)
		each = append(each, stat.CPUTime())
	}
	return each
}

// post sends what an agent's uplink would, for some agents in turn.
func (l *saveLoad) post(ctx context.Context, conn net.Conn, number, agents int, acks *timings) error {
	const request = "POST " + api.PathBatches + " HTTP/1.1\r\nHost: %s\r\nUser-Agent: Go-http-client/1.1\r\nContent-Length: %d\r\n%s" +
		api.HeaderClock + ": %d\r\n" + api.HeaderNotBefore + ": %[4]d\r\n" + api.HeaderPlan + ": 0,0,0\r\n" + api.HeaderVersion + ": 636a9491\r\nAccept-Encoding: gzip\r\n\r\n%s"
	defer func() { conn.Close() }()
	header, token := http.Header{}, new(strings.Builder)
	l.credential.Authorize(header)
	if err := header.Write(token); err != nil {
		return err
	}
	in, host, every := bufio.NewReaderSize(conn, 1024), conn.RemoteAddr().String(), l.every/time.Duration(agents)
	var encoded []byte
	for n, next := 0, time.Now().Add(rand.N(every)); wait.Sleep(ctx, time.Until(next)); n, next = n+1, next.Add(every) {
		id := evidence.BatchID{Agent: fmt.Sprint("agent-", number*agents+n%agents), Incarnation: 1, Seq: uint64(n/agents + 1)}
		batch := &evidence.Batch{ID: id, Probes: l.probes}
		if id.Seq == 1 {
			batch.Hello = &evidence.Hello{Site: fmt.Sprint("site-", number%240)}
		}
		encoded = evidence.Append(encoded[:0], batch)
		began := time.Now()
		if _, err := fmt.Fprintf(conn, request, host, len(encoded), token, began.UnixNano(), encoded); err != nil {
			return err
		}
		response, err := http.ReadResponse(in, nil)
		if err != nil {
			return err
		}
		acks.add(began, accepted(response))
		if home := response.Header.Get(api.HeaderHome); home != "" && agents == 1 {
			moved, err := l.dial(home)
			if err != nil {
				return err
			}
			conn.Close()
			conn = moved
			in.Reset(conn)
		}
	}
	return nil
}
