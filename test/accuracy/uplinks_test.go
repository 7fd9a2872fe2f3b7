//go:build long

package accuracy

import (
	"fmt"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/model/verdict"
)

// These are the addresses that s0, s1, n0 and n1 answer from.
const (
	gateway0, gateway1 = "198.18.0.254", "198.18.1.254"
	private0, private1 = "10.200.0.1", "10.200.1.1"
	atN0, atN1         = "100.64.7.1", "100.64.10.1"
)

// short has one router on each branch.
const short = uplinks + "a-m0 m0-z a-m1 m1-z a-m2 m2-z a-m3 m3-z " + lastHops

// namedFrom returns the id of a verdict that names a link out of the address, and no router.
func namedFrom(vs []verdict.Verdict, near string) string {
	for _, v := range vs {
		if v.State == verdict.Named && len(v.Routers) == 0 && slices.ContainsFunc(v.Links, func(l verdict.Link) bool { return l.Near.String() == near }) {
			return v.ID
		}
	}
	return ""
}

func namedApart(one, other string) func([]verdict.Verdict) bool {
	return func(vs []verdict.Verdict) bool {
		a, b := namedFrom(vs, one), namedFrom(vs, other)
		return len(vs) == 2 && a != "" && b != "" && a != b
	}
}

func TestTwoLinksIntoOneAddressAreBothNamed(t *testing.T) {
	t.Parallel()
	first := lossy(35, 0, "s0-a", 0.1, 0)
	for name, e := range map[string]ending{
		"one after the other": {events: []object{first, lossy(50, 0, "s1-a", 0.1, 0)}, want: namedApart(private0, private1)},
		"at once": {events: []object{first, lossy(35, 0, "s1-a", 0.1, 0)}, want: func(vs []verdict.Verdict) bool {
			return namedFrom(vs, private0) != "" && namedFrom(vs, private1) != ""
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e.links, e.oneAddress, e.small, e.from, e.to = short, "a", true, 80, 90
			check(t, e.run(t))
		})
	}
}

func TestTheFirstOfTwoUplinksIntoOneAddressEndsAlone(t *testing.T) {
	t.Parallel()
	events := []object{lossy(35, 80, "s0-a", 0.1, 0), lossy(50, 0, "s1-a", 0.1, 0)}
	check(t, ending{links: short, oneAddress: "a", small: true, events: events, from: 115, to: 120, want: func(vs []verdict.Verdict) bool {
		return namedFrom(vs, private1) != "" && slices.ContainsFunc(vs, func(v verdict.Verdict) bool { return v.State == verdict.Cleared })
	}}.run(t))
}

func TestTwoUplinksThatFailAtOnceAreBothNamedOnTheLargerNetwork(t *testing.T) {
	t.Parallel()
	events := []object{lossy(35, 0, "s0-a", 0.1, 0), lossy(35, 0, "s1-a", 0.1, 0)}
	check(t, ending{links: plain, oneAddress: "a", later: 3, blameless: true, events: events, from: 80, to: 90, want: func(vs []verdict.Verdict) bool {
		return namedFrom(vs, gateway0) != "" && namedFrom(vs, gateway1) != ""
	}}.run(t))
}

func TestRepliesFromASitesOwnPrefixesAreItsUplinksEcho(t *testing.T) {
	t.Parallel()
	for name, router := range map[string]string{"an address for each link": "", "one address upstream": "a"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := ending{links: plain, oneAddress: router, hosted: 16, events: []object{lossy(50, 0, "s0-a", 0.05, 0)}, from: 75, to: 100}
			e.want = func(vs []verdict.Verdict) bool { return len(vs) == 1 && namedFrom(vs, gateway0) != "" }
			check(t, e.run(t))
		})
	}
}

func TestSecondFaultsAreFiledApart(t *testing.T) {
	t.Parallel()
	for name, e := range map[string]ending{
		"an uplink dated from another's echo": {
			later: 3, oneAddress: "a", events: []object{lossy(35, 0, "s0-a", 0.1, 0), lossy(45, 0, "s1-a", 0.1, 0)}, from: 70, to: 72, want: namedApart(gateway0, gateway1),
		},
		"the first of two uplinks ends alone": {
			later: 3, oneAddress: "a", events: []object{lossy(35, 80, "s0-a", 0.1, 0), lossy(45, 0, "s1-a", 0.1, 0)}, from: 115, to: 120,
			want: func(vs []verdict.Verdict) bool { return namedFrom(vs, gateway1) != "" && !noneCleared(vs) },
		},
		"uplinks that die at once": {
			later: 5, oneAddress: "a", events: []object{bothWays(50, 0, "s0-a", 1), bothWays(50, 0, "s1-a", 1)}, from: 85, to: 90,
			want: func(vs []verdict.Verdict) bool { return len(vs) > 1 },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e.links, e.blameless = plain, true
			check(t, e.run(t))
		})
	}
}

func secondFaultBesideBursts(later uint64, want func([]verdict.Verdict) bool) ending {
	bursts := object{"at_s": 40, "kind": "link_loss", "link": "n1-z", "loss": 0.2, "burst_ms": 500}
	return ending{links: plain, blameless: true, later: later, events: []object{bursts, bothWays(120, 0, "z-e0", 0.1)}, from: 160, to: 162, want: want}
}

func datedAfter105(v verdict.Verdict) bool { return v.Since.Sub(lab.VirtualStart).Seconds() >= 105 }

// The bursts' echo can make its loss seem to follow the load.
func TestKnownASecondFaultBesideBurstsHasNoVerdictIn40Seconds(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, `at 16[0-2] s the verdicts are not as wanted.* v-1 `, secondFaultBesideBursts(5, func(vs []verdict.Verdict) bool { return slices.ContainsFunc(vs, datedAfter105) }).run(t))
}

func noSecondIsMisdated(vs []verdict.Verdict) bool {
	return len(vs) > 0 && !slices.ContainsFunc(vs[1:], func(v verdict.Verdict) bool { return v.Open() && !datedAfter105(v) && !v.SinceUnknown })
}

func TestKnownASecondFaultBesideBurstsIsDatedFromTheirEcho(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, `at 16[0-2] s the verdicts are not as wanted.* v-2 `, secondFaultBesideBursts(511, noSecondIsMisdated).run(t))
}

func TestNoSecondVerdictIsDatedFromTheEchoOfBursts(t *testing.T) {
	t.Parallel()
	for _, later := range []uint64{5, 107, 108, 112, 616} {
		t.Run(fmt.Sprint(later), func(t *testing.T) {
			t.Parallel()
			check(t, secondFaultBesideBursts(later, noSecondIsMisdated).run(t))
		})
	}
}

func twoTransitLinksIntoOneAddress(later uint64, want func([]verdict.Verdict) bool) ending {
	events := []object{lossy(35, 0, "n0-z", 0.1, 0), lossy(70, 0, "n1-z", 0.1, 0)}
	return ending{links: plain, blameless: true, later: later, oneAddress: "z", events: events, from: 130, to: 140, want: want}
}

// It shows on about 1 day in 10.
func TestKnownOneOfTwoTransitLinksIntoOneAddressLacksItsName(t *testing.T) {
	t.Parallel()
	knownbug.MayShow(t, `at 1(3\d|40) s the verdicts are not as wanted.* named loss`, twoTransitLinksIntoOneAddress(5, namedApart(atN0, atN1)).run(t))
}

// On some of these days, the two routers before that address pass for one.
func TestTwoTransitLinksIntoOneAddressEachKeepAVerdict(t *testing.T) {
	t.Parallel()
	about := func(v verdict.Verdict, near string) bool {
		return v.Open() && !v.OutOfSight() && slices.ContainsFunc(append([]verdict.Place{v.Place}, v.Candidates...), func(p verdict.Place) bool {
			return slices.ContainsFunc(p.Links, func(l verdict.Link) bool { return l.Near.String() == near })
		})
	}
	for _, later := range []uint64{5, 209, 211, 226, 230} {
		check(t, twoTransitLinksIntoOneAddress(later, func(vs []verdict.Verdict) bool {
			return len(vs) == 2 && about(vs[0], atN0) && about(vs[1], atN1)
		}).run(t))
	}
}
