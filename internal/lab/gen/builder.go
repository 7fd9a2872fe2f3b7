package gen

import (
	"fmt"
	"math"
	"net/netip"

	"hopscope/internal/lab/scenario"
)

// baseASN is the one before the first AS number.
const baseASN = 4_200_000_000

// builder grows a network. Routers are named by their index in it.
type builder struct {
	dice
	net     *Network
	lastASN uint32
	// The next free address for each use.
	linkAddr, siteAddr, loopback netip.Addr
}

func newBuilder(name string, seed uint64) *builder {
	sc := scenario.New()
	sc.Name, sc.Seed, sc.DurationS = name, seed, 240
	return &builder{
		dice:     newDice(seed, 1),
		net:      &Network{Scenario: sc},
		lastASN:  baseASN,
		linkAddr: netip.MustParseAddr("100.64.0.0"),
		siteAddr: netip.MustParseAddr("198.18.0.1"),
		loopback: netip.MustParseAddr("100.127.0.1"),
	}
}

func take(pool *netip.Addr) netip.Addr {
	addr := *pool
	*pool = addr.Next()
	return addr
}

func (b *builder) newASN() uint32 {
	b.lastASN++
	return b.lastASN
}

func (b *builder) asn(router int) uint32 { return b.net.Routers[router].ASN }

func (b *builder) router(asn uint32) int {
	r := scenario.NewRouter(fmt.Sprint("r", len(b.net.Routers)))
	r.ASN = asn
	b.net.Routers = append(b.net.Routers, r)
	return len(b.net.Routers) - 1
}

func (b *builder) routers(n int, asn uint32) []int {
	made := make([]int, n)
	for i := range made {
		made[i] = b.router(asn)
	}
	return made
}

func (b *builder) link(from, to, there, back int, r role) {
	if from == to {
		return
	}
	l := scenario.NewLink(fmt.Sprint("l", len(b.net.Links)), b.net.Routers[from].ID, b.net.Routers[to].ID,
		take(&b.linkAddr), take(&b.linkAddr))
	l.CostAB, l.CostBA = float64(there), float64(back)
	l.DelayMs = round(0.2+3*b.ExpFloat64(), 2)
	l.JitterMs = round(b.between(0, 0.3), 2)
	// A round trip crosses about 24 links, so they lose about 0.2% between them.
	l.Loss = round(b.between(0, 0.00016), 6)
	b.net.Links = append(b.net.Links, l)
	b.net.roles = append(b.net.roles, r)
}

// attach hangs the sites and stubs from the given routers.
func (b *builder) attach(edges []int, size Size) {
	b.addSites(edges, size)
	b.addStubs(edges, size)
}

// edgeRouter adds a router that carries no transit, homed to the given providers.
func (b *builder) edgeRouter(asn uint32, homes int, provider func() int) string {
	r := b.router(asn)
	b.net.Routers[r].Transit = false
	if homes == 1 {
		b.link(r, provider(), unit, unit, loneUplink|betweenNetworks)
		return b.net.Routers[r].ID
	}
	for range homes {
		b.link(r, provider(), unit*b.within(1, 2), unit*b.within(1, 2), betweenNetworks)
	}
	return b.net.Routers[r].ID
}

func (b *builder) addSites(edges []int, size Size) {
	asn := b.newASN()
	for i := range size.Sites {
		site := scenario.Site{
			ID:      fmt.Sprint("site", i),
			Router:  b.edgeRouter(asn, pick(b.dice, 1, 2, 2, 3), func() int { return pick(b.dice, edges...) }),
			Gateway: take(&b.siteAddr),
		}
		for range size.agentsAt(i) {
			site.Agents = append(site.Agents, take(&b.siteAddr))
		}
		b.net.Sites = append(b.net.Sites, site)
	}
}

func (b *builder) addStubs(edges []int, size Size) {
	var providers, owners popular
	providers.add(edges...)
	stubs := make([]string, size.Stubs)
	for i := range stubs {
		stubs[i] = b.edgeRouter(b.newASN(), b.within(1, 2), func() int { return providers.draw(b.dice) })
		owners.add(i)
	}
	bits := 24
	if size.Prefixes > 1<<16 {
		bits = 28
	}
	// A steeper law in small networks leaves them some thin links too.
	exponent := 1.0
	if size.Prefixes < 5000 {
		exponent = 1.3
	}
	for i, rank := range b.Perm(size.Prefixes) {
		owner := i
		if i >= len(stubs) {
			owner = owners.draw(b.dice)
		}
		n := i << (32 - bits)
		base := netip.AddrFrom4([4]byte{10, byte(n >> 16), byte(n >> 8), byte(n)})
		p := scenario.NewPrefix(netip.PrefixFrom(base, bits), stubs[owner], base.Next())
		p.Weight = round(1e6/math.Pow(float64(rank+1), exponent), 3)
		p.Loss = round(b.between(0, 0.002), 4)
		b.net.Prefixes = append(b.net.Prefixes, p)
	}
}

// roughen gives routers and targets the habits that mislead a prober.
// Networks differ in how many routers limit their replies, and in how noisy
// their links are, down to no noise at all.
func (b *builder) roughen() {
	limited, loss, jitter := pick(b.dice, 0.1, 0.3, 0.3, 1), pick(b.dice, 0, 1, 1, 1, 1.6), pick(b.dice, 0, 1, 1, 1, 5.0)
	for i := range b.net.Links {
		l := &b.net.Links[i]
		l.Loss, l.JitterMs = round(l.Loss*loss, 6), round(l.JitterMs*jitter, 2)
	}
	for i := range b.net.Routers {
		r := &b.net.Routers[i]
		r.Silent = b.chance(0.15)
		if b.chance(limited) {
			r.ICMPRate = pick[float64](b.dice, 20, 100, 100, 100, 500, 1000)
		}
		if b.chance(0.08) {
			r.ReplyAddr = take(&b.loopback)
		}
		switch x := b.Float64(); {
		case x < 0.05:
			r.Balance = scenario.PerDestination
		case x < 0.06:
			r.Balance = scenario.PerPacket
		}
	}
	for i := range b.net.Prefixes {
		switch p, x := &b.net.Prefixes[i], b.Float64(); {
		case x < 0.04:
			p.Responds = false
		case x < 0.06:
			p.Loss = round(b.between(0.01, 0.1), 3)
		case x < 0.10:
			p.ReplyRate = pick[float64](b.dice, 2, 10, 50, 100)
		default:
			p.Loss = round(p.Loss*loss, 4)
		}
	}
}

// round keeps scenario files short and readable.
func round(x float64, places int) float64 {
	scale := math.Pow10(places)
	return math.Round(x*scale) / scale
}
