//go:build long

// Package steering checks what is advised for an incident against the emulator's truth.
package steering

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/affected"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

var seed = flag.Uint64("seed", 1, "the seed of the networks")

// truth follows a few flows of each site, egress and prefix. Routes lead to routers, so prefixes behind one share an answer.
type truth struct {
	sc      *scenario.Scenario
	network *emu.Network
	paths   map[route][][]emu.Step
	// crossings has, for each route and link, the first links of the flows that cross it.
	crossings map[route]map[emu.Step][]string
}

func newTruth(sc *scenario.Scenario) *truth {
	return &truth{sc, emu.New(sc, lab.VirtualStart), map[route][][]emu.Step{}, map[route]map[emu.Step][]string{}}
}

type route struct {
	site, egress int
	router       string
}

// exits returns the first links of the flows that cross the fault.
func (tr *truth) exits(site, egress int, p *scenario.Prefix, fault emu.Step) []string {
	key := route{site, egress, p.Router}
	if tr.crossings[key] == nil {
		tr.crossings[key] = map[emu.Step][]string{}
		agent := slices.IndexFunc(tr.sc.Agents(), func(a scenario.Agent) bool { return a.Site == tr.sc.Sites[site].ID })
		for i, dst := 0, p.Prefix.Addr(); i < 250; i, dst = i+1, dst.Next() {
			flow := evidence.Flow{Src: tr.sc.Sites[site].Agents[0], Dst: dst, Proto: evidence.TCP, SrcPort: uint16(40000 + i), DstPort: 443}
			path, _ := tr.network.PathBy(emu.Sender{Agent: int32(agent), Egress: uint8(egress)}, lab.VirtualStart, flow, nil)
			tr.paths[key] = append(tr.paths[key], path)
			for _, step := range path {
				tr.crossings[key][step] = append(tr.crossings[key][step], tr.sc.Links[path[0].Link].ID)
			}
		}
	}
	return tr.crossings[key][fault]
}

// repliesCross reports whether any of a prefix's traffic to a site comes home across the fault.
func (tr *truth) repliesCross(site int, p *scenario.Prefix, fault emu.Step) bool {
	const home = -1
	key := route{site, home, p.Router}
	for i := len(tr.paths[key]); i < 64; i++ {
		flow := evidence.Flow{Src: tr.sc.Sites[site].Agents[0], Dst: p.Target, Proto: evidence.TCP, SrcPort: uint16(40000 + i), DstPort: 443}
		path, _ := tr.network.ReplyPath(lab.VirtualStart, flow, nil)
		tr.paths[key] = append(tr.paths[key], path)
	}
	return slices.ContainsFunc(tr.paths[key], func(path []emu.Step) bool { return slices.Contains(path, fault) })
}

// tally is in traffic, but for the counts of rows and alternatives.
type tally struct {
	hurt, listed, both, back, labelled, mislabelled, unlabelled, clear, calledClear float64
	verdicts, rows, rowsHurt, crossing, wronglyClear                                int
}

func (n *tally) add(tr *truth, look engine.Lookup, v *verdict.Verdict, fault emu.Step) {
	n.verdicts++
	prefixes := map[netip.Prefix]*scenario.Prefix{}
	for i := range tr.sc.Prefixes {
		p := &tr.sc.Prefixes[i]
		prefixes[p.Prefix] = p
		for site := range tr.sc.Sites {
			if tr.exits(site, 0, p, fault) != nil {
				n.hurt += p.Weight
			}
		}
	}
	rows, _ := look.Affected(look.Hurting(v)).Table().Page("", netip.Prefix{}, 0, 1<<30)
	last := affected.Row{}
	for _, r := range look.Alternatives(v, rows) {
		p, site := prefixes[r.Prefix], slices.IndexFunc(tr.sc.Sites, func(s scenario.Site) bool { return s.ID == r.Site })
		if p == nil {
			continue
		}
		exits, names := tr.exits(site, 0, p, fault), tr.sc.Sites[site].Egresses
		if r.Site != last.Site || r.Prefix != last.Prefix {
			if n.listed, n.rows, last = n.listed+p.Weight, n.rows+1, r.Row; exits != nil {
				n.both, n.rowsHurt = n.both+p.Weight, n.rowsHurt+1
			} else if tr.repliesCross(site, p, fault) {
				n.back += p.Weight
			}
		}
		switch {
		case exits == nil || names == nil:
		case r.Egress == "":
			n.unlabelled += p.Weight
		case slices.Contains(exits, r.Egress):
			n.labelled += p.Weight
		default:
			n.mislabelled += p.Weight
		}
		for _, a := range r.Alternatives {
			if tr.exits(site, 1+slices.Index(names, a.Egress), p, fault) == nil {
				if n.clear += p.Weight; a.Clear() {
					n.calledClear += p.Weight
				}
			} else if n.crossing++; a.Clear() {
				n.wronglyClear++
			}
		}
	}
}

func (n *tally) String() string {
	percent := func(part, all float64) string { return fmt.Sprintf("%.1f%%", 100*part/all) }
	labels := n.labelled + n.mislabelled + n.unlabelled
	return fmt.Sprintf("%d verdicts have %s of hurt traffic; %s of listed traffic and %s of rows are hurt, and %s more on the way back; egress right %s, wrong %s; %s of clear alternatives are called so, and %d of %d that cross",
		n.verdicts, percent(n.both, n.hurt), percent(n.both, n.listed), percent(float64(n.rowsHurt), float64(n.rows)), percent(n.back, n.listed),
		percent(n.labelled, labels), percent(n.mislabelled, labels), percent(n.calledClear, n.clear), n.wronglyClear, n.crossing)
}

func withEgresses(t *testing.T, family, size string) *gen.Network {
	t.Helper()
	quirks := gen.Realistic
	quirks.Egresses = 1
	network, err := quirks.New(family, size, *seed)
	if err != nil {
		t.Fatal(err)
	}
	return network
}

// Verdicts are made up for links of the warm map, so that one run weighs many, and none is the solver's doing.
func TestAdviceAgreesWithTheTruth(t *testing.T) {
	t.Parallel()
	for _, family := range []string{"internet", "mesh", "clos", "scatter"} {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			sc := withEgresses(t, family, "small").Scenario
			sc.DurationS = 100
			var warm *engine.Engine
			if _, err := (lab.Virtual{Scenario: sc, Cores: 1, Inspect: func(_ clock.Time, e *engine.Engine) { warm = e }}).Run(t.Context()); err != nil {
				t.Fatal(err)
			}
			tr, n := newTruth(sc), tally{}
			for link, fault := range someLinks(sc, warm.Lookup, 60) {
				n.add(tr, warm.Lookup, &verdict.Verdict{
					State: verdict.Named, Since: lab.VirtualStart.Add(scenario.Seconds(90)), Place: verdict.Place{Scope: verdict.ScopeLink, Links: []verdict.Link{link}},
				}, fault)
			}
			if t.Log(&n); warm.StrayEgresses() != nil {
				t.Errorf("these sound egresses are astray: %v", warm.StrayEgresses())
			}
			n.judge(t, family)
		})
	}
}

func (n *tally) judge(t *testing.T, family string) {
	if n.wronglyClear > 0 {
		t.Error(pooled.FalseAllClear, "an alternative that crosses the fault is called clear")
	}
	var rows, advice error
	if n.both < 0.95*max(n.hurt, n.listed) {
		rows = errors.New("the rows miss the goal")
	}
	if n.calledClear < n.clear/2 {
		advice = errors.New("most clear alternatives are left unknown")
	}
	knownbug.MayShow(t, `most clear alternatives are left unknown`, advice)
	switch {
	case family != "internet":
		knownbug.MayShow(t, `the rows miss the goal`, rows)
	case rows != nil:
		t.Error(rows)
	}
}

// someLinks draws links of the map that join two routers by the address of one link.
func someLinks(sc *scenario.Scenario, look engine.Lookup, count int) map[verdict.Link]emu.Step {
	ids, holders, steps := sc.RouterIndex(), map[netip.Addr]string{}, map[verdict.Link]emu.Step{}
	for addr, id := range sc.RouterAddrs() {
		holders[addr] = id
	}
	seen := look.Survey().Links
	for _, at := range rand.New(rand.NewPCG(sc.Seed, 0)).Perm(len(seen)) {
		link := seen[at].Link
		far := &sc.Routers[ids[holders[link.Far]]]
		if link.HiddenHops > 0 || far.ReplyFrom == scenario.Egress || len(steps) == count {
			continue
		}
		for i, l := range sc.Links {
			if l.BAddr == link.Far && l.A == holders[link.Near] || l.AAddr == link.Far && l.B == holders[link.Near] {
				steps[link] = emu.Step{Link: int32(i), Back: l.AAddr == link.Far}
			}
		}
	}
	return steps
}
