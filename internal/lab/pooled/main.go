// Package pooled judges a package's tests by their rates, so that a change which only deals the luck again passes.
//
// Every case first runs on its usual dice. One that misses is played on further, fixed dice, and fails if it misses
// clearly more often than its floor. The first misses of all cases together have a floor too. A broken promise,
// a panic, or a miss in a case that throws no dice fails at once. A miss that passes by its rate must be accepted once, by name.
// docs/testing.md is the manual.
//
// The test binary runs itself to do this, so a test needs no change but to say what kind of flaw it found.
package pooled

import (
	"flag"
	"fmt"
	"os"
	"testing"

	"hopscope/internal/base/knownbug"
	"hopscope/internal/lab/dice"
)

// Main stands in for m.Run in a package's TestMain. The floors are the text of its testdata/floors.tsv.
func Main(m *testing.M, floors string) {
	throw := flag.Int("dice", -1, "play this throw only, as plain tests; 0 is the usual one")
	survey := flag.Int("survey", 0, "play so many throws, and record the floor of each case that misses")
	raise := flag.Bool("raise", false, "with -survey or -measure, change only the floors that have clearly risen")
	accept := flag.Bool("accept", false, "after a change that deals the luck again, list the cases that now miss on the usual dice, if all pass by their rates")
	var named []string
	flag.Func("measure", "record this case's floor; may be repeated", func(name string) error {
		named = append(named, name)
		return nil
	})
	flag.Parse()
	if *throw >= 0 || !runsOnlyTests() {
		os.Exit(play(m, max(*throw, 0)))
	}
	known, err := parseFloors(floors)
	if err != nil {
		exit(err)
	}
	s := suite{player: newProcesses(os.Args), floors: known, out: os.Stdout, verbose: testing.Verbose()}
	if *survey > 0 || named != nil {
		exit(s.record(*survey, named, *raise))
	}
	err = s.judge()
	if err != nil {
		exit(err)
	}
	exit(hold(s.first, *accept))
}

func runsOnlyTests() bool {
	return testFlag("list") == "" && testFlag("bench") == "" && testFlag("fuzz") == ""
}

func testFlag(name string) string { return flag.Lookup("test." + name).Value.String() }

// play runs the tests in this process.
func play(m *testing.M, throw int) int {
	dice.Set(uint64(throw)) //nolint:gosec // It is not negative.
	knownbug.Gone = func(t testing.TB) {
		t.Helper()
		t.Log(goneLabel)
	}
	status := m.Run()
	if dice.Used() {
		fmt.Println(usedDice)
	}
	return status
}

func exit(err error) {
	if err != nil {
		fmt.Printf("%v\nFAIL\n", err)
		os.Exit(1)
	}
	fmt.Println("PASS")
	os.Exit(0)
}
