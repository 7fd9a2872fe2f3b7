// Package knownbug marks a test as expected to fail. docs/known-issues.md or the README lists each such test.
//
// The test fails as usual if its set-up does, and passes what went wrong, or nil, to one of these.
// Each line of that error is one problem, and indented lines belong to the line before them.
// Every problem must begin with a match for the pattern, so that a known bug hides no other.
package knownbug

import (
	"regexp"
	"testing"
)

var problem = regexp.MustCompile(`.+(\n[ \t].*)*|^$`)

// Gone is told of a bug that did not show. A package that pools its dice replaces it, and asks other dice first.
var Gone = func(t testing.TB) {
	t.Helper()
	t.Error("this known bug is gone: make this a plain test, and take it out of the known issues")
}

// Shows passes while the bug shows, and fails once it is gone.
func Shows(t testing.TB, pattern string, wrong error) {
	t.Helper()
	if !showed(t, pattern, wrong) {
		Gone(t)
	}
}

// MayShow is for a bug that shows only in some runs. It says which this was, and passes either way.
func MayShow(t testing.TB, pattern string, wrong error) {
	t.Helper()
	if !showed(t, pattern, wrong) {
		t.Log("this known bug did not show in this run")
	}
}

// showed reports whether the known bug is among the problems, and fails the test on any other.
func showed(t testing.TB, pattern string, wrong error) (shown bool) {
	t.Helper()
	known := regexp.MustCompile(`^(?s:` + pattern + `)`)
	if known.MatchString("") {
		t.Errorf("the pattern %q would accept any error", pattern)
	}
	if wrong == nil {
		return false
	}
	for _, p := range problem.FindAllString(wrong.Error(), -1) {
		if known.MatchString(p) {
			shown = true
			t.Log("expected failure:", p)
		} else {
			t.Errorf("this is not the known bug, which is %#q: %s", pattern, p)
		}
	}
	return shown
}
