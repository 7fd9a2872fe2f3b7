package gen

import (
	"crypto/sha256"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/survey"
)

// The sums are of the files that the first release writes for the small size and seed 1.
func TestClassicNetworksNeverChange(t *testing.T) {
	for family, want := range map[string]string{
		"internet": "a8035b5ee806f098",
		"mesh":     "688af4e322c7d2b5",
		"clos":     "6d33178e2309cc33",
		"chain":    "12e01f50d8e5f4e7",
		"scatter":  "29f43970be9457f1",
	} {
		sum := sha256.New()
		if err := network(t, family, "small", 1).Write(sum); err != nil {
			t.Fatal(err)
		}
		if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != want {
			t.Errorf("%s: got %s, want %s", family, got, want)
		}
	}
}

func shareOf[T any](list []T, has func(T) bool) float64 {
	return float64(len(slices.DeleteFunc(slices.Clone(list), func(x T) bool { return !has(x) }))) / float64(len(list))
}

func TestEveryFamilyGetsTheQuirks(t *testing.T) {
	for _, family := range FamilyNames() {
		var all scenario.Scenario
		for seed := range uint64(300) {
			net, err := Realistic.New(family, "tiny", seed)
			if err != nil || net.Validate() != nil {
				t.Fatal(err, net.Validate())
			}
			all.Routers, all.Sites = append(all.Routers, net.Routers...), append(all.Sites, net.Sites...)
			all.Prefixes = append(all.Prefixes, net.Prefixes...)
		}
		for name, c := range map[string][2]float64{
			"egress":    {0.2, shareOf(all.Routers, func(r scenario.Router) bool { return r.ReplyFrom == scenario.Egress })},
			"askers":    {0.2, shareOf(all.Routers, func(r scenario.Router) bool { return r.AskerRate == 1 })},
			"symmetric": {0.1, shareOf(all.Routers, func(r scenario.Router) bool { return r.SymmetricHash && r.HashSeed != 0 })},
			"tunnels":   {0.05, shareOf(all.Routers, func(r scenario.Router) bool { return r.Tunnel || r.LabelSwitched })},
			"nat":       {0.1, shareOf(all.Sites, func(s scenario.Site) bool { return s.NAT.IsValid() })},
			"picky":     {0.5, shareOf(all.Prefixes, func(p scenario.Prefix) bool { return !p.Answers.Has(scenario.TCP) })},
		} {
			if c[1] == 0 || math.Abs(c[1]-c[0]) > 0.05 {
				t.Errorf("%s: %s has a share of %.3f, want about %v", family, name, c[1], c[0])
			}
		}
	}
}

func TestUnequalCostsLeaveOneWayBetweenNetworks(t *testing.T) {
	// branching counts the targets to which a site has more than one chain of routers.
	branching := func(q Quirks) (count int) {
		net, _ := q.New("scatter", "small", 1)
		view := survey.NewMap(net.Scenario)
		routers := func(p scenario.Prefix, flow int) (chain []int) {
			for _, l := range view.Walk(net.Sites[0].Agents[0], p.Target, flow, 0).Forward {
				_, far := view.Ends(l)
				chain = append(chain, far)
			}
			return chain
		}
		for _, p := range net.Prefixes {
			if !reflect.DeepEqual(routers(p, 0), routers(p, 1)) {
				count++
			}
		}
		return count
	}
	if tied, unequal := branching(Classic), branching(Quirks{UnequalCosts: 1}); tied == 0 || unequal != 0 {
		t.Errorf("%d targets have branches with ties, and %d without", tied, unequal)
	}
}

func TestSharedLimitsReplaceTheSeeds(t *testing.T) {
	for seed := range uint64(8) {
		net, err := Quirks{SharedLimit: 0.9}.New("internet", "medium", seed)
		if err != nil {
			t.Fatal(err)
		}
		limited := shareOf(net.Routers, func(r scenario.Router) bool { return r.ICMPRate > 0 })
		tight := shareOf(net.Routers, func(r scenario.Router) bool { return r.ICMPRate == 50 || r.ICMPRate == 100 })
		if math.Abs(limited-0.9) > 0.04 || tight < 0.55 {
			t.Errorf("seed %d: %.2f of the routers have a limit, and %.2f one of 50 or 100", seed, limited, tight)
		}
	}
}

func TestQuirksAsText(t *testing.T) {
	noNAT := Realistic
	noNAT.NAT = 0
	for text, want := range map[string]Quirks{"classic": Classic, "realistic": Realistic, "nat=0": noNAT, "classic,egress=1": {Egress: 1}} {
		var got, again Quirks
		if err := got.UnmarshalText([]byte(text)); err != nil || got != want || again.UnmarshalText([]byte(got.String())) != nil || again != want {
			t.Errorf("%s: got %v, then %v: %v", text, got, again, err)
		}
	}
	for text, want := range map[string]string{"colour=1": "unknown quirk", "nat": "from 0 to 1", "nat=20": "from 0 to 1", "nat=NaN": "from 0 to 1"} {
		if err := new(Quirks).UnmarshalText([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v", text, err)
		}
	}
}
