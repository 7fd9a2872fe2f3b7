//go:build long

package linuxrouters

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"hopscope/internal/agent/branches"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

const (
	warmUp   = 40 * time.Second
	namedIn  = 30 * time.Second
	fivePerc = "numgen random mod 100 < 5 drop"
)

// The main job on real input. The flag -calm adds to its calm.
func TestFaultsAreNamedFromStallingHostsBehindNATs(t *testing.T) {
	t.Parallel()
	f := newField(t, far, 0, 4)
	f.masquerade("")
	f.startCluster(3)
	f.stallAgents()
	f.staysCalm(warmUp + *calm)
	f.harm("w2-mid", "numgen random mod 100 < 3 drop")
	f.names("w2-mid", namedIn)
	f.harm("w0-mid", "meta length > 1000 drop")
	f.names("w0-mid", namedIn, "w2-mid")
}

func TestGatewaysThatKeepStateMakeNoLossAndHideNone(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		answers scenario.Answers
		setUp   func(field)
	}{
		"a filter": {setUp: func(f field) {
			for _, id := range gateways {
				f.rule(id, "filter hook forward", `iifname "link*" ct state != { established, related } drop`)
			}
		}},
		"a NAT and listeners":    {scenario.Listen, func(f field) { f.masquerade("") }},
		"a NAT that draws ports": {setUp: func(f field) { f.masquerade("fully-random") }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newField(t, far, c.answers, 4)
			c.setUp(f)
			f.startCluster(1)
			f.staysCalm(warmUp)
			f.harm("w2-mid", fivePerc)
			f.names("w2-mid", 2*namedIn)
		})
	}
}

func TestAStallingAgentSeesADeadLink(t *testing.T) {
	t.Parallel()
	f := newField(t, nil, 0, 4)
	f.startCluster(1)
	f.stallAgents()
	f.staysCalm(warmUp)
	f.harm("w2-mid", "drop")
	f.names("w2-mid", namedIn)
}

func TestABranchThatStartsToRejectIsNamed(t *testing.T) {
	t.Parallel()
	f := newField(t, nil, 0, 4)
	f.startCluster(1)
	f.staysCalm(warmUp)
	_, device := f.link("w2-mid")
	f.rule("w2", "filter hook forward", "oifname "+device+" meta l4proto tcp reject with tcp reset; oifname "+device+" reject")
	f.names("w2-mid", 2*namedIn)
}

// A slow link finishes the checksums that a veth pair leaves undone, so the agents' hosts check them.
func TestRepliesWithWrongChecksumsAreLost(t *testing.T) {
	t.Parallel()
	f := newField(t, far, 0, 4)
	f.startCluster(1)
	f.staysCalm(warmUp)
	f.rule("in", "filter hook forward", "tcp flags & rst == rst numgen random mod 10 < 3 @th,112,16 set 0x1234")
	if _, seen := f.await(2*namedIn, func(a verdict.Answer) bool {
		return slices.ContainsFunc(a.Verdicts, func(v verdict.Verdict) bool { return v.Loss > 0.2 && v.Loss < 0.4 })
	}); !seen {
		t.Error("no verdict shows a loss of 30%")
	}
}

// Linux draws a label for each SYN-ACK, and by default hashes IPv6 on it.
func TestLabelsThatChangeAreNoDelay(t *testing.T) {
	t.Parallel()
	for name, answers := range map[string]scenario.Answers{"ping too": scenario.Listen | scenario.Echo, "only TCP": scenario.Listen} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newField(t, map[string]float64{"w3-mid": 10}, answers, 6)
			for _, r := range f.sc.Routers {
				must(f.Router(r.ID).Output(t.Context(), "echo 0 >/proc/sys/net/ipv6/fib_multipath_hash_policy", "sh", "-e"))
			}
			f.startCluster(1)
			f.staysCalm(2 * warmUp)
		})
	}
}

func TestASiteThatLosesItsIPv4RouteIsBlind(t *testing.T) {
	t.Parallel()
	f := newField(t, nil, 0, 4, 6)
	f.startCluster(1)
	f.staysCalm(warmUp / 2)
	route := func(verb string) {
		must(f.Agent(0).Output(t.Context(), "", "ip", "route", verb, "default", "via", f.sc.Sites[0].Gateway.String(), "dev", "agent0", "onlink"))
	}
	route("del")
	if _, blind := f.await(namedIn, func(a verdict.Answer) bool { return slices.Equal(a.SitesBehind, []string{"s0"}) }); !blind {
		t.Fatal("the site still reads as well")
	}
	var status api.Status
	must(0, f.watcher.Client.Do(t.Context(), http.MethodGet, api.PathStatus, nil, &status))
	why := evidence.NoIPv4Route.String()
	if !slices.Equal(status.SitesBlind, []api.BlindSite{{Site: "s0", Why: why}}) || !strings.Contains(logOf(f.agents[0]), why) {
		t.Errorf("the status has %v, and the agent has logged %s", status.SitesBlind, logOf(f.agents[0]))
	}
	route("add")
	if _, well := f.await(namedIn, func(a verdict.Answer) bool { return len(a.SitesBehind)+len(a.Verdicts) == 0 }); !well {
		t.Error("the site stays blind, or has a verdict")
	}
}

// trace traces the first targets from the first agent's host, whatever its exit status.
func (f field) trace(targets int) (m branches.Map) {
	cmd := exec.Command(program, "trace", "--json", "--timeout", "60s")
	for _, p := range f.sc.Prefixes[:targets] {
		cmd.Args = append(cmd.Args, p.Target.String())
	}
	var out []byte
	_ = f.Agent(0).Do(func() (err error) { out, err = cmd.Output(); return err })
	must(0, json.Unmarshal(out, &m))
	return m
}

func TestTraceSaysWhatStoppedIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		setUp  func(field)
		status branches.Status
		note   string
	}{
		"its host refuses to send": {func(f field) {
			must(f.Agent(0).Output(f.t.Context(), "table inet o { chain c { type filter hook output priority 0; policy drop; }; }", "nft", "-f", "-"))
		}, branches.NotSent, "operation not permitted"},
		"a router rejects all": {func(f field) {
			f.rule("in", "filter hook forward", "meta l4proto tcp reject with tcp reset; reject")
		}, branches.Silent, "a firewall answers udp"},
		"a router resets TCP and drops the rest": {func(f field) {
			f.rule("mid", "filter hook forward", "ip daddr 198.19.0.0/16 meta l4proto tcp reject with tcp reset; ip daddr 198.19.0.0/16 drop")
		}, branches.Silent, "a firewall answers tcp"},
		"a NAT draws ports": {func(f field) { f.masquerade("fully-random") }, branches.Reached, "a NAT gives"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newField(t, nil, 0, 4)
			c.setUp(f)
			m := f.trace(1)
			if m.Targets[0].Status != c.status || !m.Complete || !strings.Contains(strings.Join(m.Notes, "\n"), c.note) {
				t.Errorf("%+v, complete: %v, %q", m.Targets, m.Complete, m.Notes)
			}
			// From the gateway there is one link, the diamond's eight, four out of it, and two to the target's router.
			if want := 1 + 8 + 4 + 1 + 1; c.status == branches.Reached && len(m.Links) != want {
				t.Errorf("it finds %v", m.Links)
			}
		})
	}
}

// The host has two equal routes, by two devices or by two gateways on one.
func TestTraceLeavesByEveryUplinkOfItsHost(t *testing.T) {
	t.Parallel()
	for name, second := range map[string]string{"two devices": "other", "two gateways": "agent0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newField(t, nil, 0, 4, 6)
			site := f.sc.Sites[0]
			// What goes to the second gateway is counted and dropped.
			must(f.Agent(0).Output(t.Context(), fmt.Sprintf(`
				ip link add other type veth peer name provider; ip link set other up; ip link set provider up
				echo 1 >/proc/sys/net/ipv4/fib_multipath_hash_policy; echo 1 >/proc/sys/net/ipv6/fib_multipath_hash_policy
				ip neighbour add 192.0.2.9 lladdr 02:00:00:00:00:09 dev %[1]s; ip neighbour add fe80::9 lladdr 02:00:00:00:00:09 dev %[1]s
				ip route add 192.0.2.9 dev %[1]s; ip route add %[3]s dev agent0
				ip route replace default src %[2]s nexthop via %[3]s dev agent0 onlink nexthop via 192.0.2.9 dev %[1]s onlink
				ip -6 route replace default nexthop via %[4]s dev agent0 onlink nexthop via fe80::9 dev %[1]s
				nft 'table netdev n { chain c { type filter hook egress device %[1]s priority 0; ether daddr != 02:00:00:00:00:09 accept;
					meta protocol ip tcp flags == syn counter drop; meta protocol ip6 tcp flags == syn counter drop; }; }'
				nft 'table inet every { chain c { type filter hook output priority 0;
					meta nfproto ipv4 tcp flags == syn counter; meta nfproto ipv6 tcp flags == syn counter; }; }'`,
				second, site.Agents[0], site.Gateway, site.Gateway6), "sh", "-e"))
			// Targets hash apart even with no ports, so there is one of each version. One trace's first flows may all take the dead uplink.
			var traces sync.WaitGroup
			for range 12 {
				traces.Go(func() { f.trace(2) })
			}
			traces.Wait()
			n := f.counters(f.Agent(0))
			for version := range 2 {
				if bySecond, all := n[version], n[2+version]; bySecond < all/10 || bySecond > all*9/10 {
					t.Errorf("of IPv4 and IPv6 SYNs, %v took the second uplink, of %v", n[:2], n[2:])
				}
			}
		})
	}
}
