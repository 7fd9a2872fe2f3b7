//go:build long

package linuxrouters

import (
	"encoding/csv"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/client"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/proc"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
)

var screenshots = flag.String("screenshots", "", "save pictures of the steering pages in this directory, with chromium")

// twoProviders is gen.TwoProviders on Linux.
// Each site picks b in another way. No rule is needed for replies, which come home by a.
type twoProviders struct {
	field
	server string
	node   *exec.Cmd
}

var egressFlags = [][]string{
	{"--egress", "a:mark=1", "--egress", "b:mark=2"},
	{"--egress", "a:dscp=2", "--egress", "b:dscp=4"},
	{"--egress", "a:src=198.18.2.1", "--egress", "a:src=2001:db8:2::1", "--egress", "b:src=198.18.2.2", "--egress", "b:src=2001:db8:2::2"},
}

func twoProvidersScenario() *scenario.Scenario {
	text := "duration_s: 100000\n" + gen.TwoProviders(
		"a_addr6: '2001:db8:f:#::2', b_addr6: '2001:db8:f:#::3', delay_ms: 0", "gateway6: '2001:db8:#::fe', agents6: ['2001:db8:#::1']") + "prefixes:\n"
	for i := range 8 {
		text += fmt.Sprintf("- {prefix: 198.19.%d.0/24, router: d%d}\n- {prefix: '2001:db8:9:%[1]d::/64', router: d%[2]d}\n", i, i/2)
	}
	return must(scenario.Parse("providers.yaml", []byte(text)))
}

func (f twoProviders) sh(ns *netns.Namespace, script string, args ...any) string {
	return must(ns.Output(f.t.Context(), fmt.Sprintf(script, args...), "sh", "-e"))
}

// newTwoProviders runs each of prepare before any agent starts.
func newTwoProviders(t *testing.T, prepare ...func(twoProviders)) twoProviders {
	sc := twoProvidersScenario()
	f := twoProviders{field{&rig{Lab: linux(t, netns.Options{}, sc), t: t, sc: sc}}, must(proc.FreeAddrs(1))[0], nil}
	// As in the manual, only packets from the site are marked. A reply bears its probe's DSCP, and would be sent out again.
	for i, id := range gateways {
		f.sh(f.Router(id), `ip route add default via 169.254.0.1 dev link%d onlink table 2; ip -6 route add default via fe80::1 dev link%[1]d table 2
			for v in -4 -6; do ip $v rule add pref 10 fwmark 1 lookup main; ip $v rule add pref 10 fwmark 2 lookup 2; ip $v rule add pref 20 lookup 100; done
			nft 'table inet ways { chain c { type filter hook prerouting priority -150;
				iifname != "agent*" accept
				ip dscp 2 meta mark set 1; ip6 dscp 2 meta mark set 1; ip dscp 4 meta mark set 2; ip6 dscp 4 meta mark set 2
				ip saddr 198.18.2.2 meta mark set 2; ip6 saddr 2001:db8:2::2 meta mark set 2; }; }'`, 2*i+1)
	}
	// A mark does not leave its host, so that passes it on.
	f.sh(f.Agent(0), `nft 'table inet ways { chain c { type filter hook postrouting priority 0;
		meta mark 1 ip dscp set 2; meta mark 1 ip6 dscp set 2; meta mark 2 ip dscp set 4; meta mark 2 ip6 dscp set 4; }; }'`)
	f.sh(f.Agent(2), "ip address add 198.18.2.2 dev lo; ip address add 2001:db8:2::2 dev agent2 nodad preferred_lft 0")
	f.sh(f.Router("s2"), "ip route add 198.18.2.2 via 198.18.2.1 dev agent2 onlink; ip route add 2001:db8:2::2 dev agent2")
	for router, link := range map[string]int{"b": 5, "b2": 10, "out": 11, "d0": 12, "d1": 13, "d2": 14, "d3": 15} {
		f.sh(f.Router(router), "ip route add 198.18.2.2 via 169.254.0.1 dev link%d onlink; ip route add 2001:db8:2::2 via fe80::1 dev link%[1]d", link)
	}
	for _, change := range prepare {
		change(f)
	}
	dir := t.TempDir()
	f.node = f.start((*exec.Cmd).Start, "server", "--data", filepath.Join(dir, "server"), "--listen", f.server)
	cluster := must(client.New([]string{f.server}, nil))
	t.Cleanup(cluster.Close)
	must(0, lab.Publish(t.Context(), cluster, sc))
	for i, a := range sc.Agents() {
		f.relay(f.Agent(i))
		f.agents = append(f.agents, f.start(f.Agent(i).Start, append([]string{"agent", "--server", f.server, "--site", a.Site, "--name", a.Name, "--data", filepath.Join(dir, a.Name)}, egressFlags[i]...)...))
	}
	f.watcher = lab.Watcher{Scenario: sc, Client: cluster, Start: clock.Now(), Log: slog.New(slog.DiscardHandler)}
	return f
}

func (f twoProviders) relay(ns *netns.Namespace) {
	relay := must(ns.Relay(f.server))
	f.t.Cleanup(func() { _ = relay.Close() })
}

func (f twoProviders) astray() (names []string) {
	var status api.Vantages
	must(0, f.watcher.Client.Do(f.t.Context(), http.MethodGet, api.PathVantages, nil, &status))
	for _, e := range status.EgressesAstray {
		names = append(names, e.Site+" "+e.Egress)
	}
	return names
}

func (f twoProviders) fetch(path string) string {
	response, err := http.DefaultClient.Do(must(http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+f.server+path, nil)))
	must(0, err)
	defer response.Body.Close()
	if *screenshots != "" && !strings.HasPrefix(path, "/v1") {
		_ = exec.Command("chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--window-size=1200,1100", "--timeout=3000",
			"--screenshot="+filepath.Join(*screenshots, filepath.Base(path)+".png"), "http://"+f.server+path).Run()
	}
	return string(must(io.ReadAll(response.Body)))
}

func (f twoProviders) showsTheMove(id string) {
	lines := must(csv.NewReader(strings.NewReader(f.fetch("/v1/verdicts/" + id + "/affected.csv"))).ReadAll())
	for format, want := range map[string]string{"--csv": ",a,true,b,", "--site=s0": "b goes round the fault"} {
		if out := must(exec.Command(program, "affected", "--server", f.server, format, id).Output()); !strings.Contains(string(out), want) {
			f.t.Errorf("with %s, the command prints %s", format, out)
		}
	}
	rows := 0
	for _, line := range lines[1:] {
		if _, err := netip.ParsePrefix(line[1]); err != nil {
			continue
		}
		if rows++; line[0] != "s0" || line[2] != "a" || line[4] != "b" || !slices.Equal(line[7:], []string{"false", "probed", "true"}) {
			f.t.Errorf("%v has %v", lines[0], line)
		}
	}
	if rows < len(f.sc.Prefixes)/2 || !strings.Contains(f.fetch("/incidents/"+id), `id="moves"`) || !strings.Contains(f.fetch("/incidents/"+id+"/affected"), "goes round the fault") {
		f.t.Errorf("%d rows are too few, or the pages lack the move", rows)
	}
}

func TestAnEgressWhoseRuleIsLostIsReported(t *testing.T) {
	t.Parallel()
	f := newTwoProviders(t)
	f.sh(f.Router("s1"), "ip -4 rule del fwmark 2; ip -6 rule del fwmark 2")
	f.staysCalm(warmUp / 2)
	if astray := f.astray(); !slices.Equal(astray, []string{"s1 a", "s1 b"}) {
		t.Fatalf("%v are astray", astray)
	}
	f.sh(f.Router("s1"), "for v in -4 -6; do ip $v rule add pref 10 fwmark 2 lookup 2; done")
	if _, well := f.await(3*namedIn, func(verdict.Answer) bool { return f.astray() == nil }); !well {
		t.Errorf("%v stay astray", f.astray())
	}
}
