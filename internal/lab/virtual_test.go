package lab

import (
	"hash/crc32"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"hopscope/internal/lab/gen"
	"hopscope/internal/lab/scenario"
	"hopscope/internal/lab/score"
	"hopscope/internal/model/evidence"
	"hopscope/internal/model/verdict"
)

func TestVirtualTimeRepeatsOnAnyNumberOfCores(t *testing.T) {
	t.Run("demo", func(t *testing.T) {
		sc := gen.Demo(3, 15)
		sc.DurationS = 30
		checkRepeats(t, sc, 0)
	})
	t.Run("lag", func(t *testing.T) {
		sc := gen.Demo(3, 15)
		sc.DurationS = 30.1
		checkRepeats(t, sc, 500*time.Millisecond)
	})
	// Policers hold probes between agents, and listeners send SYN-ACKs again when a reset is lost.
	t.Run("quirks", func(t *testing.T) {
		quirks := gen.Realistic
		quirks.Policers, quirks.NAT = 0.3, 0.3
		network, err := quirks.New("internet", "tiny", 1)
		if err != nil {
			t.Fatal(err)
		}
		for i := range network.Links {
			network.Links[i].Loss = 0.005
		}
		network.DurationS = 10
		checkRepeats(t, network.Scenario, 0)
	})
}

func checkRepeats(t *testing.T, sc *scenario.Scenario, lag time.Duration) {
	run := func(cores int) (string, uint32) {
		sum := crc32.NewIEEE()
		result, err := Virtual{Scenario: sc, Cores: cores, Lag: lag, Tap: func(b *evidence.Batch) error {
			_, err := sum.Write(evidence.Append(nil, b))
			return err
		}}.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if result.Counted == 0 || result.Counted != result.Fleet.Acknowledged || result.Counted > result.Fleet.Sent {
			t.Errorf("sent %d, acknowledged %d, counted %d", result.Fleet.Sent, result.Fleet.Acknowledged, result.Counted)
		}
		var history strings.Builder
		if err := result.History.Write(&history); err != nil {
			t.Fatal(err)
		}
		return history.String(), sum.Sum32()
	}
	want, wantSum := run(1)
	for _, cores := range []int{1, 3, 16} {
		got, sum := run(cores)
		if diff := cmp.Diff(want, got); diff != "" || sum != wantSum {
			t.Errorf("%d cores: evidence %x, want %x; history:\n%s", cores, sum, wantSum, diff)
		}
	}
}

func TestDemoNetworkGetsItsBranchNamed(t *testing.T) {
	for seed := uint64(1); seed <= 10; seed++ {
		sc := gen.Demo(seed, 20)
		result, err := Virtual{Scenario: sc, Cores: 1, Changed: func(line verdict.Line) bool {
			return line.News[0].Scope != verdict.ScopeLink
		}}.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		report := score.NewJudge(sc).Score(result.History.Lines)
		if problems := report.Problems(); len(problems) > 0 || !report.Faults[0].Single {
			t.Errorf("seed %d: %v, single link: %v", seed, problems, report.Faults[0].Single)
		}
	}
}

func TestLagAgesTheWatermarkAndSlowsTheVerdict(t *testing.T) {
	timeToVerdict := func(lag time.Duration) float64 {
		sc := gen.Demo(1, 20)
		result, err := Virtual{Scenario: sc, Lag: lag, Changed: func(line verdict.Line) bool {
			if age := scenario.Seconds(line.AtS) - line.Watermark.Sub(VirtualStart); age != lag {
				t.Errorf("with a lag of %v, an answer was %v old when it came", lag, age)
			}
			return line.News[0].State != verdict.Named
		}}.Run(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		fault := score.NewJudge(sc).Score(result.History.Lines).Faults[0]
		if !fault.Found {
			t.Fatalf("with a lag of %v, the fault was not named", lag)
		}
		return fault.TimeS
	}
	// The evidence waits for one cut, and the orders that follow it for another.
	if prompt, slow := timeToVerdict(0), timeToVerdict(2*time.Second); slow < prompt+4 {
		t.Errorf("named in %.1f s, and in %.1f s with the lag", prompt, slow)
	}
}
