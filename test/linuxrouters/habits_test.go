//go:build long

package linuxrouters

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/errgroup"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab"
	"hopscope/internal/lab/netns"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
)

var (
	calm  = flag.Duration("calm", 0, "add this much calm before each fault on Linux routers")
	seeds = flag.Uint64("seeds", 1, "run each habit with this many seeds in virtual time")
)

// habit is a file of scenarios/routers, and what must come of it. None may bring false blame.
type habit struct {
	file string
	// withinS is the time that the fault has to be named in. With 0, some verdict on it is enough.
	withinS float64
	// onceLate has seeds on which that time was missed in virtual time.
	onceLate []uint64
	// hashSeed, if set, is every router's in virtual time.
	hashSeed uint64
	// play replaces rig.play, to look at the network too.
	play func(*rig) []verdict.Line
	// defaults is as in netns.Options. Linux cannot play a habit that is emulated.
	defaults, emulated bool
	// A marginal habit is not yet right in every run on Linux. This is the pattern of what goes wrong.
	marginal string
}

var habits = []habit{
	{file: "mpls-delay", withinS: 60, emulated: true},
	{file: "asker-limits", withinS: 30},
	{file: "ping-only", withinS: 60},
	{file: "linux-defaults", withinS: 30, defaults: true, onceLate: []uint64{14, 42, 111, 3001, 3009, 3087, 3240}},
	{file: "firewall-resets", withinS: 60},
	{file: "prohibited", withinS: 60},
	{file: "listeners", withinS: 60, play: playWithListeners},
	{file: "egress-replies", withinS: 60},
	{file: "one-hash-seed-two-diamonds", marginal: `false blame`},
	{file: "one-hash-seed", marginal: `false blame`},
	{file: "loss-on-the-way-back", marginal: `false blame`},
	{file: "policer", play: playWithPolicer, marginal: `the policer dropped|seed \d+: with 0 faults|false blame`},
}

// judge returns what is wrong with the verdicts.
func (h habit) judge(t *testing.T, sc *scenario.Scenario, history []verdict.Line) error {
	var wrong []error
	report := score.NewJudge(sc).Score(history)
	for _, c := range report.Claims {
		if t.Logf("seed %d: at %.1f s, %s: %s", sc.Seed, c.AtS, c.Outcome, c.Names); c.Outcome == score.FalseBlame {
			wrong = append(wrong, fmt.Errorf("false blame: %s", c.Why))
		}
	}
	last := history[len(history)-1]
	open := slices.DeleteFunc(slices.Clone(last.Verdicts), func(v verdict.Verdict) bool { return v.State == verdict.Cleared })
	if last.ResultsCounted == 0 {
		t.Errorf("seed %d: nothing was counted", sc.Seed)
	}
	if (len(open) == 0) != (len(report.Faults) == 0) {
		wrong = append(wrong, fmt.Errorf("seed %d: with %d faults, the last answer has %+v", sc.Seed, len(report.Faults), open))
	}
	t.Logf("seed %d: %d false claims, %d open verdicts, %s", sc.Seed, report.Summary().FalseBlame, len(open), naming(report.Faults))
	for _, f := range report.Faults {
		if h.withinS > 0 && (!f.Found || f.TimeS > h.withinS) {
			wrong = append(wrong, fmt.Errorf("seed %d: %s was not named within %v s", sc.Seed, f.What, h.withinS))
		}
	}
	return errors.Join(wrong...)
}

func naming(faults []score.Fault) string {
	if len(faults) == 0 || !faults[0].Found {
		return "no fault named"
	}
	return fmt.Sprintf("named after %.1f s", faults[0].TimeS)
}

func TestHabitsInVirtualTime(t *testing.T) {
	for _, h := range habits {
		for n := range *seeds {
			h.inVirtualTime(t, n+1)
		}
		for _, seed := range h.onceLate {
			h.inVirtualTime(t, seed)
		}
	}
}

// These seeds took 23 s to over a minute, each for holes that the routers had no replies to fill.
func TestRationedRoutersDoNotHoldUpAName(t *testing.T) {
	for _, seed := range []uint64{230, 432, 473, 484, 578, 601} {
		habit{file: "asker-limits", withinS: 20}.inVirtualTime(t, seed)
	}
}

// Routers on one kernel share the hash that it drew at boot, so a flow's first branch decides its second. These seeds took 33 to 50 s.
func TestRationedRoutersThatHashAlikeDoNotHoldUpAName(t *testing.T) {
	for _, seed := range []uint64{110, 111, 164, 263, 276, 286} {
		habit{file: "linux-defaults", withinS: 30, hashSeed: 7919*seed + 1}.inVirtualTime(t, seed)
	}
}

func (h habit) inVirtualTime(t *testing.T, seed uint64) {
	t.Run(fmt.Sprint(h.file, "/", seed), func(t *testing.T) {
		t.Parallel()
		sc := load(h.file)
		sc.Seed = seed
		for i := range sc.Routers {
			sc.Routers[i].HashSeed = cmp.Or(h.hashSeed, sc.Routers[i].HashSeed)
		}
		if err := h.judge(t, sc, must(lab.Virtual{Scenario: sc, Cores: 1}.Run(t.Context())).History.Lines); err != nil {
			t.Error(err)
		}
	})
}

// A run takes a sixth of a core, so they go side by side, with room to spare.
func TestHabitsOnLinux(t *testing.T) {
	t.Parallel()
	var group errgroup.Group
	group.SetLimit(4 * runtime.GOMAXPROCS(0))
	for _, h := range slices.DeleteFunc(slices.Clone(habits), func(h habit) bool { return h.emulated }) {
		group.Go(func() error { t.Run(h.file, h.onLinux); return nil })
	}
	must(0, group.Wait())
}

func (h habit) onLinux(t *testing.T) {
	sc := load(h.file)
	sc.Seed, sc.DurationS = rand.Uint64N(1<<20), sc.DurationS+calm.Seconds()
	for i := range sc.Events {
		sc.Events[i].AtS += calm.Seconds()
	}
	if h.play == nil {
		h.play = (*rig).play
	}
	r := startRig(t, netns.Options{Defaults: h.defaults}, sc)
	history := h.play(r)
	err := errors.Join(h.judge(t, sc, history), r.wrong)
	if h.marginal != "" {
		knownbug.MayShow(t, h.marginal, err)
	} else if err != nil {
		t.Error(err)
	}
}
