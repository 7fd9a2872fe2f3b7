package solve

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

// swung returns 8 s of a trial's doses at a place that was well. Loses gives the share lost of a seen load.
func swung(random *rand.Rand, loses func(load float64) float64) *response {
	r := &response{base: leastBase, hidden: 150, traces: unseenTraces, swamped: unseenTraces, passes: leastPoliced, wasWell: true}
	for slot := range 16 {
		d := dose{load: []float64{900, 350}[slot/4%2]}
		d.count = drawn(random, int(d.load/4), max(leastBase, loses(d.load)))
		r.doses = append(r.doses, d)
	}
	return r
}

func TestASteadyLossIsShownToBeAFault(t *testing.T) {
	for _, rate := range []float64{0.03, 0.1, 0.3, 1} {
		shown := 0
		for seed := range uint64(100) {
			odds := swung(rand.New(rand.NewPCG(seed, 1)), func(float64) float64 { return rate }).odds()
			if shown += int(oneIf(odds >= 6)); !(odds > -Defaults().Witness) {
				t.Errorf("seed %d: a loss of %v has odds of %.1f", seed, rate, odds)
			}
		}
		if shown < 90 {
			t.Errorf("a loss of %v is shown to be a fault %d times in 100", rate, shown)
		}
	}
}

func TestALimitThatFillsOnTopOfASteadyLossIsNoFault(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 3))
		r := &response{base: leastBase, hidden: 150, traces: unseenTraces, swamped: unseenTraces, passes: 900, wasWell: true, unsettled: true}
		for slot := range 24 {
			d := dose{load: []float64{1100, 1400, 1600, 2000, 2500, 1400, 1700, 2000}[slot/3]}
			d.count = drawn(random, int(d.load/7), 0.02+max(0, 1-2000/d.load))
			r.doses = append(r.doses, d)
		}
		if odds := r.odds(); odds >= 2*Defaults().Witness {
			t.Errorf("seed %d: the odds are %.1f", seed, odds)
		}
	}
}

// These counts are from a policer of 2,000 probes a second that is only just full, in a cold fleet. Each is lost/sent@load.
func TestLossThatRisesGentlyOrWandersIsNoFault(t *testing.T) {
	const rises = `0/50@771 3/131@857 1/154@899 2/177@924 5/222@982 9/256@1023 8/266@1149 19/253@1199 28/377@1451
		36/435@1801 34/430@1691 49/453@1779 30/482@1599 29/358@1434 13/355@1285 19/216@1064 17/328@1387`
	const wanders = `3/131@1050 1/154@1092 2/177@1117 5/222@1175 9/256@1217 8/266@1343 19/254@1393 28/404@1701 36/442@2009 34/441@1909
		52/462@1991 29/489@1811 30/369@1630 13/373@1515 21/235@1321 19/347@1723 7/377@1871 4/401@1891 5/430@1899 4/331@1644 3/321@1639 1/324@1642
		2/314@1668 3/296@1624 10/367@1884 5/393@2092 8/391@2066 22/352@2095 6/292@1827 3/268@1952 1/283@1883 2/275@1923 4/412@2043 11/436@1999`
	for name, counts := range map[string]string{"rises": rises, "wanders": wanders} {
		r := &response{base: 0.004, hidden: 200, traces: unseenTraces, swamped: unseenTraces, passes: 700, wasWell: true, unsettled: name == "rises"}
		for text := range strings.FieldsSeq(counts) {
			var d dose
			if _, err := fmt.Sscanf(text, "%f/%f@%f", &d.K, &d.N, &d.load); err != nil {
				t.Fatal(err)
			}
			r.doses = append(r.doses, d)
		}
		if odds := r.odds(); odds >= Defaults().Witness {
			t.Errorf("loss that %s has odds of %.1f", name, odds)
		}
	}
}

func TestAFullLimitUnderAWaveringUnseenLoadIsNoFault(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 2))
		unseen, waver := 1000*random.Float64(), 0.3*random.Float64()
		limit := leastPoliced + (unseen+700)*random.Float64()
		r := swung(random, func(load float64) float64 {
			unseen = min(1000, unseen*math.Exp(waver*random.NormFloat64()))
			return 1 - limit/(load+unseen)
		})
		if odds := r.odds(); pooled(r.doses).rate() > 0.02 && !(odds < Defaults().Witness) {
			t.Errorf("seed %d: a limit of %.0f has odds of %.1f: %v", seed, limit, odds, r)
		}
	}
}

func TestWhileTheLoadIsUnsettledOnlyASwingShowsAFault(t *testing.T) {
	needed := Defaults().Witness + steadiness
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 4))
		r := swung(random, func(float64) float64 { return 0.05 })
		if r.unsettled, r.hidden = true, mostHidden; r.odds() < needed && r.rise() == 0 && r.odds() != 0 {
			t.Errorf("seed %d: with a swing the odds are %.1f", seed, r.odds())
		}
		r.doses = nil
		for range 60 {
			r.doses = append(r.doses, dose{count: drawn(random, 150, 0.05), load: 600})
		}
		if r.odds() >= needed {
			t.Errorf("seed %d: with none they are %.1f", seed, r.odds())
		}
	}
}

func TestLossThatCreepsUpIsToldFromAStep(t *testing.T) {
	mistaken := map[int]int{}
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 5))
		for _, takes := range []int{1, 10} {
			var seconds []count
			for s := -20; s < 20; s++ {
				seconds = append(seconds, drawn(random, 80, max(leastBase, 0.35*min(1, float64(s)/float64(takes)))))
			}
			if (secondStep(seconds) >= crept) != (takes > 1) {
				mistaken[takes]++
			}
		}
	}
	if mistaken[1] > 4 || mistaken[10] > 0 {
		t.Errorf("mistakes in 200, by the seconds that the rise takes: %v", mistaken)
	}
}
