package shard

import (
	"net/netip"
	"testing"

	"hopscope/internal/model/plan"
	"hopscope/internal/shard/topo"
)

// traced makes an egress with four flows to each of 20 destinations. Each passes a gateway, a provider, and its destination's last router.
func traced(provider func(dest, flow int) topo.AddrID) *egress {
	const gateway, firstLastRouter = 1, 100
	e := new(egress)
	for ttl := range e.seen {
		e.seen[ttl] = map[topo.AddrID]int{}
	}
	for n := range 80 {
		if by := provider(n/4, n%4); by != 0 {
			e.flows = append(e.flows, &topo.Flow{Dest: topo.DestID(n / 4)})
			e.hops = append(e.hops, firstHops{gateway, by, topo.AddrID(firstLastRouter + n/4)})
		}
	}
	e.keepOnly(func(firstHops) bool { return true })
	return e
}

func TestOnlyAnEgressWithRoutesOfItsOwnIsPartial(t *testing.T) {
	const transit, exchange, peer = 2, 3, 4
	by := func(own topo.AddrID, takes func(dest, flow int) bool, rest topo.AddrID) *egress {
		return traced(func(dest, flow int) topo.AddrID {
			if takes(dest, flow) {
				return own
			}
			return rest
		})
	}
	always, few := func(int, int) bool { return true }, func(dest, _ int) bool { return dest < 3 }
	for name, c := range map[string]struct {
		other   *egress
		partial bool
	}{
		"an exchange":      {by(exchange, few, transit), true},
		"a lost rule":      {by(transit, always, 0), false},
		"fewer targets":    {by(transit, func(dest, _ int) bool { return dest > 3 }, 0), false},
		"a hash over both": {by(exchange, func(_, flow int) bool { return flow < 2 }, transit), false},
	} {
		a := by(transit, always, 0)
		setAsidePartial([]*egress{a, c.other})
		if a.forkAt > 0 || c.other.forkAt > 0 != c.partial || c.partial == (a.strays(c.other) || c.other.strays(a)) {
			t.Errorf("with %s, they fork at %d and %d", name, a.forkAt, c.other.forkAt)
		}
	}

	// The main table prefers the exchange, so the peer's probes fall through to both others.
	a, x := by(transit, always, 0), by(exchange, few, transit)
	p := traced(func(dest, _ int) topo.AddrID { return [...]topo.AddrID{exchange, peer, transit}[min(dest/3, 2)] })
	setAsidePartial([]*egress{a, x, p})
	if !x.fallsThrough(firstHops{1, transit}) || x.fallsThrough(firstHops{1, exchange}) || !p.fallsThrough(firstHops{1, exchange}) || a.forkAt > 0 {
		t.Errorf("they fork at %d, %d and %d", a.forkAt, x.forkAt, p.forkAt)
	}
}

func TestAPrefixsShareIsOfItsSitesTraffic(t *testing.T) {
	served, anywhere := netip.MustParsePrefix("198.19.0.0/24"), netip.MustParsePrefix("198.19.1.0/24")
	lists := Lists{}.Joined(Lists{}.WithTargets([]plan.Target{
		{Prefix: served, Weight: 12, Sites: plan.SiteWeights("").With("ams", 3).With("fra", 9)}, {Prefix: anywhere, Weight: 1},
	}))
	for site, want := range map[string]float64{"ams": 0.75, "fra": 0.9, "lon": 0} {
		if share, listed := lists.ShareAt(site, served); share != want || !listed {
			t.Errorf("at %s it has %v", site, share)
		}
	}
}
