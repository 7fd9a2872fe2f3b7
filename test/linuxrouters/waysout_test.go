//go:build long

package linuxrouters

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/agent/packet"
	"hopscope/internal/agent/rawsock"
	agentwire "hopscope/internal/agent/wire"
	"hopscope/internal/lab/netns"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
)

// The host has two uplinks that lead nowhere, and counts the probes on each.
func TestAHostsOwnRulesRouteEachEgressAndBorrowedSourcesLeave(t *testing.T) {
	t.Parallel()
	host := must(netns.New())
	defer host.Close()
	must(host.Output(t.Context(), `
		for n in 1 2; do
			ip link add up$n type veth peer name end$n; ip link set up$n arp off up; ip link set end$n up
			ip address add 198.18.$n.1/24 dev up$n; ip address add 2001:db8:$n::1/64 dev up$n nodad
			nft "table netdev n$n { chain c { type filter hook egress device up$n priority 0; udp dport 33434 counter; }; }"
		done
		ip route add default via 198.18.1.9; ip route add default via 198.18.2.9 table 2
		ip -6 route add default via fe80::9 dev up1; ip -6 route add default via fe80::9 dev up2 table 2
		for v in -4 -6; do ip $v rule add fwmark 7 lookup 2; ip $v rule add tos 0x10 lookup 2; done
		ip rule add from 198.18.2.1 lookup 2; ip -6 rule add from 2001:db8:2::1 lookup 2
		while ip -6 address show scope global tentative | grep -q .; do sleep 0.1; done`, "sh", "-e"))
	addr := netip.MustParseAddr
	egresses := []rawsock.Egress{{Mark: 7}, {DSCP: 4}, {Src4: addr("198.18.2.1"), Src6: addr("2001:db8:2::1")}}
	must(0, host.Do(func() error {
		conn := must(rawsock.Open(rawsock.Options{Rate: 100, Egresses: egresses, Borrows: true}))
		for dst, borrowed := range map[netip.Addr]netip.Addr{addr("198.19.0.1"): addr("198.18.9.1"), addr("2001:db8:9::1"): addr("2001:db8:8::1")} {
			send := func(by agentwire.Sender, src netip.Addr) {
				if !by.Send(clock.Now(), packet.AppendProbe(nil, &evidence.Flow{Src: src, Dst: dst, Proto: evidence.UDP, SrcPort: 61000, DstPort: 33434}, 64, 1)) {
					t.Errorf("from %v: %v", src, agentwire.SendError(by))
				}
			}
			send(conn, borrowed)
			for i, e := range egresses {
				if send(agentwire.Egress(conn, i), e.Source(dst)); e.Source(dst) != egresses[2].Source(dst) {
					t.Errorf("%+v sends from %v", e, e.Source(dst))
				}
			}
		}
		return conn.Close()
	}))
	if got := (&rig{t: t}).counters(host); !slices.Equal(got, []int{2, 6}) {
		t.Errorf("the uplinks carried %v probes", got)
	}
}

// The uplinks lead nowhere, and nothing is sent.
func TestAnEgressThatStartsWithItsUplinkDownMovesToItAndStays(t *testing.T) {
	t.Parallel()
	host := must(netns.New())
	defer host.Close()
	sh := func(script string) { must(host.Output(t.Context(), script, "sh", "-e")) }
	sh(`sysctl -qw net.ipv6.conf.all.keep_addr_on_down=1 net.ipv6.conf.default.accept_dad=0
		for n in 1 2; do
			ip link add up$n type veth peer name end$n; ip link set up$n up; ip link set end$n up
			ip address add 198.18.$n.1/24 dev up$n; ip address add 2001:db8:$n::1/64 dev up$n nodad
		done
		ip route add default via 198.18.2.9 metric 2; ip -6 route add default via fe80::9 dev up2 metric 2
		for v in -4 -6; do ip $v rule add fwmark 7 lookup 1; done
		while ip -6 address show scope global tentative | grep -q .; do sleep 0.1; done`)
	addr, e := netip.MustParseAddr, rawsock.Egress{Mark: 7}
	for _, step := range []struct {
		script string
		own    bool
	}{
		{"true", false},
		{"for table in main 1; do ip route add default via 198.18.1.9 metric 1 table $table; ip -6 route add default via fe80::9 dev up1 metric 1 table $table; done", true},
		{"ip link set up1 down", false},
	} {
		sh(step.script)
		must(0, host.Do(func() error {
			for _, dst := range []netip.Addr{addr("198.19.0.1"), addr("2001:db8:9::1")} {
				if src := e.Source(dst); !src.IsValid() || src != rawsock.Source(dst) || (src != e.Fallback(dst)) != step.own {
					t.Errorf("after %q its source is %v, and its fallback %v", step.script, src, e.Fallback(dst))
				}
			}
			return nil
		}))
	}
}

// The gateways are only neighbours' entries, on a device that leads nowhere.
func TestProbesLeaveByBothOnlinkGatewaysOfOneDevice(t *testing.T) {
	t.Parallel()
	const flows = 200
	addr := netip.MustParseAddr
	for _, c := range []struct{ src, dst, gateway netip.Addr }{
		{addr("198.18.1.1"), addr("198.19.0.1"), addr("192.0.2.1")},
		{addr("2001:db8:1::1"), addr("2001:db8:9::1"), addr("2001:db8:2::1")},
	} {
		host := must(netns.New())
		t.Cleanup(func() { _ = host.Close() })
		must(host.Output(t.Context(), fmt.Sprintf(`sysctl -qw net.ipv4.fib_multipath_hash_policy=1 net.ipv6.fib_multipath_hash_policy=1
			ip link add up0 type veth peer name end0; ip link set up0 up; ip link set end0 up
			ip address add %s dev up0 nodad
			ip neighbour add %[2]s lladdr 02:00:00:00:00:01 dev up0; ip neighbour add %[3]s lladdr 02:00:00:00:00:02 dev up0
			ip route add %[4]s nexthop via %[2]s dev up0 onlink nexthop via %[3]s dev up0 onlink
			nft "table netdev n { chain c { type filter hook egress device up0 priority 0
				ether daddr 02:00:00:00:00:01 counter; ether daddr 02:00:00:00:00:02 counter; }; }"
			while ip -6 address show scope global tentative | grep -q .; do sleep 0.1; done`, c.src, c.gateway, c.gateway.Next(), netip.PrefixFrom(c.dst, 0).Masked()), "sh", "-e"))
		must(0, host.Do(func() error {
			conn := must(rawsock.Open(rawsock.Options{Rate: 100}))
			for port := range uint16(flows) {
				conn.Send(clock.Now(), packet.AppendProbe(nil, &evidence.Flow{Src: c.src, Dst: c.dst, Proto: evidence.TCP, SrcPort: 61000 + port, DstPort: 33434}, 64, 1))
			}
			return conn.Close()
		}))
		if got := (&rig{t: t}).counters(host); got[0]+got[1] != flows || slices.Min(got) < flows/4 {
			t.Errorf("the gateways got %v probes for %v", got, c.dst)
		}
	}
}
