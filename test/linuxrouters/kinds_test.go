//go:build long

package linuxrouters

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/api"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// fourWays is three sites, four equal ways from "in" to "mid", and 16 targets. Those behind d3 answer only as listeners.
func fourWays(v6 bool) *scenario.Scenario {
	sc := scenario.New()
	sc.DurationS = 300
	both := func(a, b, c, d int) (netip.Addr, netip.Addr) {
		return netip.AddrFrom4([4]byte{byte(a), byte(b), byte(c), byte(d)}), netip.MustParseAddr(fmt.Sprintf("2001:db8:%x:%x::%x", b, c, d))
	}
	join := func(a, b string) {
		for _, id := range []string{a, b} {
			if !slices.ContainsFunc(sc.Routers, func(r scenario.Router) bool { return r.ID == id }) {
				sc.Routers = append(sc.Routers, scenario.NewRouter(id))
			}
		}
		l := scenario.NewLink(a+"-"+b, a, b, netip.Addr{}, netip.Addr{})
		l.AAddr, l.AAddr6 = both(100, 64, len(sc.Links), 2)
		l.BAddr, l.BAddr6 = both(100, 64, len(sc.Links), 3)
		sc.Links = append(sc.Links, l)
	}
	for i := range 3 {
		site := scenario.Site{ID: fmt.Sprint("s", i), Router: fmt.Sprint("s", i), Agents: make([]netip.Addr, 1), Agents6: make([]netip.Addr, 1)}
		site.Gateway, site.Gateway6 = both(198, 18, i, 254)
		site.Agents[0], site.Agents6[0] = both(198, 18, i, 1)
		sc.Sites = append(sc.Sites, site)
		join(site.Router, "in")
	}
	for i := range 4 {
		join("in", fmt.Sprint("w", i))
		join(fmt.Sprint("w", i), "mid")
		join("mid", fmt.Sprint("d", i))
	}
	for i := range 16 {
		addr, addr6 := both(198, 19, i, 1)
		if v6 {
			addr = addr6
		}
		p := scenario.NewPrefix(netip.PrefixFrom(addr, addr.BitLen()-8).Masked(), fmt.Sprint("d", i/4), addr)
		if i/4 == 3 {
			p.Answers = scenario.Listen
		}
		sc.Prefixes = append(sc.Prefixes, p)
	}
	return sc
}

func idleRig(t *testing.T, sc *scenario.Scenario, flags ...string) *rig {
	return &rig{Lab: linux(t, netns.Options{}, sc), t: t, sc: sc, agentFlags: append(flags, "--rate", "400")}
}

func (r *rig) linkIndex(id string) int {
	return slices.IndexFunc(r.sc.Links, func(l scenario.Link) bool { return l.ID == id })
}

// setMTU lowers the MTU of one end of a link. The end that sends then says "too big", and the other drops in silence.
func (r *rig) setMTU(router, link string, mtu int) {
	must(r.Router(router).Output(r.t.Context(), "", "ip", "link", "set", fmt.Sprint("link", r.linkIndex(link)), "mtu", fmt.Sprint(mtu)))
}

func (r *rig) dropKind(ns *netns.Namespace, match string) {
	must(ns.Output(r.t.Context(), "table inet kinds { chain in { type filter hook prerouting priority 0; "+match+" drop; }; }", "nft", "-f", "-"))
}

func (r *rig) verdictsAt(s float64) []verdict.Verdict {
	var a verdict.Answer
	r.watchUntil(s)
	must(0, r.watcher.Client.Do(r.t.Context(), http.MethodGet, api.PathVerdicts, nil, &a))
	return a.Verdicts
}

// awaitKind returns when the link alone is named for the kind, which must be within 30 s. No other new name may leave the link out.
func (r *rig) awaitKind(from float64, link string, kind evidence.Kind) (at float64, missed error) {
	l := &r.sc.Links[r.linkIndex(link)]
	isLink := func(named verdict.Link) bool { return named.Far == l.BAddr || named.Far == l.BAddr6 }
	earlier := r.verdictsAt(from)
	var verdicts []verdict.Verdict
	for at = from + 1; at <= from+30; at++ {
		verdicts = r.verdictsAt(at)
		for _, v := range verdicts {
			switch {
			case v.State != verdict.Named || slices.ContainsFunc(earlier, func(old verdict.Verdict) bool { return old.ID == v.ID }):
			case !slices.ContainsFunc(v.Links, isLink):
				r.t.Fatalf("%s drops %s, and this is blamed: %+v", link, kind.Packets(), v)
			case len(v.Links) == 1 && v.Only == kind:
				r.t.Logf("%s is named for %s after %v s", link, kind.Packets(), at-from)
				return at, nil
			}
		}
	}
	return at, fmt.Errorf("%s drops %s, and after 30 s there is %+v", link, kind.Packets(), verdicts)
}

func (r *rig) requireKind(from float64, link string, kind evidence.Kind) (at float64) {
	at, missed := r.awaitKind(from, link, kind)
	if missed != nil {
		r.t.Fatal(missed)
	}
	return at
}

func TestOfAllThatRefusesLargePacketsOnlyANewHoleIsAFault(t *testing.T) {
	t.Parallel()
	for name, v6 := range map[string]bool{"IPv4": false, "IPv6": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := idleRig(t, fourWays(v6))
			r.setMTU("mid", "w0-mid", 1400)
			r.dropKind(r.Target(0), "meta length > 1000")
			r.startCluster(1)
			r.watchUntil(30)
			r.setMTU("w1", "w1-mid", 1400)
			r.dropKind(r.Target(4), fmt.Sprint(map[bool]string{false: "ip", true: "ip6"}[v6], " daddr ", r.sc.Prefixes[4].Target, " meta length > 1000"))
			if verdicts := r.verdictsAt(60); len(verdicts) > 0 {
				t.Fatalf("an old hole, a router that says so and two picky hosts give %+v", verdicts)
			}
			r.setMTU("mid", "w2-mid", 1400)
			r.requireKind(60, "w2-mid", evidence.Large)
		})
	}
}

func calmWithAllKinds(t *testing.T) *rig {
	r := idleRig(t, fourWays(false), "--also-probe", "af21,udp")
	r.startCluster(1)
	if verdicts := r.verdictsAt(40); len(verdicts) > 0 {
		t.Fatalf("in the calm: %+v", verdicts)
	}
	return r
}

func (r *rig) dropOnTheWayToMid(link, match string) {
	r.dropKind(r.Router("mid"), fmt.Sprint("iifname link", r.linkIndex(link), " ", match))
}

func TestALinkThatDropsUDPIsNamedOnRequest(t *testing.T) {
	t.Parallel()
	r := calmWithAllKinds(t)
	r.dropOnTheWayToMid("w0-mid", "meta l4proto udp")
	r.requireKind(40, "w0-mid", evidence.Datagrams)
}

// The second enters the same router seconds after the first is named.
func TestFaultsOfTwoKindsIntoOneRouterAreBothNamed(t *testing.T) {
	t.Parallel()
	r := calmWithAllKinds(t)
	r.dropOnTheWayToMid("w2-mid", "ip dscp af21")
	at := r.requireKind(40, "w2-mid", evidence.OfDSCP(18))
	r.dropOnTheWayToMid("w0-mid", "meta l4proto udp")
	r.requireKind(at, "w0-mid", evidence.Datagrams)
}
