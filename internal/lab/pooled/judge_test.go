package pooled

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
)

// cases stands in for a package. Each gives what it says on a throw, or "" if it passes.
type cases struct {
	says  map[string]func(throw int) string
	plays atomic.Int32
}

func (c *cases) play(only string, throw int) (*report, error) {
	c.plays.Add(1)
	r := &report{tests: map[string]*test{}, usedDice: only != "no dice"}
	for name, says := range c.says {
		if only == whole || only == name {
			output := says(throw)
			failed := output != "" && output != goneLabel
			r.tests[name] = &test{output: output, passed: !failed, failed: failed}
		}
	}
	return r, nil
}

// until says the same on the usual dice and on so many further ones.
func until(last int, text string) func(int) string {
	return func(throw int) string {
		if throw <= last {
			return text
		}
		return ""
	}
}

func passes(fs floors, c *cases) bool {
	s := suite{player: c, floors: fs, out: io.Discard}
	return s.judge() == nil
}

func TestOneCaseIsJudgedByItsRate(t *testing.T) {
	for name, c := range map[string]struct {
		says   func(int) string
		floor  floor
		passes bool
	}{
		"one unlucky throw":             {until(0, "late"), floor{10, flaws{}}, true},
		"five misses in ten":            {until(5, "late"), floor{10, flaws{}}, true},
		"six":                           {until(6, "late"), floor{10, flaws{}}, false},
		"six where there were two":      {until(6, "late"), floor{10, flaws{missed: 2}}, true},
		"a collapse from six passes":    {until(10, "late"), floor{10, flaws{missed: 4}}, false},
		"a collapse from 7 of 30":       {until(30, "late"), floor{30, flaws{missed: 23}}, false},
		"four false blames":             {until(4, FalseBlame), floor{10, flaws{}}, true},
		"five":                          {until(5, FalseBlame), floor{10, flaws{}}, false},
		"misses turn into blames":       {until(5, FalseBlame), floor{10, flaws{missed: 4}}, false},
		"blames turn into all-clears":   {until(5, FalseAllClear), floor{10, flaws{missed: 4, blamed: 4}}, false},
		"one broken promise":            {until(0, Broken), floor{10, flaws{missed: 4}}, false},
		"one contradiction":             {until(0, "CONTRADICTED v-1"), floor{10, flaws{}}, false},
		"a known contradiction":         {until(1, "CONTRADICTED v-1"), floor{10, flaws{missed: 1, broke: 1}}, true},
		"a promise that breaks later":   {func(n int) string { return map[int]string{0: "late", 2: Broken}[n] }, floor{10, flaws{}}, false},
		"a known bug shows on one":      {until(9, goneLabel), floor{10, flaws{}}, true},
		"a known bug shows on none":     {until(10, goneLabel), floor{10, flaws{}}, false},
		"a rare known bug does not":     {until(10, goneLabel), floor{10, flaws{gone: 9}}, true},
		"a miss beside a bug that went": {until(9, goneLabel+"\nlate"), floor{10, flaws{}}, false},
		"no dice":                       {until(0, "flaky"), floor{10, flaws{missed: 10}}, false},
	} {
		got := passes(floors{name: c.floor}.withRoom(), &cases{says: map[string]func(int) string{name: c.says}})
		if got != c.passes {
			t.Errorf("%s: it passes: %v", name, got)
		}
	}
}

func (fs floors) withRoom() floors {
	fs[whole] = floor{4, flaws{missed: 40, blamed: 4, cleared: 4}}
	return fs
}

func TestManyCasesThatMissOnceFailTogether(t *testing.T) {
	for _, c := range []struct {
		text   string
		count  int
		passes bool
	}{{"late", 20, true}, {"late", 21, false}, {FalseBlame, 5, true}, {FalseBlame, 6, false}, {FalseAllClear, 6, false}} {
		all := &cases{says: map[string]func(int) string{}}
		for i := range c.count {
			all.says[fmt.Sprint(i)] = until(0, c.text)
		}
		if passes(floors{}.withRoom(), all) != c.passes {
			t.Errorf("%+v is judged otherwise", c)
		}
	}
}

func TestAnUnluckyThrowCostsSixMore(t *testing.T) {
	c := &cases{says: map[string]func(int) string{"a": until(0, "late")}}
	if !passes(floors{}.withRoom(), c) || c.plays.Load() != 7 {
		t.Errorf("it was played %d times", c.plays.Load())
	}
}

// A case is measured, and judged on other luck at the same rate, and then with no pass at all.
func TestLuckSeldomFailsAMeasuredCaseAndACollapseDoes(t *testing.T) {
	const tries = 400
	for _, rate := range []float64{0.1, 0.3, 0.5, 0.6} {
		lucky := func(seed uint64) *cases {
			return &cases{says: map[string]func(int) string{"a": func(throw int) string {
				if rand.New(rand.NewPCG(seed, uint64(throw))).Float64() < rate {
					return "late"
				}
				return ""
			}}}
		}
		byLuck, overlooked := 0, 0
		for seed := range uint64(tries) {
			f, err := (&suite{player: lucky(seed)}).measure("a")
			if err != nil {
				t.Fatal(err)
			}
			if !passes(floors{"a": f}.withRoom(), lucky(seed+tries)) {
				byLuck++
			}
			if passes(floors{"a": f}.withRoom(), &cases{says: map[string]func(int) string{"a": until(mostThrows, "late")}}) {
				overlooked++
			}
		}
		if byLuck > tries/50 || overlooked > tries/25 {
			t.Errorf("at a rate of %v, luck failed %d of %d, and %d collapses passed", rate, byLuck, tries, overlooked)
		}
	}
}

func TestFloorsRiseOnlyWhenTheyClearlyHave(t *testing.T) {
	old := floor{10, flaws{missed: 4, blamed: 1}}
	for _, c := range []struct{ now, want floor }{
		{floor{10, flaws{missed: 5}}, old},
		{floor{10, flaws{missed: 3}}, old},
		{floor{10, flaws{missed: 1, cleared: 1}}, old},
		{floor{10, flaws{}}, floor{10, flaws{}}},
	} {
		fs := floors{"a": old}
		fs.set("a", c.now, true)
		fs.set("unlisted", c.now, true)
		if fs.of("a") != c.want || fs.of("unlisted").flaws != (flaws{}) {
			t.Errorf("%v gives\n%v", c.now, fs)
		}
	}
}

func TestFloorsReadBackOrAreRefused(t *testing.T) {
	text := floors{"TestA/it's_one,_100%": {20, flaws{9, 2, 1, 0, 3}}}.withRoom().String()
	fs, err := parseFloors(text)
	if err != nil || fs.String() != text {
		t.Errorf("%v:\n%v", err, fs)
	}
	for _, bad := range []string{text + strings.TrimPrefix(text, header), header + "10\t11\t0\t0\t0\t0\ta\n", header + "10\t1\ta\n"} {
		_, err := parseFloors(bad)
		if err == nil {
			t.Errorf("this is taken:\n%s", bad)
		}
	}
}
