package feed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/osrg/gobgp/v3/pkg/packet/bmp"
	"github.com/prometheus/client_golang/prometheus"

	"hopscope/internal/base/roomy"
	"hopscope/internal/client"
	"hopscope/internal/ledger"
	"hopscope/internal/model/api"
	"hopscope/internal/model/listfile"
	"hopscope/internal/model/plan"
	"hopscope/internal/serve/server"
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

// background runs a job until the test ends.
func background(t *testing.T, job func(context.Context) error) {
	var running sync.WaitGroup
	running.Go(func() {
		if err := job(t.Context()); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(running.Wait)
}

// rig is a cluster of one, and a feed's config for it.
type rig struct {
	Config
	t    *testing.T
	held []byte
}

func newRig(t *testing.T) *rig {
	t.Parallel()
	node := must(server.Open(server.Config{Ledger: ledger.Config{Dir: t.TempDir(), Listen: "127.0.0.1:0", FS: roomy.FS}, Log: quiet}))
	background(t, node.Run)
	r := &rig{t: t}
	r.Config = Config{
		Cluster: must(client.New([]string{node.Addr()}, nil)), Routers: Routers{router: "ams"},
		Networks: func() ([]listfile.Network, error) { return nil, nil }, Targets: func() ([]plan.Target, error) { return nil, nil },
		Sampling: 1, MaxTargets: 100, Every: 50 * time.Millisecond, Keep: math.MaxInt64, Metrics: prometheus.NewRegistry(), Log: quiet,
		Hold: func(_ string, text []byte) (string, error) {
			r.held = text
			return "", nil
		},
	}
	t.Cleanup(r.Cluster.Close)
	return r
}

// call repeats a request that a slow machine has held up.
func (r *rig) call(method, path string, body []byte) (answer []byte) {
	eventually(r.t, path, func() bool { return r.Cluster.Do(r.t.Context(), method, api.PathSettings+path, body, &answer) == nil })
	return answer
}

func (r *rig) entries(list string) string {
	_, body, _ := bytes.Cut(r.call(http.MethodGet, list, nil), []byte("\n"))
	return string(body)
}

// restart has a new feed make one list of networks, from so many routes.
func (r *rig) restart(routes int) {
	m := testMetrics()
	p := &publisher{Config: r.Config, metrics: m, station: newStation(r.Routers, m, quiet)}
	s := p.station.begin(router, nil)
	for i := range routes {
		_ = s.table.take(announce(peerAt("192.0.2.1", 0), pathTo(1), fmt.Sprintf("198.18.%d.0/24", i)))
	}
	r.held = nil
	eventually(r.t, "an update", func() bool {
		p.routed = time.Now().Add(-10 * time.Minute)
		err := p.updateNetworks(r.t.Context())
		return err == nil || routes == 0 && errors.Is(err, errWaiting)
	})
}

func TestRoutersKeepBothListsUpToDate(t *testing.T) {
	r := newRig(t)
	r.BMP, r.Flows = must(net.Listen("tcp", "127.0.0.1:0")), must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(router, 0))))
	background(t, func(ctx context.Context) error { return Run(ctx, r.Config) })
	session, flows := must(net.Dial("tcp", r.BMP.Addr().String())), must(net.Dial("udp", r.Flows.LocalAddr().String()))
	defer session.Close()
	defer flows.Close()
	damaged := announce(peerAt("192.0.2.1", 0), pathTo(7), "203.0.113.0/24")
	damaged[len(damaged)-4] = 99
	must(session.Write(slices.Concat(damaged, announce(peerAt("192.0.2.1", 0), pathTo(1, 2), "198.18.0.0/15"))))
	eventually(t, "the targets", func() bool {
		must(flows.Write(netflow5(addrs("198.19.0.1")...)))
		return r.entries("targets") != ""
	})
	if networks, targets := r.entries("networks"), r.entries("targets"); networks != "198.18.0.0/15 AS2\n" || !strings.Contains(targets, "weight\n198.18.0.0/15,,ams,") {
		t.Errorf("%s%s", networks, targets)
	}
}

func TestAStrangerAndAStreamOutOfStepAreCutOff(t *testing.T) {
	for name, routers := range map[string]Routers{"stranger": {router.Next(): ""}, "out of step": {router: ""}} {
		m, listener := newMetrics(prometheus.NewRegistry(), routers, quiet), must(net.Listen("tcp", "127.0.0.1:0"))
		s := newStation(routers, m, quiet)
		background(t, func(ctx context.Context) error { return s.serve(ctx, listener) })
		conn := must(net.Dial("tcp", listener.Addr().String()))
		_, _ = conn.Write(append(announce(peerAt("192.0.2.1", 0), pathTo(1), "198.18.0.0/15"), "GET / HTTP/1.1"...))
		_, _ = io.Copy(io.Discard, conn)
		conn.Close()
		counter := m.strangers[protocolBMP]
		if m.of[router] != nil {
			counter = m.of[router].malformed[protocolBMP]
		}
		if left, _ := s.announcements(); valueOf(counter) != 1 || len(left) > 0 {
			t.Errorf("%s: counted %v times, and left %v", name, valueOf(counter), left)
		}
	}
}

func TestARestartLosesNothingAndALargeLossWaits(t *testing.T) {
	r := newRig(t)
	lines := func() int { return strings.Count(r.entries("networks"), "\n") }
	r.restart(100)
	for _, routes := range []int{0, 10} {
		if r.restart(routes); lines() != 100 || r.held != nil {
			t.Fatalf("with %d routes, %d are listed", routes, lines())
		}
	}
	r.Keep = time.Minute
	if r.restart(10); lines() != 100 || r.held == nil {
		t.Fatalf("once 90 have gone, %d are listed", lines())
	}
	r.call(http.MethodPut, "networks?"+api.AllowShrink, r.held)
	if r.restart(12); lines() != 12 || r.held != nil {
		t.Fatalf("after the confirmation, %d are listed", lines())
	}
	r.call(http.MethodPut, "networks", append(r.call(http.MethodGet, "networks", nil), "192.0.2.9/32 AS9\n"...))
	if r.restart(12); lines() != 13 || r.held == nil {
		t.Errorf("after a line is added by hand, %d are listed", lines())
	}
}

func TestARefusedRouteOfAHalfSentTableOwnsNothing(t *testing.T) {
	r, m := newRig(t), testMetrics()
	p := &publisher{Config: r.Config, metrics: m, station: newStation(r.Routers, m, quiet)}
	const sound = "198.18.0.0/15 AS1\n"
	update := func() string {
		eventually(t, "an update", func() bool {
			err := p.updateNetworks(t.Context())
			return err == nil || errors.Is(err, errWaiting)
		})
		return r.entries("networks")
	}
	for n := range 2 {
		s := p.station.begin(router, nil)
		_ = s.table.take(announce(peerAt("192.0.2.1", 0), pathTo(1), "198.18.0.0/15"))
		_ = s.table.take(announce(peerAt("192.0.2.1", 0), pathTo(666), "198.18.9.0/24"))
		// Nothing in its first session says that more is to come.
		if got := update(); n > 0 && got != sound {
			t.Errorf("between the two tables: %s", got)
		}
		_ = s.table.take(announce(peerAt("192.0.2.1", bmp.BMP_PEER_FLAG_POST_POLICY), pathTo(1), "198.18.0.0/15"))
		if got := update(); got != sound {
			t.Errorf("after session %d: %s", n, got)
		}
		delete(p.station.sessions, router)
	}
}

// weigh has a new feed make one list of targets, from traffic at ams to 20 prefixes.
func (r *rig) weigh(file string) string {
	m := testMetrics()
	p := &publisher{Config: r.Config, metrics: m, traffic: newTraffic(nil, nil, m)}
	p.Targets = func() ([]plan.Target, error) { return listfile.Targets("", strings.NewReader(file)) }
	p.route(nil)
	r.held = nil
	eventually(r.t, "an update", func() bool {
		for i := range 20 {
			p.traffic.add("ams", []record{{dst: netip.AddrFrom4([4]byte{198, 18, byte(i), 1}), bytes: 1000}})
		}
		p.weighed = time.Now().Add(-time.Minute)
		return p.updateTargets(r.t.Context()) == nil
	})
	return r.entries("targets")
}

func linesAt(sites ...string) string {
	text := "prefix,site,weight\n"
	for _, site := range sites {
		for i := range 20 {
			text += fmt.Sprintf("198.18.%d.0/24,%s,100\n", i, site)
		}
	}
	return text
}

func TestAFeedChangesOnlyTheLinesThatItOwns(t *testing.T) {
	r := newRig(t)
	r.call(http.MethodPut, "targets", []byte(linesAt("ams", "fra")))
	if got := r.weigh(""); strings.Count(got, "fra") != 20 || r.held == nil {
		t.Fatalf("the operator's lines for a silent site became %s", got)
	}
	if got := r.weigh(linesAt("fra")); strings.Count(got, ",fra,100") != 20 || r.held != nil {
		t.Fatalf("the lines of the file became %s", got)
	}
	edited := strings.Replace(strings.TrimSuffix(linesAt("fra"), "198.18.19.0/24,fra,100\n"), ",100", ",5000", 1)
	if got := r.weigh(edited); strings.Count(got, ",fra,") != 19 || !strings.Contains(got, "198.18.0.0/24,,fra,5000") {
		t.Errorf("after an edit of the file: %s", got)
	}
}

func TestAListThatGutsOneSiteNeedsAnOperatorsWord(t *testing.T) {
	r := newRig(t)
	sites := []string{"fra", "lon", "mad", "par", "rom"}
	r.weigh(linesAt(sites...))
	if r.weigh(linesAt(sites[1:]...)); r.held == nil {
		t.Fatal("the feed does not hold it")
	}
	eventually(t, "a refusal", func() bool {
		err := r.Cluster.Do(t.Context(), http.MethodPut, api.PathSettings+"targets", r.held, nil)
		if err == nil {
			t.Fatal("the cluster takes it")
		}
		return strings.Contains(err.Error(), `"fra" would go from 20 targets to 0`)
	})
}

func TestRoutersAreAddressesWithOrWithoutSites(t *testing.T) {
	if got := must(ParseRouters([]string{"::ffff:127.0.0.1=ams"})); got[router] != "ams" {
		t.Error(got)
	}
	for _, bad := range []string{"router1", "192.0.2.0/24", "192.0.2.1=", "192.0.2.1,192.0.2.1", "192.0.2.1=ams,192.0.2.2"} {
		if _, err := ParseRouters(strings.Split(bad, ",")); err == nil {
			t.Errorf("%s is taken", bad)
		}
	}
}
