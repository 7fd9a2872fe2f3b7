package pooled

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"runtime"
	"slices"
	"strings"
)

// A player plays one case, or all that the command line selects, on one throw of the dice.
type player interface {
	play(name string, throw int) (*report, error)
}

// processes plays each throw in a process of its own, since the dice are set for a whole process.
type processes struct {
	command []string
	slots   chan struct{}
}

func newProcesses(command []string) *processes {
	return &processes{command: command, slots: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

func (p *processes) play(name string, throw int) (*report, error) {
	p.slots <- struct{}{}
	defer func() { <-p.slots }()
	args := append(slices.Clone(p.command[1:]), "-test.v=test2json", "-test.failfast=false", fmt.Sprint("-dice=", throw))
	if name != whole {
		// The files that go test asked for are those of the first play.
		args = append(args, "-test.run="+pattern(name), "-test.count=1", "-test.testlogfile=", "-test.coverprofile=", "-test.cpuprofile=", "-test.memprofile=")
	}
	output, err := exec.CommandContext(context.Background(), p.command[0], args...).CombinedOutput() //nolint:gosec // It is this program.
	r := parseReport(string(output))
	// Status 1 is that of tests that failed. A panic or a timeout gives another.
	exited, _ := errors.AsType[*exec.ExitError](err)
	failedTests := exited != nil && exited.ExitCode() == 1 && r.anyFailed()
	if err != nil && !failedTests || !r.ended {
		return nil, errors.Join(fmt.Errorf("%s\nthrow %d of %s did not end as tests do", r.text, throw, name), err)
	}
	return r, nil
}

// pattern selects just the named case.
func pattern(name string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^") + "$"
}
