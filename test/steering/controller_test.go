//go:build long

package steering

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/verdict"
	"hopscope/internal/steer"
)

// dryRun has a controller at each site with egresses, and weighs its moves by traffic.
type dryRun struct {
	*truth
	fault       emu.Step
	controllers map[int]*steer.Controller
	// moved has each site and prefix that is away now, and whether its new way is clear of the fault.
	moved                map[[2]int]bool
	inTheCalm, withdrawn int
}

const dryFaultS, dryEndS = 70, 100

func (d *dryRun) step(now clock.Time, look engine.Lookup, verdicts []verdict.Verdict) {
	for site, controller := range d.controllers {
		ways := look.Ways(d.sc.Sites[site].ID, verdicts)
		for _, decision := range controller.Step(now, &ways) {
			at := slices.IndexFunc(d.sc.Prefixes, func(p scenario.Prefix) bool { return p.Prefix == decision.Prefix })
			switch decision.Action {
			case steer.Withdraw:
				d.withdrawn++
				delete(d.moved, [2]int{site, at})
			case steer.Move:
				egress := 1 + slices.Index(d.sc.Sites[site].Egresses, decision.To)
				d.moved[[2]int{site, at}] = d.exits(site, egress, &d.sc.Prefixes[at], d.fault) == nil
				if now.Sub(lab.VirtualStart).Seconds() < dryFaultS {
					d.inTheCalm++
				}
			}
		}
	}
}

// The fault is just past the uplink that one site's heaviest prefix takes.
func TestTheControllerMovesHurtTrafficOnGeneratedNetworks(t *testing.T) {
	t.Parallel()
	for _, family := range []string{"internet", "mesh"} {
		t.Run(family, func(t *testing.T) {
			t.Parallel()
			sc := withEgresses(t, family, "small").Scenario
			d := newDryRun(sc)
			sc.DurationS = dryEndS
			var answer verdict.Answer
			_, err := lab.Virtual{Scenario: sc, Cores: 1, Answered: func(a verdict.Answer) { answer = a }, Inspect: func(now clock.Time, e *engine.Engine) {
				if now.Sub(lab.VirtualStart)%time.Second == 0 {
					d.step(now, e.Lookup, answer.Verdicts)
				}
			}}.Run(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			d.judge(t)
		})
	}
}

func newDryRun(sc *scenario.Scenario) *dryRun {
	d := &dryRun{truth: newTruth(sc), controllers: map[int]*steer.Controller{}, moved: map[[2]int]bool{}}
	for site, s := range sc.Sites {
		config := steer.Config{NextHops: map[string][]netip.Addr{}, MaxPrefixes: 1000, MaxShare: 1}
		for _, egress := range s.Egresses {
			config.NextHops[egress] = []netip.Addr{netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")}
		}
		if len(s.Egresses) > 1 {
			d.controllers[site] = steer.New(config)
		}
	}
	site := slices.IndexFunc(sc.Sites, func(s scenario.Site) bool { return len(s.Egresses) > 1 })
	heaviest := &sc.Prefixes[0]
	for i := range sc.Prefixes {
		if p := &sc.Prefixes[i]; p.Responds && p.Weight > heaviest.Weight {
			heaviest = p
		}
	}
	d.exits(site, 0, heaviest, emu.Step{})
	d.fault = d.paths[route{site, 0, heaviest.Router}][0][1]
	link := &sc.Links[d.fault.Link]
	from := link.A
	if d.fault.Back {
		from = link.B
	}
	sc.Events = []scenario.Event{{AtS: dryFaultS, Kind: scenario.LinkLoss, Link: link.ID, From: from, Loss: 0.05}}
	return d
}

func (d *dryRun) judge(t *testing.T) {
	var curable, cured, needless, ontoTheFault float64
	for site := range d.controllers {
		for at := range d.sc.Prefixes {
			p := &d.sc.Prefixes[at]
			hurt, hasCure := d.exits(site, 0, p, d.fault) != nil, false
			for egress := range d.sc.Sites[site].Egresses {
				hasCure = hasCure || hurt && d.exits(site, 1+egress, p, d.fault) == nil
			}
			if hasCure {
				curable += p.Weight
			}
			switch isClear, moved := d.moved[[2]int{site, at}]; {
			case !moved:
			case !isClear:
				ontoTheFault += p.Weight
			case hurt:
				cured += p.Weight
			default:
				needless += p.Weight
			}
		}
	}
	t.Logf("%d prefixes are moved, %d were in the calm, and %d are withdrawn. Of the traffic that had a clear way, %.0f%% is on it; as much as %.1f%% moved for nothing, and %.1f%% onto the fault",
		len(d.moved), d.inTheCalm, d.withdrawn, 100*cured/curable, 100*needless/curable, 100*ontoTheFault/curable)
	if d.inTheCalm > 0 || len(d.moved) == 0 || ontoTheFault > 0.05*curable {
		t.Error("prefixes moved with no fault, or none for the fault, or onto it")
	}
}
