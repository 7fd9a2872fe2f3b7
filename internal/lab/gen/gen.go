// Package gen makes seeded scenarios: networks of several unlike families, and
// faults of every class that the bench reports.
package gen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"hopscope/internal/lab/scenario"
)

// Size is the scale of a network. A family may trade sites against agents.
type Size struct {
	Name     string
	Sites    int
	Agents   int
	Prefixes int
	// Stubs is the number of edge networks that hold the prefixes.
	Stubs int
	// Providers is the number of regional networks, or their equivalent in routers.
	Providers int
	// Uneven sites differ widely in their number of agents.
	Uneven bool
}

// Sizes lists the sizes, smallest first.
var Sizes = []Size{
	{Name: "tiny", Sites: 6, Agents: 6, Prefixes: 60, Stubs: 20, Providers: 4},
	{Name: "small", Sites: 12, Agents: 48, Prefixes: 600, Stubs: 80, Providers: 8},
	{Name: "medium", Sites: 40, Agents: 240, Prefixes: 12_000, Stubs: 400, Providers: 40},
	{Name: "kestrel", Sites: 240, Agents: 3000, Prefixes: 400_000, Stubs: 3000, Providers: 250},
	// About 11,000 routers, where kestrel has 9,000.
	{Name: "kestrel-wide", Sites: 240, Agents: 3000, Prefixes: 400_000, Stubs: 3000, Providers: 305},
	// A site for each of a thousand small machines.
	{Name: "kestrel-spread", Sites: 1000, Agents: 3000, Prefixes: 400_000, Stubs: 3000, Providers: 250},
	{Name: "huge", Sites: 1000, Agents: 10_000, Prefixes: 1_000_000, Stubs: 5000, Providers: 400, Uneven: true},
}

// unevenFrom is the first uneven site's rank in a law of 1/rank. From rank 1, one site of the huge network would need three machines.
const unevenFrom = 10

func (s Size) agentsAt(site int) int {
	if !s.Uneven {
		return (s.Agents - site + s.Sites - 1) / s.Sites
	}
	before := func(site int) int {
		share := math.Log1p(float64(site)/unevenFrom) / math.Log1p(float64(s.Sites)/unevenFrom)
		return int(math.Round(share * float64(s.Agents)))
	}
	return before(site+1) - before(site)
}

// Family is one way to lay out a network.
type Family struct {
	Name  string
	build func(*builder, Size)
}

// Families lists the families.
var Families = []Family{
	{"internet", internet},
	{"mesh", mesh},
	{"clos", clos},
	{"chain", chain},
	{"scatter", scatter},
}

// FamilyNames lists the families by name.
func FamilyNames() []string {
	names := make([]string, len(Families))
	for i, f := range Families {
		names[i] = f.Name
	}
	return names
}

// Network is a scenario, with what the generator knows of its links.
type Network struct {
	*scenario.Scenario
	roles []role
}

// role is the part that a link plays in the layout.
type role uint8

const (
	branchOf16 role = 1 << iota
	nestedBranch
	parallel
	loneUplink
	betweenNetworks
)

// New builds a network with these quirks and no events. Equal arguments give equal networks.
func (q Quirks) New(family, size string, seed uint64) (*Network, error) {
	f, err := find("family", family, Families, func(f Family) string { return f.Name })
	if err != nil {
		return nil, err
	}
	s, err := find("size", size, Sizes, func(s Size) string { return s.Name })
	if err != nil {
		return nil, err
	}
	b := newBuilder(fmt.Sprintf("%s-%s-%d", family, size, seed), seed)
	f.build(b, s)
	b.roughen()
	b.addQuirks(q)
	return b.net, nil
}

func find[T any](what, name string, all []T, nameOf func(T) string) (T, error) {
	names := make([]string, len(all))
	for i, item := range all {
		names[i] = nameOf(item)
	}
	if i := slices.Index(names, name); i >= 0 {
		return all[i], nil
	}
	var none T
	return none, fmt.Errorf("unknown %s %q: choose from %s", what, name, strings.Join(names, ", "))
}

// dice adds the draws that the generator uses most to a seeded source.
type dice struct{ *rand.Rand }

func newDice(seed, stream uint64) dice { return dice{rand.New(rand.NewPCG(seed, stream))} }

func (d dice) chance(p float64) bool { return d.Float64() < p }

// within draws an integer from low to high inclusive.
func (d dice) within(low, high int) int { return low + d.IntN(high-low+1) }

func (d dice) between(low, high float64) float64 { return low + d.Float64()*(high-low) }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
