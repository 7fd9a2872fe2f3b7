//go:build long

package steering

import (
	"cmp"
	"slices"
	"testing"

	"hopscope/internal/lab"
	"hopscope/internal/lab/emu"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

// The times of an uplink's fault, in seconds.
const faultAt, drainAt, repairAt, clearBy = 80, 110, 200, 270

// drained is what the verdicts said of one such fault.
type drained struct {
	// Of the cuts between the drain and the repair, named had its name and unseen said that no harm shows.
	cuts, named, unseen int
	// hurt counts the prefixes that took the uplink, and listed those that the verdict gave before the drain.
	hurt, listed int
	cleared      bool
	// probes counts the egress's, other than traces, in each 10 s after the drain.
	probes [3]int
}

// How long the name stands is logged, since it goes by the dice. The probes that it rests on are asserted.
func TestAnUplinksVerdictCountsTrafficAndIsWatchedAfterADrain(t *testing.T) {
	t.Parallel()
	for i, site := range withEgresses(t, "internet", "tiny").Sites {
		if len(site.Egresses) < 2 {
			continue
		}
		t.Run(site.ID, func(t *testing.T) {
			t.Parallel()
			run := drainUplink(t, withEgresses(t, "internet", "tiny").Scenario, i)
			t.Logf("%+v", run)
			// A few more may be hurt on their way back.
			if run.listed == 0 || run.listed > run.hurt*5/4 {
				t.Errorf("%d prefixes are given for %d that took the uplink", run.listed, run.hurt)
			}
			if fewest := slices.Min(run.probes[:]); fewest < 50 {
				t.Errorf("after the drain, the egress sent only %d probes in 10 s", fewest)
			}
		})
	}
}

// drainUplink gives a site's busiest uplink 8% loss, drains it, and repairs it.
func drainUplink(t *testing.T, sc *scenario.Scenario, site int) (run drained) {
	tr, router := newTruth(sc), sc.Sites[site].Router
	taking := func(id string) (prefixes int) {
		at := sc.LinkIndex()[id]
		for i := range sc.Prefixes {
			if tr.exits(site, 0, &sc.Prefixes[i], emu.Step{Link: at, Back: sc.Links[at].B == router}) != nil {
				prefixes++
			}
		}
		return prefixes
	}
	uplink := slices.MaxFunc(sc.Sites[site].Egresses, func(a, b string) int { return cmp.Compare(taking(a), taking(b)) })
	run.hurt, sc.DurationS = taking(uplink), clearBy
	sc.Events = []scenario.Event{
		{AtS: faultAt, UntilS: repairAt, Kind: scenario.LinkLoss, Link: uplink, From: router, Loss: 0.08},
		{AtS: drainAt, Kind: scenario.LinkCost, Link: uplink, CostAB: 300, CostBA: 300},
	}
	answered := func(a verdict.Answer) {
		if len(a.Verdicts) == 0 {
			return
		}
		v := &a.Verdicts[0]
		switch second := a.Watermark.Sub(lab.VirtualStart).Seconds(); {
		case second <= drainAt && v.Impact != nil:
			run.listed = v.Impact.Prefixes
		case second <= repairAt:
			run.cuts++
			if v.State == verdict.Named {
				run.named++
			} else if v.OutOfSight() || v.ReasonCode == verdict.Unproven {
				run.unseen++
			}
		default:
			run.cleared = run.cleared || v.State == verdict.Cleared
		}
	}
	tap := func(b *evidence.Batch) error {
		_, egress := evidence.SplitVantage(b.ID.Agent)
		for _, p := range b.Probes {
			since := p.Time.Sub(lab.VirtualStart).Seconds() - drainAt
			if egress == uplink && since >= 0 && int(since/10) < len(run.probes) {
				run.probes[int(since/10)] += int(p.Sent)
			}
		}
		return nil
	}
	if _, err := (lab.Virtual{Scenario: sc, Cores: 1, Tap: tap, Answered: answered}).Run(t.Context()); err != nil {
		t.Fatal(err)
	}
	return run
}
