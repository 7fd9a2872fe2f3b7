package day

import (
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"

	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/model/clock"
	"hopscope/internal/model/seam"
	"hopscope/internal/model/verdict"
)

// These twists come at Day.TwistS.
const newTargets, newAgents, closeByHand = "new-targets", "new-agents", "close"

var twists = map[string]gen.Twist{
	"changes-kind": gen.ChangeKind, "fault-behind": gen.HurtBehind, "policer-before": gen.PoliceBefore,
	newTargets: doubleTargets, newAgents: doubleAgents, closeByHand: func(*gen.Network) bool { return true },
}

// AddTwist gives about half of all days one more trigger. It leaves the rest of the day as it was drawn.
func (d *Day) AddTwist() error {
	random, names := rand.New(rand.NewPCG(d.Seed, 1)), slices.Sorted(maps.Keys(twists))
	if i := random.IntN(2 * len(names)); i < len(names) && twists[names[i]](d.net) {
		d.Twist, d.TwistS = names[i], math.Round(d.OnsetS+30+(d.RepairS-d.OnsetS-60)*random.Float64())
	}
	return d.net.Validate()
}

// doubleTargets gives each prefix a second host. They follow all the first ones.
func doubleTargets(net *gen.Network) bool {
	for _, p := range slices.Clone(net.Prefixes) {
		p.Target = p.Target.Next()
		net.Prefixes = append(net.Prefixes, p)
	}
	return true
}

// spares holds the agents that take over from the first ones.
var spares = netip.MustParsePrefix("198.19.128.0/17")

func doubleAgents(net *gen.Network) bool {
	addr := spares.Addr()
	for i := range net.Sites {
		for range len(net.Sites[i].Agents) {
			addr = addr.Next()
			net.Sites[i].Agents = append(net.Sites[i].Agents, addr)
		}
	}
	return true
}

// twist makes a run that has its upsets suffer the twist too.
func (d *Day) twist(run *lab.Virtual) {
	switch d.Twist {
	case newTargets:
		all, listed := d.Scenario.Targets(), 0
		run.Inspect = func(now clock.Time, e *engine.Engine) {
			if listed == 0 || listed < len(all) && second(now) >= d.TwistS {
				e.SetTargets(all[listed:][:len(all)/2])
				listed += len(all) / 2
			}
		}
	case newAgents:
		agents := d.Scenario.Agents()
		run.Stopped = func(s float64, i int) bool { return spares.Contains(agents[i].Addrs[0]) == (s < d.TwistS) }
	case closeByHand:
		solver, hand := run.Solver, &operator{dueS: d.TwistS}
		run.Solver = func() engine.Solver { return operated{solver().(fragile), hand} }
	}
}

// An operator closes the first verdict that is open from some second on.
type operator struct {
	dueS   float64
	chosen string
	done   bool
}

// operated is a solver that is told of the close, as the ledger would.
type operated struct {
	fragile
	*operator
}

func (o operated) Step(cut *seam.Cut) ([]verdict.Verdict, seam.Orders) {
	if o.chosen != "" && !o.done {
		cut.Closed, o.done = []verdict.Verdict{{ID: o.chosen, Closed: &verdict.Closing{At: cut.Now}}}, true
	}
	verdicts, orders := o.fragile.Step(cut)
	if i := slices.IndexFunc(verdicts, func(v verdict.Verdict) bool { return v.Open() }); i >= 0 && second(cut.Now) >= o.dueS {
		o.chosen = verdicts[i].ID
	}
	return verdicts, orders
}

func second(t clock.Time) float64 { return t.Sub(lab.VirtualStart).Seconds() }
