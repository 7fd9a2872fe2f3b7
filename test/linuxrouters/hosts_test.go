//go:build long

package linuxrouters

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent/branches"
	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
)

const chain = `
name: chain
duration_s: 60
routers: [{id: s}, {id: m}, {id: d}]
links:
- {id: s-m, a: s, b: m, a_addr: 100.64.0.0, b_addr: 100.64.0.1, a_addr6: "2001:db8:1::1", b_addr6: "2001:db8:1::2"}
- {id: m-d, a: m, b: d, a_addr: 100.64.1.0, b_addr: 100.64.1.1, a_addr6: "2001:db8:2::1", b_addr6: "2001:db8:2::2"}
sites:
- {id: s, router: s, gateway: 198.18.0.254, agents: [198.18.0.1], gateway6: "2001:db8:a::fe", agents6: ["2001:db8:a::1"]}
prefixes:
- {prefix: 198.19.0.0/24, router: d, target: 198.19.0.1}
- {prefix: "2001:db8:d::/48", router: d, target: "2001:db8:d::1"}
`

// oddHost is the first agent's host and its site's router, with one target of each IP version.
type oddHost struct {
	t             *testing.T
	host, gateway *netns.Namespace
	site          scenario.Site
	targets       []string
}

func (h *oddHost) run(in *netns.Namespace, script string, args ...any) {
	must(in.Output(h.t.Context(), fmt.Sprintf(script, args...), "sh", "-e"))
}

// hops traces, and returns the addresses that answered.
func (h *oddHost) hops() (addrs []netip.Addr) {
	var m branches.Map
	args := append([]string{"trace", "--json", "--timeout", "40s"}, h.targets...)
	must(0, json.Unmarshal([]byte(must(h.host.Output(h.t.Context(), "", program, args...))), &m))
	for _, target := range m.Targets {
		if target.Status != branches.Reached {
			h.t.Errorf("%+v", target)
		}
	}
	for _, l := range m.Links {
		addrs = append(addrs, l.Near, l.Far)
	}
	slices.SortFunc(addrs, netip.Addr.Compare)
	return slices.Compact(addrs)
}

// translate gives the host a second address of each version, and a NAT of its own with the given option.
func (h *oddHost) translate(option string) {
	h.run(h.host, `nft 'add table inet n; add chain inet n p { type nat hook postrouting priority 100; }
		add rule inet n p meta nfproto ipv4 snat ip to %s %[3]s; add rule inet n p meta nfproto ipv6 snat ip6 to %[2]s %[3]s'`,
		h.site.Agents[0], h.site.Agents6[0], option)
	h.run(h.host, `ip address add 192.0.2.7 dev lo; ip address add 2001:db8:7::7 dev lo nodad
		ip route replace default via %s dev agent0 onlink src 192.0.2.7; ip route replace default via %s dev agent0 onlink src 2001:db8:7::7`,
		h.site.Gateway, h.site.Gateway6)
}

// block drops the host's probes of some protocols at its site's router.
func (h *oddHost) block(protocols string) {
	h.run(h.gateway, `nft 'add table inet b; add chain inet b c { type filter hook forward priority 0; }
		add rule inet b c iifname agent0 meta l4proto { %s } drop'`, protocols)
}

// With Linux's defaults, an address waits a second or more for its check for duplicates.
func TestALabsIPv6AddressesCanBeUsedAtOnce(t *testing.T) {
	t.Parallel()
	lab := linux(t, netns.Options{Defaults: true}, must(scenario.Parse("chain.yaml", []byte(chain))))
	if waiting := must(lab.Agent(0).Output(t.Context(), "", "ip", "-6", "address", "show", "scope", "global", "tentative")); waiting != "" {
		t.Error(waiting)
	}
}

func TestAHostsOwnRoutingNATAndFirewallHideNothing(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(*oddHost){
		// Only packets that are routed by their source take the uplink that works.
		"two uplinks": func(h *oddHost) {
			h.run(h.host, "ip link add other type veth peer name provider; ip link set other arp off up; ip link set provider up")
			for version, addrs := range map[int][2]netip.Addr{4: {h.site.Agents[0], h.site.Gateway}, 6: {h.site.Agents6[0], h.site.Gateway6}} {
				h.run(h.host, `ip -%d route add default via %[3]s dev agent0 onlink table 100; ip -%[1]d rule add from %[2]s lookup 100
					ip -%[1]d route replace default dev other src %[2]s`, version, addrs[0], addrs[1])
			}
		},
		"firewall changes sequence numbers": func(h *oddHost) {
			h.run(h.gateway, `nft 'add table inet s; add chain inet s c { type filter hook forward priority 0; }
				add rule inet s c iifname agent0 tcp sequence set tcp sequence xor 0x5a5a8000
				add rule inet s c oifname agent0 tcp ackseq set tcp ackseq xor 0x5a5a8000'`)
		},
		"host changes its address":          func(h *oddHost) { h.translate("") },
		"host changes its address and port": func(h *oddHost) { h.translate("fully-random") },
		"the same, and only ping gets out":  func(h *oddHost) { h.translate("fully-random"); h.block("tcp, udp") },
		"the same, and only UDP gets out":   func(h *oddHost) { h.translate("fully-random"); h.block("tcp, icmp, icmpv6") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sc := must(scenario.Parse("chain.yaml", []byte(chain)))
			lab := linux(t, netns.Options{}, sc)
			h := &oddHost{t: t, host: lab.Agent(0), gateway: lab.Router(sc.Sites[0].Router), site: sc.Sites[0]}
			for _, p := range sc.Prefixes {
				h.targets = append(h.targets, p.Target.String())
			}
			want := h.hops()
			change(h)
			if got := h.hops(); len(want) < 2*len(sc.Routers) || !slices.Equal(got, want) {
				t.Errorf("it sees %v, and a plain host %v", got, want)
			}
		})
	}
}
