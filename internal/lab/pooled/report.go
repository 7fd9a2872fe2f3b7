package pooled

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	// frame begins each of the testing package's own lines under -test.v=test2json.
	frame    = "\x16"
	usedDice = "These tests threw dice."
)

var (
	turnLine   = regexp.MustCompile(`^` + frame + `=== (?:RUN|CONT|NAME) *(\S*)`)
	resultLine = regexp.MustCompile(`^` + frame + ` *--- (PASS|FAIL|SKIP): (\S+)`)
	lastLine   = regexp.MustCompile(`^` + frame + `(PASS|FAIL)\n`)
)

// A report is what one process printed.
type report struct {
	text            string
	tests           map[string]*test
	ended, usedDice bool
}

type test struct {
	output         string
	passed, failed bool
}

func parseReport(output string) *report {
	r := &report{text: strings.ReplaceAll(output, frame, ""), tests: map[string]*test{}}
	current := r.test("")
	for line := range strings.Lines(output) {
		turn, result := turnLine.FindStringSubmatch(line), resultLine.FindStringSubmatch(line)
		switch {
		case turn != nil:
			current = r.test(turn[1])
		case result != nil:
			t := r.test(result[2])
			t.passed = t.passed || result[1] == "PASS"
			t.failed = t.failed || result[1] == "FAIL"
		case lastLine.MatchString(line):
			r.ended = true
		case line == usedDice+"\n":
			r.usedDice = true
		case !strings.HasPrefix(line, frame):
			current.output += line
		}
	}
	return r
}

func (r *report) test(name string) *test {
	if r.tests[name] == nil {
		r.tests[name] = new(test)
	}
	return r.tests[name]
}

func (r *report) anyFailed() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(r.tests)), func(t *test) bool { return t.failed })
}

// flawed returns the cases that showed a flaw. A test that failed with a subtest is one only if it said something itself.
func (r *report) flawed() map[string]flaws {
	all := map[string]flaws{}
	for name, t := range r.tests {
		f := flawsOf(t.output, t.failed && (t.output != "" || !r.failedBelow(name)))
		if f != (flaws{}) {
			all[name] = f
		}
	}
	return all
}

func (r *report) failedBelow(parent string) bool {
	for name, t := range r.tests {
		if t.failed && strings.HasPrefix(name, parent+"/") {
			return true
		}
	}
	return false
}

// of returns the flaws of a case that was played alone. To be skipped, or never reached, is a miss.
// Its parents and subtests ran with it, and a promise that one of those broke is charged to it.
func (r *report) of(name string) flaws {
	t := r.test(name)
	f := flawsOf(t.output, t.failed || !t.passed)
	f[broke] = min(1, f[broke]+sum(r.flawed())[broke])
	return f
}
