//go:build long

package accuracy

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/engine"
	"hopscope/internal/lab"
	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/pooled"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/verdict"
	"hopscope/internal/solve"
)

var (
	days     = flag.Uint64("days", 4, "how many days TestDays runs")
	firstDay = flag.Uint64("first-day", 1, "the seed of its first, and of the written days")
	daySize  = flag.String("day-size", "tiny", "the size of its networks")
	looks    = flag.Bool("looks", false, "print each look at a trial, on days and endings")
)

// TestDays runs faults that ease, and that outlast an outage of the cluster or of the agents.
// No verdict may end before its fault, or be open a minute after it.
func TestDays(t *testing.T) {
	t.Parallel()
	for seed := *firstDay; seed < *firstDay+*days; seed++ {
		runDay(t, seed, mustEndWell)
	}
}

// TestDaysThatEndedWrongly replays days of a vigil at a policer, of a dead router, of bursts, and of a bad way back.
func TestDaysThatEndedWrongly(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{3016, 10, 31, 1127} {
		runDay(t, seed, mustEndWell)
	}
}

// A verdict that the fault did not cause, about a policer or a balancer, can stay open. One on a fault that eases can end early.
// Two hosts that always lose a few percent can hold an echo's verdict open.
// Any change to the solver's probing moves which days show it.
func TestDaysThatEndWrongly(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{1074, 1060, 7026, 9134, 12008, 1146} {
		runDay(t, seed, func(t testing.TB, wrong error) {
			knownbug.MayShow(t, `.* s: v-\d+ was (still undetermined|cleared at|closed as longer_route)`, wrong)
		})
	}
}

func mustEndWell(t testing.TB, wrong error) {
	if wrong != nil {
		t.Error(wrong)
	}
}

func runDay(t *testing.T, seed uint64, judge func(testing.TB, error)) {
	classes := []string{"plain-one", "heavy-loss", "black-hole", "router", "delay", "return-unseen", "lone-uplink", "edge-link", "some-flows", "bursty", "dead-router"}
	random, families := rand.New(rand.NewPCG(seed, 0)), gen.FamilyNames()
	class, family := classes[seed%uint64(len(classes))], families[random.IntN(len(families))]
	upset := []string{"cluster-down", "agents-away", "eases"}[random.IntN(3)]
	t.Run(fmt.Sprint(seed, "-", class, "-", family, "-", upset), func(t *testing.T) {
		t.Parallel()
		run := lab.Virtual{Scenario: staged(t, class, family, seed), Cores: 1}
		upsetDay(&run, upset, 20+100*random.Float64())
		// A history has no line for a verdict that just goes.
		var lines []verdict.Line
		var history verdict.History
		run.Answered = func(a verdict.Answer) {
			at := a.Watermark.Sub(lab.VirtualStart).Seconds()
			if history.Observe(a, at) || lines == nil || len(a.Verdicts) != len(lines[len(lines)-1].Verdicts) {
				lines = append(lines, verdict.Line{Answer: a.Brief(), AtS: at})
			}
		}
		told := narrate(&run)
		result, err := run.Run(t.Context())
		check(t, err)
		lines = append(lines, result.History.Lines[len(result.History.Lines)-1])
		var wrong error
		for _, f := range score.NewJudge(run.Scenario).Score(lines).Faults {
			if f.FalseAllClear != "" {
				wrong = errors.Join(wrong, fmt.Errorf(pooled.FalseAllClear+" %s: %s%s", f.What, f.FalseAllClear, told))
			}
			if f.Stuck != "" {
				wrong = errors.Join(wrong, fmt.Errorf("%s: %s%s", f.What, f.Stuck, told))
			}
		}
		judge(t, wrong)
	})
}

// narrate has a run note each change of a verdict, and with -looks print it among the solver's looks.
func narrate(run *lab.Virtual) *strings.Builder {
	told, answered, last := new(strings.Builder), run.Answered, map[string]string{}
	if *looks {
		run.Solver = func() engine.Solver {
			s := solve.New(solve.Defaults())
			s.Log = func(line string) { fmt.Println(line) }
			return s
		}
	}
	run.Answered = func(a verdict.Answer) {
		now := map[string]string{}
		for id := range last {
			now[id] = "gone"
		}
		for _, v := range a.Verdicts {
			now[v.ID] = fmt.Sprint(v.State, " ", v.Symptom, " ", v.Scope, " ", v.Links, " ", v.ReasonCode, " ", v.MergedInto)
			if v.State == verdict.Cleared {
				now[v.ID] += fmt.Sprintf(" %.0f-%.0f", v.Since.Sub(lab.VirtualStart).Seconds(), max(0, v.Ended.Sub(lab.VirtualStart).Seconds()))
			}
		}
		for _, id := range slices.Sorted(maps.Keys(now)) {
			if now[id] != last[id] {
				line := fmt.Sprintf("%6.1f %s %s", a.Watermark.Sub(lab.VirtualStart).Seconds(), id, now[id])
				if told.WriteString("\n" + line); *looks {
					fmt.Println(line)
				}
			}
		}
		if last = now; answered != nil {
			answered(a)
		}
	}
	return told
}

func staged(t *testing.T, name, family string, seed uint64) *scenario.Scenario {
	t.Helper()
	class, err := gen.ClassNamed(name)
	if err != nil {
		t.Fatal(err)
	}
	net, err := gen.Realistic.New(family, *daySize, seed)
	if err != nil {
		t.Fatal(err)
	}
	if err := class.Stage(net, gen.Options{WarmS: 50}); err != nil {
		t.Logf("%v, so the next seed's is taken", err)
		return staged(t, name, family, seed+1)
	}
	return net.Scenario
}

// upsetDay upsets the run a minute into its fault, which goes on for 45 s after that is over.
func upsetDay(run *lab.Virtual, how string, seconds float64) {
	sc := run.Scenario
	fault := &sc.Events[0]
	from := fault.AtS + 60
	during := func(s float64) bool { return from < s && s < from+seconds }
	fault.UntilS = from + seconds + 45
	sc.DurationS = fault.UntilS + 65
	switch how {
	case "cluster-down":
		run.Down = during
	case "agents-away":
		run.Paused = during
	default:
		less := *fault
		less.AtS, less.Loss, less.AddedMs, fault.UntilS = from, min(fault.Loss, max(0.02+0.03*math.Ceil(fault.FlowShare), fault.Loss/10)), min(fault.AddedMs, max(8, fault.AddedMs/5)), from
		sc.Events = append(sc.Events, less)
	}
}

func TestARecordingDoesNotNameARepairedFaultAgain(t *testing.T) {
	t.Parallel()
	cfg := parseRun(t, "even relapse clos small 580363")
	if err := cfg.Quirks.UnmarshalText([]byte("classic")); err != nil {
		t.Fatal(err)
	}
	if r := runAll(t, cfg)[0]; r.Report.Summary().FalseBlame > 0 {
		t.Error(r.Problems())
	}
}
