package gen

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"hopscope/internal/lab/scenario"
)

// Quirks says how much of a network has each habit of real equipment, as a share from 0 to 1.
type Quirks struct {
	// Of routers: those that answer from the link out, that give each asker one reply a second, and that fill in timestamp options.
	Egress, AskerLimit, Timestamps float64
	// SharedLimit is the share of routers with one tight limit on replies for all askers. At 0, the seed draws milder ones.
	SharedLimit float64
	// Of networks: those that hash symmetrically with one seed, that hash ICMP on
	// addresses only, and whose cores are MPLS tunnels, half of them hidden.
	Symmetric, EchoByAddress, Tunnels float64
	// Of links: those between networks whose cost ties with no other's, and those in transit that police probes.
	UnequalCosts, Policers float64
	// Of sites: those behind a NAT, and those whose firewall resets port 33434.
	NAT, Firewalls float64
	// Of targets: those that answer only ping, port 443 or both, and those that say "prohibited" to all.
	Picky, Prohibited float64
	// Borrow is the share of sites without a NAT that may borrow addresses. It changes no route, loss or event.
	Borrow float64
	// Egresses is the share of sites with several uplinks that probe by each. It changes none either.
	Egresses float64
}

var (
	// Classic has none. Its networks are the same in every release, for comparing them.
	Classic = Quirks{}
	// Realistic is the default. Its shares are guesses, not measurements.
	Realistic = Quirks{
		Egress: 0.2, AskerLimit: 0.2, Timestamps: 0.3, Symmetric: 0.1, EchoByAddress: 0.2, Tunnels: 0.1,
		UnequalCosts: 1, Policers: 0.005, NAT: 0.1, Firewalls: 0.05, Picky: 0.5, Prohibited: 0.02,
	}
)

func (q *Quirks) shares() map[string]*float64 {
	return map[string]*float64{
		"egress": &q.Egress, "asker-limit": &q.AskerLimit, "symmetric": &q.Symmetric, "echo-by-address": &q.EchoByAddress,
		"tunnels": &q.Tunnels, "unequal-costs": &q.UnequalCosts, "policers": &q.Policers, "nat": &q.NAT,
		"firewalls": &q.Firewalls, "picky": &q.Picky, "prohibited": &q.Prohibited, "timestamps": &q.Timestamps,
		"borrow": &q.Borrow, "egresses": &q.Egresses, "shared-limit": &q.SharedLimit,
	}
}

// UnmarshalText reads a list such as "classic,egress=0.5". It starts from Realistic.
func (q *Quirks) UnmarshalText(text []byte) error {
	*q = Realistic
	shares := q.shares()
	for item := range strings.SplitSeq(string(text), ",") {
		name, value, _ := strings.Cut(item, "=")
		share, err := strconv.ParseFloat(value, 64)
		switch {
		case item == "classic":
			*q = Classic
		case item == "realistic":
			*q = Realistic
		case shares[name] == nil:
			return fmt.Errorf("unknown quirk %q: choose from classic, realistic, or a share of %s", name, strings.Join(slices.Sorted(maps.Keys(shares)), ", "))
		case err == nil && share >= 0 && share <= 1:
			*shares[name] = share
		default:
			return fmt.Errorf("%q needs a share from 0 to 1, as in %s=0.5", item, name)
		}
	}
	return nil
}

// String is what UnmarshalText reads.
func (q Quirks) String() string {
	if q == Realistic {
		return "realistic"
	}
	text, shares := "classic", q.shares()
	for _, name := range slices.Sorted(maps.Keys(shares)) {
		if *shares[name] != 0 {
			text += fmt.Sprintf(",%s=%g", name, *shares[name])
		}
	}
	return text
}

// addQuirks draws each quirk from dice of its own, so that changing one share
// leaves the rest of the network as it was.
func (b *builder) addQuirks(q Quirks) {
	stream := uint64(100)
	some := func(share float64, count int, give func(i int, d dice)) {
		stream += 2
		which, how := newDice(b.net.Seed, stream), newDice(b.net.Seed, stream+1)
		for i := range count {
			if which.chance(share) {
				give(i, how)
			}
		}
	}
	routers, links, sites, prefixes := b.net.Routers, b.net.Links, b.net.Sites, b.net.Prefixes
	some(q.Egress, len(routers), func(i int, _ dice) { routers[i].ReplyFrom = scenario.Egress })
	some(q.AskerLimit, len(routers), func(i int, _ dice) { routers[i].AskerRate = 1 })

	networks, ids := b.networks(), b.net.RouterIndex()
	some(q.Symmetric, len(networks), func(i int, _ dice) {
		for _, r := range networks[i] {
			r.SymmetricHash, r.HashSeed = true, uint64(r.ASN)
		}
	})
	some(q.EchoByAddress, len(networks), func(i int, _ dice) {
		for _, r := range networks[i] {
			r.EchoByAddress = true
		}
	})
	rim := b.rim(ids, networks)
	some(q.Tunnels, len(networks), func(i int, d dice) {
		hidden := d.chance(0.5)
		for _, r := range networks[i] {
			if !rim[r.ID] {
				r.Tunnel, r.LabelSwitched = hidden, !hidden
			}
		}
	})

	borders := b.borders()
	some(q.UnequalCosts, len(borders), func(i int, d dice) {
		// Less than the smallest step between costs, so it breaks ties and little else.
		there, back := d.Float64(), d.Float64()
		for _, l := range borders[i] {
			l.CostAB, l.CostBA = round(l.CostAB+there, 3), round(l.CostBA+back, 3)
		}
	})
	some(q.Policers, len(links), func(i int, d dice) {
		if l := &links[i]; routers[ids[l.A]].Transit && routers[ids[l.B]].Transit {
			l.PolicePPS = pick[float64](d, 100, 500, 2000)
		}
	})

	some(q.NAT, len(sites), func(i int, _ dice) { sites[i].NAT = take(&b.siteAddr) })
	some(q.Firewalls, len(sites), func(i int, _ dice) { sites[i].ResetPorts = []uint16{33434} })
	some(q.Picky, len(prefixes), func(i int, d dice) {
		prefixes[i].Answers = pick(d, scenario.Echo, scenario.Listen, scenario.Echo|scenario.Listen)
	})
	some(q.Prohibited, len(prefixes), func(i int, _ dice) { prefixes[i].Answers = scenario.Prohibited })
	some(q.Timestamps, len(routers), func(i int, _ dice) { routers[i].Timestamps = true })

	some(q.Borrow, len(sites), func(i int, _ dice) { sites[i].BorrowSources = !sites[i].NAT.IsValid() })
	uplinks := b.uplinks()
	some(checkingUplinks, len(uplinks), func(i int, _ dice) {
		for _, l := range uplinks[i] {
			l.ChecksSource = q.Borrow > 0
		}
	})
	some(q.Egresses, len(sites), func(i int, _ dice) {
		var ids []string
		for _, l := range slices.Concat(uplinks...) {
			if l.A == sites[i].Router || l.B == sites[i].Router {
				ids = append(ids, l.ID)
			}
		}
		if len(ids) > 1 {
			sites[i].Egresses = ids
		}
	})

	if q.SharedLimit > 0 {
		b.liftLimits()
	}
	some(q.SharedLimit, len(routers), func(i int, d dice) { routers[i].ICMPRate = pick(d, sharedLimits...) })
}

func (b *builder) liftLimits() {
	for i := range b.net.Routers {
		b.net.Routers[i].ICMPRate = 0
	}
}

// sharedLimits are replies a second. Most are 50 or 100, which a fleet's own traces can use up.
var sharedLimits = []float64{10, 50, 50, 50, 100, 100, 100, 100, 500, 1000}

// checkingUplinks is the share of sites' uplinks that drop borrowed addresses.
const checkingUplinks = 0.2

// uplinks returns the bundles that leave the sites' routers.
func (b *builder) uplinks() [][]*scenario.Link {
	home := map[string]bool{}
	for i := range b.net.Sites {
		home[b.net.Sites[i].Router] = true
	}
	return b.bundles(func(i int) bool { return home[b.net.Links[i].A] || home[b.net.Links[i].B] })
}

// networks groups the routers by AS.
func (b *builder) networks() [][]*scenario.Router {
	networks := make([][]*scenario.Router, b.lastASN-baseASN)
	for i := range b.net.Routers {
		r := &b.net.Routers[i]
		networks[r.ASN-baseASN-1] = append(networks[r.ASN-baseASN-1], r)
	}
	return networks
}

// borders returns the bundles between networks.
func (b *builder) borders() [][]*scenario.Link {
	return b.bundles(func(i int) bool { return b.net.roles[i]&betweenNetworks != 0 })
}

// bundles groups some links by their ends.
func (b *builder) bundles(wanted func(link int) bool) (bundles [][]*scenario.Link) {
	index := map[[2]string]int{}
	for i := range b.net.Links {
		l := &b.net.Links[i]
		if !wanted(i) {
			continue
		}
		ends := [2]string{l.A, l.B}
		if _, seen := index[ends]; !seen {
			index[ends], bundles = len(bundles), append(bundles, nil)
		}
		bundles[index[ends]] = append(bundles[index[ends]], l)
	}
	return bundles
}

// rim returns the routers at which tunnels end: those at a border. A transit
// router that is a network by itself stands for that network's core.
func (b *builder) rim(ids map[string]int32, networks [][]*scenario.Router) map[string]bool {
	rim := map[string]bool{}
	for _, bundle := range b.borders() {
		one, other := &b.net.Routers[ids[bundle[0].A]], &b.net.Routers[ids[bundle[0].B]]
		for _, r := range []*scenario.Router{one, other} {
			rim[r.ID] = rim[r.ID] || !one.Transit || !other.Transit || len(networks[r.ASN-baseASN-1]) > 1
		}
	}
	return rim
}
