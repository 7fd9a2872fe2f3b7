//go:build long

package linuxrouters

import (
	"strings"
	"testing"

	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
)

func plainHost(t *testing.T) *oddHost {
	sc := must(scenario.Parse("chain.yaml", []byte(chain)))
	lab := linux(t, netns.Options{}, sc)
	h := &oddHost{t: t, host: lab.Agent(0), gateway: lab.Router(sc.Sites[0].Router), site: sc.Sites[0]}
	for _, p := range sc.Prefixes {
		h.targets = append(h.targets, p.Target.String())
	}
	return h
}

func TestProbesObeyRoutingRulesByProtocol(t *testing.T) {
	t.Parallel()
	h := plainHost(t)
	h.run(h.host, "ip link add other type veth peer name provider; ip link set other arp off up; ip link set provider up")
	const rule = `ip -%d route add default via %[3]s dev agent0 onlink table 100; ip -%[1]d rule add ipproto tcp lookup 100
		ip -%[1]d route replace %[3]s dev agent0; ip -%[1]d route replace default dev other src %[2]s`
	h.run(h.host, rule, 4, h.site.Agents[0], h.site.Gateway)
	h.run(h.host, rule, 6, h.site.Agents6[0], h.site.Gateway6)
	if hops := h.hops(); len(hops) < 6 {
		t.Errorf("it sees %v", hops)
	}
}

func TestIPv4ProbesLeaveByEachIPv6GatewayOnOneDevice(t *testing.T) {
	t.Parallel()
	h := plainHost(t)
	// The second gateway is the same router, under a second MAC address.
	h.run(h.gateway, `ip link add second link agent0 type macvlan; ip link set second up
		ip address add fe80::a/64 dev agent0 nodad; ip address add fe80::b/64 dev second nodad; ip address add %s dev second
		sysctl -qw net.ipv4.conf.second.rp_filter=0 net.ipv4.conf.second.forwarding=1
		nft 'add table ip n; add chain ip n c { type filter hook forward priority 0; }
		add rule ip n c iifname agent0 ip protocol tcp counter; add rule ip n c iifname "second" ip protocol tcp counter'`, h.site.Gateway)
	h.run(h.host, `sysctl -qw net.ipv4.fib_multipath_hash_policy=1; ip address add fe80::1/64 dev agent0 nodad
		ip route replace default src %s nexthop via inet6 fe80::a dev agent0 nexthop via inet6 fe80::b dev agent0`, h.site.Agents[0])
	h.targets = h.targets[:1]
	for range 3 {
		h.hops()
	}
	if counts := must(h.gateway.Output(t.Context(), "", "nft", "list", "table", "ip", "n")); strings.Contains(counts, "packets 0 ") {
		t.Error(counts)
	}
}
